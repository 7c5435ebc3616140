package bounded

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendKeepsTheNewestValues(t *testing.T) {
	for limit, expected := range map[int][]int{1: {4}, 3: {2, 3, 4}, 4: {1, 2, 3, 4}, 9: {1, 2, 3, 4}} {
		require.Equal(t, expected, Append([]int{1, 2, 3}, 4, limit), "limit %d", limit)
	}
}
