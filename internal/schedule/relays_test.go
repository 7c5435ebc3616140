package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestRedrawnRelaysKeepTheirIndices(t *testing.T) {
	type ids = []protocol.ValidatorID
	for name, test := range map[string]struct{ previous, drawn, expected ids }{
		"first draw":  {nil, ids{3, 1, 2}, ids{3, 1, 2}},
		"removal":     {ids{1, 2, 3, 4}, ids{2, 3, 4}, ids{4, 2, 3}},
		"addition":    {ids{1, 2}, ids{9, 1, 2}, ids{1, 2, 9}},
		"replacement": {ids{1, 2, 3}, ids{9, 8, 1, 3}, ids{1, 9, 3, 8}},
	} {
		require.Equal(t, test.expected, keepIndices(test.previous, test.drawn), name)
	}
}
