package submitter

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func TestBuildRequestStaysWithinTheAPILimits(t *testing.T) {
	for _, paymentCount := range []int{1, protocol.MaxPayees} {
		s := &submission{encoding: codec.Encode(&protocol.Transfer{Payments: make([]protocol.Payment, paymentCount)})}
		request := buildRequest(slices.Repeat([]*submission{s}, 2000))
		require.LessOrEqual(t, len(request.GetTransfers()), 1024)
		require.Less(t, proto.Size(request), 128<<10)
		require.Len(t, buildRequest([]*submission{s, s, {after: []string{"t1.1.0.0.1"}}, s}).GetTransfers(), 2)
	}
}
