package archive

import (
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// salvageSegments returns the runs of blocks in a damaged file that its proof still verifies. The proof needs only the headers of
// the later blocks, so damage to a payload costs one block. It runs off the loop.
func (c *Config) salvageSegments(file *segmentFile) (segments []*protocol.Segment) {
	damaged := new(protocol.Segment)
	data, err := storage.ReadUncheckedFile(c.FS, file.getPath(), int(min(file.size, storage.MaxRecordSize)))
	if err != nil || codec.Decode(data, damaged) != nil || damaged.Proof.Final.VerifyInclusion() != nil || c.VerifyRootProof(&damaged.Proof.Final.Root) != nil {
		return nil
	}
	for first, end := 0, 0; first < len(damaged.Blocks); first = end + 1 {
		for end = first; end < len(damaged.Blocks) && damaged.Blocks[end].CheckPayload() == nil; {
			end++
		}
		if end > first {
			if run := sliceSegment(damaged, first, end-1); run.VerifyBlocks() == nil {
				segments = append(segments, run)
			}
		}
	}
	return segments
}
