package blockrecord

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

const tailPollInterval = 100 * time.Millisecond

// CollectInput reads a history while a benchmark writes it, and downloads the final blocks between its
// two audits. timeout bounds each wait for more of the history, and the wait for the last blocks. The result
// reads history again, because its records would take most of the memory.
func CollectInput(ctx context.Context, observer *client.Client, history io.ReadSeeker, timeout time.Duration) (input checker.Input, err error) {
	var (
		followers []*Follower
		downloads sync.WaitGroup
	)
	defer downloads.Wait()
	followCtx, stopFollowing := context.WithCancel(ctx)
	defer stopFollowing()

	decoder := json.NewDecoder(bufio.NewReader(tailReader{ctx, history, timeout}))
	for recordCount := 1; ; recordCount++ {
		var record checker.Record
		if err := decoder.Decode(&record); err != nil {
			return input, fmt.Errorf("history record %d: %w", recordCount, err)
		}
		switch {
		case record.Type == checker.TypeEnd:
			_, err := history.Seek(0, io.SeekStart)
			input.History = bufio.NewReader(history)
			return input, err
		case record.Phase == checker.PhaseBefore:
			for shard, height := range record.Heights {
				follower := &Follower{Client: observer, Shard: protocol.ShardID(shard), Height: protocol.Height(max(height, 1) - 1)}
				followers = append(followers, follower)
				downloads.Go(func() { _ = follower.FetchBlocks(followCtx, math.MaxUint64) }) // FinishDownloads reports missing blocks.
			}
		case record.Phase == checker.PhaseAfter:
			stopFollowing()
			downloads.Wait()
			if input.Blocks, err = FinishDownloads(ctx, followers, record.Heights, timeout); err != nil {
				return input, err
			}
		}
	}
}

// FinishDownloads brings each idle follower to its element of heights, and returns the blocks of all.
func FinishDownloads(ctx context.Context, followers []*Follower, heights []uint64, timeout time.Duration) (blocks []checker.Block, err error) {
	if len(heights) != len(followers) {
		return nil, fmt.Errorf("the last audit has %d heights, expected %d", len(heights), len(followers))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for shard, follower := range followers {
		if err := follower.FetchBlocks(ctx, protocol.Height(heights[shard])); err != nil {
			return nil, err
		}
		blocks = append(blocks, follower.Blocks...)
	}
	return blocks, nil
}

// tailReader waits at the end of a file for the file to grow.
type tailReader struct {
	ctx     context.Context
	file    io.Reader
	timeout time.Duration
}

func (r tailReader) Read(buffer []byte) (int, error) {
	ctx, cancel := context.WithTimeoutCause(r.ctx, r.timeout, fmt.Errorf("the file has no end record and has not grown for %v", r.timeout))
	defer cancel()
	for {
		if count, err := r.file.Read(buffer); count > 0 || !errors.Is(err, io.EOF) {
			return count, err
		}
		if !realtime.Sleep(ctx, tailPollInterval) {
			return 0, context.Cause(ctx)
		}
	}
}
