package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func joinURLs(nodes ...*endpoint) (urls string) {
	for _, node := range nodes {
		urls += node.url
	}
	return urls
}

func TestRankMembersPrefersFastMembersThatStay(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		edit     func(d *directory, members []member)
		expected string
	}{
		"response time": {func(*directory, []member) {}, "abcd"},
		"leaving":       {func(_ *directory, members []member) { members[0].isLeaving = true }, "bcde"},
		"capacity":      {func(_ *directory, members []member) { members[1].capacity = 30 }, "acde"},
		"failed":        {func(d *directory, members []member) { d.penalize(members[2].endpoint, conditionFailed, now) }, "abde"},
		"one fast member": {func(_ *directory, members []member) {
			for _, m := range members[1:] {
				m.responseTime += time.Second
			}
		}, "ab"},
		"stalled committee": {func(d *directory, members []member) {
			members[4].capacity = 1
			for _, m := range members[:4] {
				d.penalize(m.endpoint, conditionSlow, now)
			}
		}, "abcd"},
	} {
		r := new(route)
		for index, url := range "abcde" {
			node := &endpoint{url: string(url), confirmedRoute: r, responseTime: time.Duration(index+1) * time.Millisecond}
			r.members = append(r.members, member{endpoint: node, capacity: 100})
		}
		test.edit(new(directory), r.members)
		r.rankMembers(now)
		require.Equal(t, test.expected, joinURLs(r.active...), name)
	}
}
