package verifier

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

// GetRules implements client.Client.GetRules.
func (v *Verifier) GetRules() protocol.RuleSet {
	rules, _, _ := v.prices.getRules()
	return rules
}

// GetPriceLimits implements client.Client.GetPriceLimits.
func (v *Verifier) GetPriceLimits() protocol.RuleSet {
	rules, next, _ := v.prices.getRules()
	rules.Fee, rules.AccountPrice = max(rules.Fee, next.Fee), max(rules.AccountPrice, next.AccountPrice)
	return rules
}

// arePricesStale reports whether an upgrade that the client has not seen scheduled could soon be active.
func (v *Verifier) arePricesStale() bool {
	_, _, timestamp := v.prices.getRules()
	return time.Since(timestamp.Time()) > v.genesis.Parameters.UpgradeNotice/2
}

// RefreshPrices implements client.Client.RefreshPrices.
func (v *Verifier) RefreshPrices(ctx context.Context) error {
	if !v.arePricesStale() {
		return nil
	}
	return v.nodes.RunRead(ctx, v.nodes.NewEntryRead(v.fetchTip))
}

// AwaitPrices is RefreshPrices for a call without a context, whose own call of GetSigningTime then reports any error.
func (v *Verifier) AwaitPrices() {
	if v.arePricesStale() {
		_, _ = v.GetSigningTime()
	}
}

// GetRuleSets returns the rules of the newest verified block, and those of its scheduled upgrade, if any.
func (v *Verifier) GetRuleSets() (rules, nextRules protocol.RuleSet) {
	rules, nextRules, _ = v.prices.getRules()
	return rules, nextRules
}
