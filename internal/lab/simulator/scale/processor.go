package scale

import (
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

// CPU times on one core, from journal/root-fixed-cost.md and journal/bls-verification.md.
const (
	sendCost         = 20 * time.Microsecond
	receiveCost      = 20 * time.Microsecond
	receivedByteCost = 20 * time.Nanosecond
	signCost         = 650 * time.Microsecond // With the fsync before it.
	aggregateCost    = 7 * time.Microsecond   // For each signature.
	challengeCost    = 2 * time.Millisecond   // Of a capacity probe.
	verifyCost       = 220 * time.Microsecond
	// batchCost is paid once by all verifications of one instant.
	batchCost = 800 * time.Microsecond
	// maxBacklog stands in for the work that a real validator skips when it is behind.
	maxBacklog = time.Second
)

// processor is a machine's CPU. Handlers run in no time, but packets wait until the work before them is paid for.
type processor struct {
	crypto.BLS
	world     *hosttest.World
	cores     float64 // 0 means unlimited.
	idleTime  time.Duration
	batchTime time.Duration
}

// addWork returns the time until the processor has done cost and all earlier work.
func (p *processor) addWork(cost time.Duration) time.Duration {
	if p.cores == 0 {
		return 0
	}
	now := p.world.Elapsed()
	p.idleTime = min(max(p.idleTime, now)+time.Duration(float64(cost)/min(p.cores, 1)), now+maxBacklog)
	return p.idleTime - now
}

// runWork calls onDone once cost is paid for.
func (p *processor) runWork(cost time.Duration, onDone func()) {
	if delay := p.addWork(cost); delay > 0 {
		p.world.After(delay, onDone)
	} else {
		onDone()
	}
}

// Sign implements crypto.BLS.
func (p *processor) Sign(key *crypto.BLSSecretKey, message []byte) crypto.BLSSignature {
	p.addWork(signCost)
	return p.BLS.Sign(key, message)
}

// Aggregate implements crypto.BLS.
func (p *processor) Aggregate(signatures []crypto.BLSSignature) (crypto.BLSSignature, error) {
	p.addWork(aggregateCost * time.Duration(len(signatures)))
	return p.BLS.Aggregate(signatures)
}

// Verify implements crypto.BLS.
func (p *processor) Verify(keys []crypto.BLSPublicKey, message []byte, signature crypto.BLSSignature) error {
	if now := p.world.Elapsed(); now != p.batchTime {
		p.batchTime = now
		p.addWork(batchCost)
	}
	p.addWork(verifyCost)
	return p.BLS.Verify(keys, message, signature)
}

// timedHost advances a loop's clocks by the unpaid work, so that a root member can measure its own speed.
type timedHost struct {
	host.Host
	processor *processor
}

// Now implements host.Host.
func (h timedHost) Now() protocol.Timestamp {
	return hosttest.StartTime.Add(h.processor.world.Elapsed() + h.processor.addWork(0))
}

// Elapsed implements host.Host.
func (h timedHost) Elapsed() time.Duration { return h.Host.Elapsed() + h.processor.addWork(0) }

// After implements host.Host.
func (h timedHost) After(delay time.Duration, callback func()) (cancel func()) {
	return h.Host.After(delay+h.processor.addWork(0), callback)
}
