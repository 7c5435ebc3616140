package bench

import (
	"context"
	"sync"

	"github.com/salvora/salvora/protocol"
)

// callCounter counts the payments that each node has answered in ModeWallet.
type callCounter struct {
	mutex sync.Mutex
	byURL map[string]int
}

func (c *callCounter) addCall(url string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byURL[url]++
}

// payAsWallet learns of the commit only with the settlement, so both have one latency.
func (l *load) payAsWallet(ctx context.Context, row int, transfer *protocol.Transfer) {
	receipt, url, _ := l.selectClient(row).SubmitInOneCall(ctx, transfer) // The receipt holds the failure.
	l.calls.addCall(url)
	l.recordReceipt(row, receipt)
}

// estimateEntryCPUMicros divides the CPU time by which the validators that answered calls exceed the mean of
// the others by the number of calls. It returns 0 unless there are validators of both kinds.
func estimateEntryCPUMicros(cpuSeconds []float64, callCounts []int) float64 {
	var entrySeconds, otherSeconds, entryCount, otherCount, callCount float64
	for index, seconds := range cpuSeconds {
		if callCounts[index] > 0 {
			entrySeconds, entryCount, callCount = entrySeconds+seconds, entryCount+1, callCount+float64(callCounts[index])
		} else {
			otherSeconds, otherCount = otherSeconds+seconds, otherCount+1
		}
	}
	if entryCount == 0 || otherCount == 0 {
		return 0
	}
	return roundFigure(1e6 * (entrySeconds - entryCount*otherSeconds/otherCount) / callCount)
}
