package genesis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockIntervalFollowsTheHighestNumberOfShards(t *testing.T) {
	for shape, expected := range map[Shape]time.Duration{
		{CommitteeCount: 20}:                                          125 * time.Millisecond,
		{CommitteeCount: 21}:                                          250 * time.Millisecond,
		{CommitteeCount: 40, RootInterval: time.Second}:               time.Second,
		{CommitteeCount: 1, CommitteeSize: 100}:                       250 * time.Millisecond,
		{CommitteeCount: 1, CommitteeSize: 100, MaxCommitteeCount: 4}: 125 * time.Millisecond,
	} {
		require.Equal(t, expected, shape.GetParameters(100).BlockInterval, "%+v", shape)
	}
}
