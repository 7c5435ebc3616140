package client

import (
	"context"
	"sync"
	"time"

	"github.com/salvora/salvora/protocol"
)

// priceTracker holds the rules of the newest verified shard header. It is safe for concurrent use.
type priceTracker struct {
	mutex            sync.Mutex
	rules, nextRules protocol.RuleSet
	timestamp        protocol.Timestamp
}

func newPriceTracker(genesis *protocol.Genesis) *priceTracker {
	return &priceTracker{rules: new(genesis.GetRules()).GetRuleSet(), timestamp: genesis.Timestamp}
}

func (t *priceTracker) observeHeader(header *protocol.ShardHeader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if header.Timestamp > t.timestamp {
		t.rules, t.nextRules, t.timestamp = header.Rules, header.NextRules, header.Timestamp
	}
}

func (t *priceTracker) getRules() (rules, nextRules protocol.RuleSet, timestamp protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rules, t.nextRules, t.timestamp
}

// GetRules returns the protocol version and the prices of the newest block that the client has verified, or of the genesis.
func (c *Client) GetRules() protocol.RuleSet {
	rules, _, _ := c.verifier.prices.getRules()
	return rules
}

// GetPriceLimits is GetRules with the higher of each price while an upgrade is scheduled. A transfer that allows those stays
// valid across the activation, and costs only the prices of its block.
func (c *Client) GetPriceLimits() protocol.RuleSet {
	rules, next, _ := c.verifier.prices.getRules()
	rules.Fee, rules.AccountPrice = max(rules.Fee, next.Fee), max(rules.AccountPrice, next.AccountPrice)
	return rules
}

// arePricesStale reports whether an upgrade that the client has not seen scheduled could soon be active.
func (c *Client) arePricesStale() bool {
	_, _, timestamp := c.verifier.prices.getRules()
	return time.Since(timestamp.Time()) > c.genesis.Parameters.UpgradeNotice/2
}

// RefreshPrices reads a recent block if the prices of GetRules may be outdated. The calls that sign a transfer do so themselves.
func (c *Client) RefreshPrices(ctx context.Context) error {
	if !c.arePricesStale() {
		return nil
	}
	return c.directory.runRead(ctx, c.directory.newEntryRead(c.verifier.fetchTip))
}

// awaitPrices is RefreshPrices for a call without a context, whose own call of getSigningTime then reports any error.
func (c *Client) awaitPrices() {
	if c.arePricesStale() {
		_, _ = c.getSigningTime()
	}
}

// withPrices returns the parameters of the genesis with the prices of rules.
func (c *Client) withPrices(rules protocol.RuleSet) *protocol.Parameters {
	current := c.genesis.GetRules()
	current.SetRuleSet(rules)
	return &current.Parameters
}
