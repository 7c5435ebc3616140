package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/protocol"
)

// checkArchive fetches each final block that an honest member has stored and not lost since, through random honest validators.
// Every member of these small committees is an archive holder.
func checkArchive(s *simulation) error {
	var blocks []protocol.BlockReference
	for _, m := range s.filterMachines((*machine).isHonest) {
		final, _ := m.signer.ListStoredBlocks()
		blocks = append(blocks, final...)
	}
	slices.SortFunc(blocks, func(a, b protocol.BlockReference) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Height, b.Height))
	})
	fetched := map[protocol.BlockReference]bool{}
	for deadline := s.world.Elapsed() + recoveryTimeout; len(blocks) > 0 && s.violation == nil; {
		segment, err := fetchSegment(s, protocol.SegmentQuery{Shard: blocks[0].Shard, Height: blocks[0].Height})
		if err != nil && s.world.Elapsed() > deadline {
			return fmt.Errorf("S16: the archive lacks height %d of shard %d for %v: %w", blocks[0].Height, blocks[0].Shard, recoveryTimeout, err)
		}
		if err != nil {
			s.runUntil(func() bool { return false }, retryInterval)
			continue
		}
		for _, block := range segment.Blocks {
			fetched[block.Header.Reference()] = true
		}
		if !fetched[blocks[0]] {
			return fmt.Errorf("S16: the segment for height %d of shard %d lacks the final block", blocks[0].Height, blocks[0].Shard)
		}
		blocks = slices.DeleteFunc(blocks, func(block protocol.BlockReference) bool { return fetched[block] })
		deadline = s.world.Elapsed() + recoveryTimeout
	}
	return nil
}

func fetchSegment(s *simulation, query protocol.SegmentQuery) (*protocol.Segment, error) {
	entry := drawElement(s.random, s.filterMachines(func(m *machine) bool { return m.isHonest() && m.process.IsRunning() })).process
	segment, isDone, err := new(protocol.Segment), false, errors.New("the fetch has no result")
	entry.queryLoop.Post(func() {
		entry.Archive.FetchSegment(archive.Caller{}, query, func(data []byte, fetchErr error) {
			if isDone, err = true, fetchErr; err == nil {
				err = codec.Decode(data, segment)
			}
		})
	})
	s.world.RunUntil(func() bool { return isDone || !entry.IsRunning() }, recoveryTimeout)
	if err != nil {
		return nil, err
	}
	return segment, segment.VerifyBlocks()
}
