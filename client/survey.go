package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/salvora/salvora/internal/retry"
	"github.com/salvora/salvora/protocol"
)

const (
	// A survey asks firstSampleSize nodes, and secondSampleSize more if those have no recent root block.
	firstSampleSize  = 8
	secondSampleSize = 64
	// maxRootAge is the age, in answer timeouts, up to which a root block is recent.
	maxRootAge = 2
)

// survey finds the newest root block among several nodes. A valid proof can be old: a node that is cut off or has
// exited still proves its last root block. Only another node's proof shows that, so no single node can hide a block.
type survey struct {
	calls   singleflight.Group
	mutex   sync.Mutex
	endTime time.Time // Of the latest survey; zero before the first.
}

// GetMinRootHeight returns the highest root height that the client has verified. No later read is below it.
func (c *Client) GetMinRootHeight() protocol.RootHeight { return c.session.GetRootHeight() }

// RaiseMinRootHeight takes the height of a root block that is known to be final, such as GetMinRootHeight of an earlier Client.
func (c *Client) RaiseMinRootHeight(height protocol.RootHeight) { c.session.RaiseRootHeight(height) }

// runCurrentRead is runRead for a read of the present, whose attempts must refuse an answer below the session's root
// height. If the answer is the client's first or is not recent, it surveys other nodes, and then repeats r.
func (c *Client) runCurrentRead(ctx context.Context, r read) error {
	var answerDuration time.Duration
	run, hasSurveyed := r.run, !c.survey.getEndTime().IsZero()
	r.run = func(ctx context.Context, node *endpoint) error {
		defer func(startTime time.Time) { answerDuration = time.Since(startTime) }(time.Now())
		return run(ctx, node)
	}
	if err := c.directory.runRead(ctx, r); err != nil {
		return err
	}
	nodes := c.directory.listNodes()
	if len(nodes) == 1 || hasSurveyed && (c.hasRecentRoot() || time.Since(c.survey.getEndTime()) < c.directory.answerTimeout) {
		return nil
	}
	timeout := min(c.directory.answerTimeout+2*answerDuration, c.directory.answerTimeout<<retry.MaxTimeoutDoublings)
	select {
	case <-c.survey.calls.DoChan("", func() (any, error) { c.surveyNodes(nodes, timeout); return nil, nil }):
	case <-ctx.Done():
	}
	return c.directory.runRead(ctx, r)
}

func (s *survey) getEndTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.endTime
}

func (c *Client) hasRecentRoot() bool {
	return c.verifier.clock.computeAge() <= maxRootAge*c.directory.answerTimeout
}

// surveyNodes raises the session's root height to the highest that a sample of nodes proves.
func (c *Client) surveyNodes(nodes []*endpoint, timeout time.Duration) {
	nodes = slices.Clone(nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, size := range []int{firstSampleSize, secondSampleSize} {
		sample := nodes[:min(size, len(nodes))]
		for epoch := c.verifier.light.GetEpoch(); ; epoch = c.verifier.light.GetEpoch() {
			// Following the epochs from an old node's to the current one can take many timeouts.
			if c.pollSample(sample, timeout); c.hasRecentRoot() || c.verifier.light.GetEpoch() == epoch {
				break
			}
		}
		if nodes = nodes[len(sample):]; c.hasRecentRoot() {
			break
		}
	}
	c.survey.mutex.Lock()
	defer c.survey.mutex.Unlock()
	c.survey.endTime = time.Now()
}

// pollSample verifies the heads of nodes. Once it has a recent root block, it does not wait for the slowest third.
func (c *Client) pollSample(nodes []*endpoint, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(c.directory.ctx, timeout)
	defer cancel()
	results := make(chan struct{}, len(nodes))
	for _, node := range nodes {
		go func() {
			_, _ = c.fetchHeads(ctx, node, 0, nil) // The verifier records the root block.
			results <- struct{}{}
		}()
	}
	for pendingCount := len(nodes); pendingCount > len(nodes)/3 || pendingCount > 0 && !c.hasRecentRoot(); pendingCount-- {
		<-results
	}
}

// listNodes returns every node that the client may contact. The caller must not modify the list.
func (d *directory) listNodes() []*endpoint {
	if len(d.validators) == 0 {
		return d.entries.endpoints
	}
	return d.endpoints
}
