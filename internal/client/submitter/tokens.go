package submitter

import (
	"context"
	"fmt"

	"github.com/salvora/salvora/internal/client/verifier"
	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

// watchTokens is CheckTokens for a submission, which must not block. Until its tokens are known to be of the live chain, they
// keep their root blocks, so that a node holds the transfer back. A failed check ends the submission.
func (t *Submitter) watchTokens(s *submission, tokens []protocol.Token) {
	unknown := t.reader.Verifier.ListUncheckedBlocks(tokens)
	if len(unknown) == 0 {
		s.after = verifier.FormatTokens(verifier.RemoveRootBlocks(tokens))
		return
	}
	ctx, cancel := context.WithCancelCause(s.ctx)
	s.ctx, s.after, s.observer = ctx, verifier.FormatTokens(tokens), cancelingObserver{s.observer, cancel}
	go func() {
		// Submissions with the same tokens share one request.
		if _, err, _ := t.tokenChecks.Do(fmt.Sprint(unknown), func() (any, error) {
			checkCtx, cancelCheck := context.WithTimeout(t.ctx, protocol.ExecutionWindow)
			defer cancelCheck()
			return nil, t.reader.Verifier.CheckRootBlock(checkCtx, unknown...)
		}); err != nil {
			cancel(err)
		}
	}()
}

// cancelingObserver releases the context of a submission after its last update.
type cancelingObserver struct {
	Observer
	cancel context.CancelCauseFunc
}

func (o cancelingObserver) HandleUpdate(transfer *retry.Transfer, isDone bool, err error) {
	if o.Observer.HandleUpdate(transfer, isDone, err); isDone {
		o.cancel(nil)
	}
}
