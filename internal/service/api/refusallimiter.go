package api

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/service/ingress"
	"github.com/salvora/salvora/internal/service/query"
)

// refusalCost is the time for which one invalid or refused transfer counts against its client. Such a
// transfer costs a signature check and pays no fee.
const refusalCost = time.Millisecond

// refusalLimiter bounds the rate at which a client submits transfers that no block can include. It is
// safe for concurrent use.
type refusalLimiter struct{ *clientLimiter }

func newRefusalLimiter() *refusalLimiter {
	return &refusalLimiter{newClientLimiter(bounded.DefaultBurstCost)}
}

func (l *refusalLimiter) chargeReport(client string, report *ingress.Report) {
	for index := range report.Events {
		if status := report.Events[index].Status; status == receipt.StatusInvalid || status == receipt.StatusRefused {
			l.addCost(client, refusalCost)
		}
	}
}

func (l *refusalLimiter) checkClient(client string) error {
	if delay := l.admitCall(client, 0); delay > 0 {
		return fmt.Errorf("%w: client %s has sent over %d invalid or refused transfers per second; retry in %v",
			query.ErrBusy, client, time.Second/refusalCost, delay.Round(time.Millisecond))
	}
	return nil
}
