package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
)

// statusRefuser fails each status request: at once, or at its deadline if isSilent.
type statusRefuser struct {
	salvorav1connect.LedgerServiceClient
	isSilent bool
}

func (r statusRefuser) GetNetworkStatus(ctx context.Context, _ *salvorav1.GetNetworkStatusRequest) (*salvorav1.GetNetworkStatusResponse, error) {
	if r.isSilent {
		<-ctx.Done()
	}
	return nil, errors.New("status is unavailable")
}

func TestOnlyANodeThatAnswersNothingIsUnresponsive(t *testing.T) {
	for name, test := range map[string]struct {
		isAwaitingResponse, isSilent bool
		expectedError                error
	}{
		"idle stream":       {false, true, context.DeadlineExceeded},
		"stalled committee": {true, false, context.DeadlineExceeded},
		"silent node":       {true, true, errUnresponsive},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &endpoint{getService: func() salvorav1connect.LedgerServiceClient { return statusRefuser{isSilent: test.isSilent} }}
			monitor := &livenessMonitor{node: node, answerTimeout: time.Second}
			monitor.isAwaitingResponse.Store(test.isAwaitingResponse)
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			require.ErrorIs(t, monitor.waitForFailure(ctx), test.expectedError, name)
		})
	}
}
