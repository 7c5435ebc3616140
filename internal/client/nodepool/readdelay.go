package nodepool

import (
	"sync"
	"time"

	"github.com/salvora/salvora/internal/retry"
)

// readDelayFactor covers the further calls that the verification of an answer may need.
const readDelayFactor = 2

// readDelay estimates the delay of the client's link by its fastest read, which a slow node cannot raise. It is safe for concurrent use.
type readDelay struct {
	mutex   sync.Mutex
	fastest time.Duration // 0 before the first read.
}

func (d *readDelay) recordRead(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.fastest == 0 || duration < d.fastest {
		d.fastest = duration
	}
}

// countDoublings returns the doublings of timeout that a first attempt needs on this link.
func (d *readDelay) countDoublings(timeout time.Duration) (count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for d.fastest > timeout && count < retry.MaxTimeoutDoublings && timeout<<count < readDelayFactor*d.fastest {
		count++
	}
	return count
}
