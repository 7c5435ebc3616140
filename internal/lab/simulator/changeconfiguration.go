package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/protocol"
)

// resizedCommitteeSize is the least for which a committee tolerates a faulty member while exits shrink it.
const resizedCommitteeSize = 4

// drawChangeConfiguration keeps the prices, delays and load of base, and draws the changes and the network for them.
func drawChangeConfiguration(base configuration, random *rand.Rand) configuration {
	c := configuration{
		shape:      drawElement(random, []shape{{4, 1, 4}, {5, 1, 5}, {5, 1, 5}, {7, 1, 7}, {6, 2, 4}, {10, 2, 7}}),
		isCombined: true, hasQuorumRevert: random.IntN(2) == 0, epochDuration: drawDuration(random, 4*time.Second, 5*time.Second),
		fee: base.fee, accountPrice: base.accountPrice, hasHolds: base.hasHolds, creditBacklog: base.creditBacklog, loadWindow: base.loadWindow,
		linkDelay: base.linkDelay, backgroundDelay: base.backgroundDelay,
	}
	c.hasUpgrade, c.keyChangeCount = random.IntN(2) == 0, min(c.validatorCount, drawElement(random, []int{1, 2, 5, 5}))
	epochCount := c.keyChangeCount + 1 + random.IntN(2) // One validator's keys change in an epoch.
	if random.IntN(3) == 0 {
		c.shape, c.committeeSize = drawElement(random, []shape{{8, 1, 7}, {8, 2, 7}, {8, 2, 7}, {8, 2, 7}, {12, 3, 7}}), resizedCommitteeSize
		c.maxShardCount = c.validatorCount / c.committeeSize
		c.turnoverCount, c.fee, c.loadWindow = c.maxShardCount-1, 0, time.Second // A joiner cannot pay a bond.
		c.isRetirementFinal = random.IntN(3) > 0
	}
	c.faultDuration = time.Duration(epochCount) * c.epochDuration
	c.keyRequestPeriod = c.faultDuration * time.Duration(1+c.turnoverCount) >> random.IntN(4)
	ids := random.Perm(c.validatorCount)
	for _, id := range ids[:min(random.IntN(3), c.getFaultyLimit(), (c.validatorCount-c.turnoverCount)*maxAttackerPercent/100)] {
		c.adversaries = append(c.adversaries, protocol.ValidatorID(id))
	}
	if len(c.adversaries) > 0 {
		c.behaviors = drawSubset(random, adversary.ListChangeBehaviors(), maxBehaviorCount)
		if c.turnoverCount > 0 && !slices.Contains(c.behaviors, adversary.StageRetiringCredits) {
			c.behaviors = append(c.behaviors, adversary.StageRetiringCredits)
		}
		if random.IntN(2) == 0 {
			c.behaviors = slices.Concat(c.behaviors, drawSubset(random, adversary.ListBehaviors(), maxBehaviorCount))
		}
	}
	if random.IntN(4) == 0 {
		c.outboundOnly = []protocol.ValidatorID{protocol.ValidatorID(ids[len(ids)-1])}
	}
	return c
}
