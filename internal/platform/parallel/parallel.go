// Package parallel owns the loop that spreads CPU-bound work over all cores.
package parallel

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Run calls work for each index below count, on all cores, until an error or cancellation.
func Run(ctx context.Context, count int, work func(index int) error) error {
	const maxBatchCount = 4096
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	batchSize := count/maxBatchCount + 1
	for start := 0; start < count; start += batchSize {
		group.Go(func() error {
			err := ctx.Err()
			for index := start; err == nil && index < min(start+batchSize, count); index++ {
				err = work(index)
			}
			return err
		})
	}
	return group.Wait()
}

// RunBatches is Run for work that takes the indices from start to end, at most batchSize at a time.
func RunBatches(ctx context.Context, count, batchSize int, work func(start, end int)) error {
	return Run(ctx, (count+batchSize-1)/batchSize, func(batch int) error {
		work(batch*batchSize, min((batch+1)*batchSize, count))
		return nil
	})
}
