package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/export"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// ArchiveFormat reads the archives of formats 2 and 3. Prices only sets the cost of events, and may be zero.
type ArchiveFormat struct{ Prices Prices }

// VerifyTransition returns the root committee that follows epoch, whose own is committee.
func (ArchiveFormat) VerifyTransition(data []byte, network protocol.NetworkID, epoch protocol.Epoch, committee *protocol.Committee) (*protocol.Committee, error) {
	next, err := decodeAll(Format3, data, readTransition)
	if err != nil {
		return nil, err
	}
	return &next.next, newLightClient(network, uint64(epoch), *committee).enterNextEpoch(next)
}

// blockProof shows that a block is a final header or one of its ancestors.
type blockProof struct {
	ancestors []*shardHeader // From the proved block.
	final     headerProof
}

func readBlockProof(r *reader) blockProof {
	return blockProof{readList(r, readShardHeader), readHeaderProof(r)}
}

// verifyAncestry returns the header of the proved block. It does not verify the root's certificate.
func (p *blockProof) verifyAncestry() (*shardHeader, error) {
	headers := append(slices.Clip(p.ancestors), p.final.header)
	return headers[0], cmp.Or(verifyChain(headers), p.final.verifyInclusion())
}

func verifyChain(headers []*shardHeader) error {
	for index, child := range headers[1:] {
		if child.parent != headers[index].hash {
			return fmt.Errorf("%w: the block at height %d has parent %s, expected %s", protocol.ErrInvalidProof, child.height, child.parent, headers[index].hash)
		}
	}
	return nil
}

type segment struct {
	parents []*shardHeader // At most one.
	headers []*shardHeader
	bodies  []*shardBody
	proof   blockProof // Of the last block.
}

func readSegment(r *reader) *segment {
	r.readVersion(1)
	s := &segment{parents: readList(r, readShardHeader)}
	for range r.readElements() {
		header := readShardHeader(r)
		s.headers, s.bodies = append(s.headers, header), append(s.bodies, readShardBody(r, len(header.sent)))
	}
	if s.proof = readBlockProof(r); len(s.headers) == 0 || len(s.parents) > 1 {
		r.failf("a segment has %d blocks and %d parents", len(s.headers), len(s.parents))
	}
	return s
}

func (s *segment) verifyBlocks() error {
	proved, err := s.proof.verifyAncestry()
	if last := s.headers[len(s.headers)-1]; err == nil && last.hash != proved.hash {
		err = fmt.Errorf("%w: the last block has hash %s, expected %s", protocol.ErrInvalidProof, last.hash, proved.hash)
	}
	for index, body := range s.bodies {
		err = cmp.Or(err, s.headers[index].checkPayloadRoot(body.buildPayloadTree().Root()))
	}
	return cmp.Or(err, verifyChain(slices.Concat(s.parents, s.headers)))
}

func (s *segment) proveTransfer(offset protocol.TransferOffset) *receipt.PaymentProof {
	blockIndex, groupIndex := uint64(offset.GetHeight())-s.headers[0].height, offset.GetIndex()/groupSize
	body, ancestors := s.bodies[blockIndex], slices.Concat(s.headers[blockIndex:len(s.headers)-1], s.proof.ancestors)
	blockProof := appendIntegers(nil, uint64(len(ancestors)))
	for _, header := range ancestors {
		blockProof = append(blockProof, header.encoding...)
	}
	group := body.getGroup(groupIndex)
	group.path = body.buildPayloadTree().Prove(1 + groupIndex)
	return &receipt.PaymentProof{
		Version: lastProofVersion, Transfer: codec.Encode(body.transfers[offset.GetIndex()]),
		BlockProof: append(blockProof, s.proof.final.encoding...), TransferGroup: codec.Encode(encoder(group.encodeFields)),
	}
}

// DecodeSegment returns the segment in data after it has checked everything but the root's certificate.
func (f ArchiveFormat) DecodeSegment(data []byte) (*export.Segment, error) {
	s, err := decodeAll(Format3, data, readSegment)
	if err == nil {
		err = s.verifyBlocks()
	}
	if err != nil {
		return nil, err
	}
	root := s.proof.final.root
	result := &export.Segment{
		ShardCount: len(s.headers[0].sent), Epoch: protocol.Epoch(root.header.epoch), RootHeight: protocol.RootHeight(root.header.height), ProveTransfer: s.proveTransfer,
		VerifyFinality: func(network protocol.NetworkID, committee *protocol.Committee) error {
			return newLightClient(network, root.header.epoch, *committee).verifyCertificate(root.certificate)
		},
	}
	for index, header := range s.headers {
		result.Blocks = append(result.Blocks, f.Prices.describeBlock(header, s.bodies[index]))
	}
	first, last := result.Blocks[0], result.Blocks[len(result.Blocks)-1]
	result.Range = protocol.SegmentRange{
		Shard: first.Shard, FirstHeight: first.Height, LastHeight: last.Height,
		FirstTime: protocol.Timestamp(slices.Concat(s.parents, s.headers)[0].timestamp), LastTime: last.Timestamp,
	}
	return result, nil
}
