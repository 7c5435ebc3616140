package nodepool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func joinURLs(nodes ...*Endpoint) (urls string) {
	for _, node := range nodes {
		urls += node.URL
	}
	return urls
}

func TestRankMembersPrefersFastMembersThatStay(t *testing.T) {
	now := time.Now()
	for name, test := range map[string]struct {
		edit     func(p *Pool, members []member)
		expected string
	}{
		"response time": {func(*Pool, []member) {}, "abcd"},
		"leaving":       {func(_ *Pool, members []member) { members[0].isLeaving = true }, "bcde"},
		"capacity":      {func(_ *Pool, members []member) { members[1].capacity = 30 }, "acde"},
		"failed":        {func(p *Pool, members []member) { p.Penalize(members[2].Endpoint, ConditionFailed, now) }, "abde"},
		"one fast member": {func(_ *Pool, members []member) {
			for _, m := range members[1:] {
				m.responseTime += time.Second
			}
		}, "ab"},
		"stalled committee": {func(p *Pool, members []member) {
			members[4].capacity = 1
			for _, m := range members[:4] {
				p.Penalize(m.Endpoint, ConditionSlow, now)
			}
		}, "abcd"},
	} {
		r := new(route)
		for index, url := range "abcde" {
			node := &Endpoint{URL: string(url), confirmedRoute: r, responseTime: time.Duration(index+1) * time.Millisecond}
			r.members = append(r.members, member{Endpoint: node, capacity: 100})
		}
		test.edit(new(Pool), r.members)
		r.rankMembers(now)
		require.Equal(t, test.expected, joinURLs(r.active...), name)
	}
}
