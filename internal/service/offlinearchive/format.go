package offlinearchive

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

// format decodes the files of an archive.
type format interface {
	// VerifyTransition returns the root committee that follows epoch, whose own is committee.
	VerifyTransition(data []byte, network protocol.NetworkID, epoch protocol.Epoch, committee *protocol.Committee) (*protocol.Committee, error)
	// DecodeSegment returns the segment in data after it has checked everything but the root's certificate.
	DecodeSegment(data []byte) (*export.Segment, error)
}

// currentFormat is the format of protocol.GenesisVersion.
type currentFormat struct{}

// VerifyTransition implements format.
func (currentFormat) VerifyTransition(data []byte, network protocol.NetworkID, epoch protocol.Epoch, committee *protocol.Committee) (*protocol.Committee, error) {
	transition := new(protocol.EpochTransition)
	if err := codec.Decode(data, transition); err != nil {
		return nil, err
	}
	if transition.Proof.Header.Epoch != epoch {
		return nil, fmt.Errorf("%w: it closes epoch %d", protocol.ErrInvalidProof, transition.Proof.Header.Epoch)
	}
	return &transition.Next, transition.Verify(crypto.NewBLS(), network, committee)
}

// DecodeSegment implements format.
func (currentFormat) DecodeSegment(data []byte) (*export.Segment, error) {
	segment := new(protocol.Segment)
	if err := codec.Decode(data, segment); err != nil {
		return nil, err
	}
	final := &segment.Proof.Final
	if err := cmp.Or(segment.VerifyBlocks(), final.VerifyInclusion()); err != nil {
		return nil, err
	}
	result := &export.Segment{
		Range: segment.GetRange(), ShardCount: len(final.Header.Sent), Epoch: final.Root.Header.Epoch, RootHeight: final.Root.Header.Height,
		RootID: final.Root.Header.GetReference().ID,
		VerifyFinality: func(network protocol.NetworkID, committee *protocol.Committee) error {
			return final.Root.Verify(crypto.NewBLS(), network, committee)
		},
		ProveTransfer: func(offset protocol.TransferOffset) *receipt.PaymentProof {
			return receipt.NewSegmentProof(segment, int(offset.GetHeight()-segment.Blocks[0].Header.Height), offset.GetIndex())
		},
	}
	if !final.Root.HasCertificate() {
		result.UncertifiedRootHash, result.VerifyFinality, result.ProveTransfer = new(final.Root.Header.Hash()), nil, nil
	}
	for _, block := range segment.Blocks {
		result.Blocks = append(result.Blocks, export.DescribeBlock(block))
	}
	return result, nil
}
