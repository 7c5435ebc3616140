package submitter

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/client/nodepool"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// maxBatchBytes keeps a request within the API's limits of 128 KiB and 1,024 transfers.
const maxBatchBytes = 96 << 10

// runBatch passes the answers of one SubmitBatch call to the submitter.
func (t *Submitter) runBatch(node *nodepool.Endpoint, request *salvorav1.SubmitStreamRequest, sent []*submission) {
	if err := t.receiveReports(node, request, sent); err != nil {
		t.reader.Nodes.Penalize(node, nodepool.ConditionFailed, time.Now())
		t.postTask(func() { t.core.HandleFailure(node.ID, node.DescribeError(err), t.getElapsed()) })
	}
}

// receiveReports verifies headers and outcome paths on the caller's goroutine.
func (t *Submitter) receiveReports(node *nodepool.Endpoint, request *salvorav1.SubmitStreamRequest, sent []*submission) error {
	return nodepool.CallSubmitBatch(t.ctx, node, request, func(ctx context.Context, message *salvorav1.SubmitStreamResponse) error {
		final, events, err := t.reader.Verifier.DecodeReport(ctx, node, message, false)
		if err != nil {
			return err
		}
		acknowledged := sent
		sent = nil
		t.postTask(func() {
			now := t.getElapsed()
			for _, s := range acknowledged {
				t.core.HandleAcknowledgment(node.ID, &s.Transfer, now)
			}
			if t.core.HandleReport(node.ID, final, events, now) != nil {
				t.reader.Nodes.Penalize(node, nodepool.ConditionFailed, time.Now())
			}
		})
		return nil
	})
}

// buildRequest takes the longest prefix of queued that fits in a message and has the same tokens.
func buildRequest(queued []*submission) *salvorav1.SubmitStreamRequest {
	request, size := &salvorav1.SubmitStreamRequest{After: queued[0].after, EndAtCommit: true, ReportPending: true}, 0
	for _, s := range queued {
		size += len(s.encoding)
		if size > maxBatchBytes || !slices.Equal(s.after, request.GetAfter()) {
			break
		}
		request.Transfers = append(request.Transfers, s.encoding)
	}
	return request
}
