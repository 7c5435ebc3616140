package scenario

import (
	"context"
	"io"
)

// checkGuarantees downloads the blocks up to the last audit.
func (r *runner) checkGuarantees(ctx context.Context, report *Report, _ io.ReadSeeker) {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	for shard, f := range r.followers {
		if report.Audit != nil {
			if err := f.FetchBlocks(ctx, report.Audit.Heights[shard]); err != nil {
				report.addViolation("%v", err)
			}
		}
		report.FinalBlockCount += len(f.Blocks)
	}
}
