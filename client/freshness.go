package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// maxFreshAge is the time for which a root block, or other evidence, shows that the nodes are not frozen.
const maxFreshAge = 10 * time.Second

// ErrFrozen reports that a read has ended without evidence that its nodes are current. See Options.AcceptFrozen.
var ErrFrozen = fmt.Errorf("%w: the nodes are cut off or the network has halted", receipt.ErrBehind)

// freshness holds the evidence that replaces a recent root block. A survey finds no newer block if all reachable nodes
// are cut off, so only the block's time shows that. An old time also results from a local clock that is ahead, in which
// case the root height still rises, and from a halted root. In both cases, its members can confirm the height.
type freshness struct {
	isDisabled  bool
	confirmTime atomic.Pointer[time.Time]
}

// runFreshRead is runCurrentRead, but waits until the nodes are shown not to be frozen. getRootTime returns the root
// time of r's latest answer.
func (c *Client) runFreshRead(ctx context.Context, r read, getRootTime func() protocol.Timestamp) error {
	if err := c.runCurrentRead(ctx, r); err != nil {
		return err
	}
	// A concurrent read may have verified a recent block while a frozen node answered this one.
	if c.isFresh() && c.verifier.clock.getBlockTime().Sub(getRootTime()) <= maxRootAge*c.directory.answerTimeout {
		return nil
	}
	for attempt, hasProgressed := 0, c.newProgressCheck(); ; attempt++ {
		if !c.isFresh() && (hasProgressed() || c.confirmHalt(ctx)) {
			c.freshness.confirmTime.Store(new(time.Now()))
		}
		isFresh := c.isFresh()
		if !isFresh {
			realtime.Sleep(ctx, computeRetryDelay(attempt))
		}
		if err := c.runCurrentRead(ctx, r); isFresh {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: their newest root block is %v old; check the local clock, or try other nodes: %w", ErrFrozen, c.verifier.clock.computeAge().Round(time.Second), err)
		}
	}
}

// newProgressCheck returns a test of whether the root has advanced at the speed of the local clock. Nodes that were cut
// off together differ by a few blocks, and one that is catching up advances faster. A replay of old blocks advances at
// that speed too, so the test fails beyond maxClockLead.
func (c *Client) newProgressCheck() func() bool {
	startHeight := c.GetMinRootHeight()
	startLead, _ := c.verifier.clock.computeLead()
	return func() bool {
		height := c.GetMinRootHeight()
		lead, _ := c.verifier.clock.computeLead()
		if (lead - startLead).Abs() > maxRootAge*c.directory.answerTimeout {
			startHeight, startLead = height, lead
		}
		return height > startHeight+maxRootLag && lead <= maxClockLead
	}
}

func (c *Client) isFresh() bool {
	confirmTime, maxAge := c.freshness.confirmTime.Load(), max(maxFreshAge, maxRootAge*c.directory.answerTimeout)
	return c.freshness.isDisabled || c.verifier.clock.computeAge() <= maxAge || confirmTime != nil && time.Since(*confirmTime) <= maxAge
}

// confirmHalt reports whether over a third of the root committee prove at least the client's root height, or one just
// below. The others are no quorum, so the highest of those heights was current, whether the root has halted or not.
func (c *Client) confirmHalt(ctx context.Context) bool {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, c.directory.answerTimeout)
	defer cancel()
	height, epoch, members := c.GetMinRootHeight(), c.verifier.light.GetEpoch(), c.GetCheckpoint().Committee.Members
	candidates := c.directory.listFounders(members)
	if 3*len(candidates) <= len(members) {
		return false
	}
	var count atomic.Int64
	for _, node := range candidates {
		calls.Go(func() {
			if heads, err := c.fetchHeads(ctx, node, 0, nil); err == nil && heads.RootHeight+maxRootLag >= height && 3*int(count.Add(1)) > len(members) {
				cancel()
			}
		})
	}
	calls.Wait()
	return 3*int(count.Load()) > len(members) && c.verifier.light.GetEpoch() == epoch
}

// listFounders returns the distinct nodes of ids whose URL is in the genesis, and which the client may contact.
func (d *directory) listFounders(ids []protocol.ValidatorID) (nodes []*endpoint) {
	for _, id := range ids {
		if int(id) < len(d.founders) && slices.Contains(d.listNodes(), d.founders[id]) && !slices.Contains(nodes, d.founders[id]) {
			nodes = append(nodes, d.founders[id])
		}
	}
	return nodes
}
