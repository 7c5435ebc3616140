package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/platform/realtime"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

var errUnresponsive = errors.New("the node answered neither its transfers nor a status request")

// livenessChecksPerTimeout is the number of times in an answer timeout that a livenessMonitor looks at its stream.
const livenessChecksPerTimeout = 3

// livenessMonitor tells a silent node from a stalled committee, in which no member has anything to report.
// Transfers can then move to another member before the stall ends.
type livenessMonitor struct {
	node          *endpoint
	answerTimeout time.Duration
	// isAwaitingResponse is set by each request on the stream, and cleared by each response.
	isAwaitingResponse atomic.Bool
	responseCount      atomic.Uint64
}

func (m *livenessMonitor) recordResponse() {
	m.isAwaitingResponse.Store(false)
	m.responseCount.Add(1)
}

// waitForFailure returns errUnresponsive, or the error of ctx.
func (m *livenessMonitor) waitForFailure(ctx context.Context) error {
	for silentCheckCount := 0; ; {
		responseCount := m.responseCount.Load()
		if !realtime.Sleep(ctx, m.answerTimeout/livenessChecksPerTimeout) {
			return ctx.Err()
		}
		silentCheckCount++
		if !m.isAwaitingResponse.Load() || m.responseCount.Load() != responseCount {
			silentCheckCount = 0
		}
		if silentCheckCount%livenessChecksPerTimeout == livenessChecksPerTimeout-1 && !m.answersStatus(ctx) && m.responseCount.Load() == responseCount {
			return errUnresponsive
		}
	}
}

// answersStatus accepts an error as an answer.
func (m *livenessMonitor) answersStatus(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, m.answerTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := m.node.getService().GetNetworkStatus(ctx, &salvorav1.GetNetworkStatusRequest{})
	return err == nil || time.Since(startTime) < m.answerTimeout/2
}
