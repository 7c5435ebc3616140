package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildRequestStaysWithinTheAPILimits(t *testing.T) {
	small, large := &submission{encoding: make([]byte, 170)}, &submission{encoding: make([]byte, 10<<10)}
	for name, test := range map[string]struct {
		queued   []*submission
		expected int
	}{
		"count":  {slices.Repeat([]*submission{small}, 2000), maxMessageTransfers},
		"bytes":  {slices.Repeat([]*submission{large}, 100), maxMessageBytes / len(large.encoding)},
		"tokens": {[]*submission{small, small, {after: []string{"t1.1.0.0.1"}}, small}, 2},
	} {
		require.Len(t, buildRequest(test.queued).GetTransfers(), test.expected, name)
	}
}
