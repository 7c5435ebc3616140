package broadcast

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/erasure"
)

func TestSharesOfAMalformedCompressionYieldAnEmptyPayload(t *testing.T) {
	commitment, parts := erasure.Encode([]byte("\xff\xff\xff\x7f"), erasure.Shape{RequiredCount: 1, FragmentCount: 3})
	collector := NewCollector()
	require.NoError(t, collector.AddShare(1, &Share{commitment, parts[0]}))
	require.Equal(t, []byte{}, collector.DecodePayload(commitment))
}
