package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/protocol"
)

const (
	// accountCount is small, so that transfers and reads contend for the same accounts.
	accountCount = 12
	// smallFragmentSize is about that of an empty block, so that runs mix coded and whole proposals.
	smallFragmentSize = 300
	// maxAttackerPercent is the share of validators that the protocol assumes attackers to hold at most.
	maxAttackerPercent = 20
	// maxBehaviorCount is small, because a behavior that drops messages hides those that alter them.
	maxBehaviorCount = 5
	// One seed in costlySeedRatio has a large network, and one a long fault phase.
	costlySeedRatio = 40
	// One seed in pricedSeedRatio has accountPrice, which most payments are below.
	pricedSeedRatio, accountPrice = 4, 900
	// One seed in holdSeedRatio also sends holds.
	holdSeedRatio = 5
	// One seed in oldVersionSeedRatio starts at the first protocol version, and activates the next one during its faults.
	oldVersionSeedRatio = 7
	// longFaultDuration outlasts the evidence window and the retention of replay entries.
	longFaultDuration = 150 * time.Second
)

// shape is the size of a simulated network.
type shape struct {
	validatorCount, shardCount, rootSize int
}

// getFaultyLimit returns how many validators may be Byzantine or lose synced data at one time. Even if they
// share a committee, they are under a third of the root and leave the committee an honest quorum.
func (c *configuration) getFaultyLimit() int {
	rootSize := min(c.rootSize, c.validatorCount-c.exitCount)
	committeeSize := c.validatorCount/c.shardCount - c.exitCount
	if c.committeeSize > 0 {
		committeeSize = c.committeeSize - 1
	}
	return min((rootSize-1)/3, (committeeSize-1)/2)
}

// configuration holds the choices of a seed that stay fixed for its whole run.
type configuration struct {
	shape
	changePlan
	// isCombined adds faults at the boundaries of the changes, and the transport's treatment of unknown keys.
	isCombined bool
	// hasQuorumRevert needs isCombined.
	hasQuorumRevert bool

	epochDuration time.Duration
	faultDuration time.Duration // Of the phase before healing.
	fee           protocol.Amount
	accountPrice  protocol.Amount
	hasHolds      bool
	creditBacklog protocol.Position
	exitCount     int           // 0 or 1.
	loadWindow    time.Duration // Short enough for random load to move slots; 0 disables moves.

	linkDelay       time.Duration // The least one-way delay; the jitter is as large.
	backgroundDelay time.Duration

	adversaries, twins, outboundOnly []protocol.ValidatorID
	behaviors                        []string
	attackEpoch                      protocol.Epoch
}

func drawConfiguration(seed uint64, random *rand.Rand) configuration {
	c := configuration{
		shape:           drawElement(random, []shape{{5, 1, 5}, {7, 1, 7}, {6, 2, 4}, {9, 3, 7}, {10, 2, 7}, {10, 2, 10}}),
		epochDuration:   drawDuration(random, 4*time.Second, 10*time.Second),
		faultDuration:   drawDuration(random, 10*time.Second, 30*time.Second),
		fee:             drawElement(random, []protocol.Amount{0, 3}),
		creditBacklog:   drawElement(random, []protocol.Position{2, protocol.MaxBlockCredits, protocol.MaxBlockCredits}),
		loadWindow:      drawElement(random, []time.Duration{0, 500 * time.Millisecond, time.Second, time.Second}),
		linkDelay:       drawElement(random, []time.Duration{time.Millisecond, 10 * time.Millisecond, 50 * time.Millisecond}),
		backgroundDelay: drawElement(random, []time.Duration{time.Millisecond, 30 * time.Millisecond}),
	}
	c.hasHolds = seed%holdSeedRatio == 3
	if seed%pricedSeedRatio == 2 {
		c.accountPrice = accountPrice
	}
	if random.IntN(costlySeedRatio) == 0 {
		c.shape = shape{21, 3, 13}
	}
	if random.IntN(costlySeedRatio) == 0 {
		c.faultDuration = longFaultDuration
	}
	if random.IntN(churnSeedRatio) == 0 {
		c.exitCount, c.faultDuration = 1, max(c.faultDuration, churnEpochs*c.epochDuration)
	}
	var ids []protocol.ValidatorID
	for _, index := range random.Perm(c.validatorCount) {
		ids = append(ids, protocol.ValidatorID(index))
	}
	attackerCount := min(random.IntN(c.getFaultyLimit()+1), c.validatorCount*maxAttackerPercent/100)
	for _, id := range ids[:attackerCount] {
		if random.IntN(3) == 0 {
			c.twins = append(c.twins, id)
		} else {
			c.adversaries = append(c.adversaries, id)
		}
	}
	if len(c.adversaries) > 0 {
		c.behaviors, c.attackEpoch = drawSubset(random, adversary.ListBehaviors(), maxBehaviorCount), protocol.Epoch(random.IntN(2))
	}
	if random.IntN(4) == 0 {
		// Up to half (L8), but each of these small committees must keep an honest member that accepts connections.
		seatCount := min(c.rootSize, c.validatorCount/c.shardCount-c.exitCount)
		c.outboundOnly = ids[attackerCount:][:min(c.validatorCount/2, seatCount-attackerCount-1)]
	}
	return c
}

func (c *configuration) buildGenesis(seed uint64) (*genesis.Network, error) {
	parameters := genesis.Shape{
		CommitteeCount: c.shardCount, EpochDuration: c.epochDuration, RootSize: c.rootSize, CommitteeSize: c.committeeSize, MaxCommitteeCount: c.maxShardCount,
	}.GetParameters(c.validatorCount)
	var version protocol.Version
	if !c.hasUpgrade && seed%oldVersionSeedRatio == oldVersionSeedRatio-1 {
		version = protocol.FirstProtocolVersion
	}
	if c.hasUpgrade {
		parameters.UpgradeNotice = c.epochDuration
	} else if version != 0 {
		parameters.UpgradeNotice = c.epochDuration / 2
	}
	parameters.Fee, parameters.MaxCreditBacklog = c.fee, c.creditBacklog
	parameters.Bond, parameters.AccountPrice = 1000*c.fee, c.accountPrice
	if seed%3 > 0 {
		parameters.FragmentSize = int(seed%3) * smallFragmentSize
	}
	parameters.MaxEpochMoves = 0
	if c.loadWindow > 0 {
		parameters.MaxEpochMoves, parameters.MinHotRate, parameters.LoadWindow = protocol.MaxConcurrentMoves, 0, c.loadWindow
	}
	return genesis.NewDevelopment(genesis.Options{
		Seed: seed, ValidatorCount: c.validatorCount, AccountCount: accountCount, Parameters: parameters, Timestamp: hosttest.StartTime, ProtocolVersion: version,
		GetAddresses: func(id protocol.ValidatorID) (peerAddress, apiURL string) {
			if slices.Contains(c.outboundOnly, id) {
				return "", ""
			}
			return genesis.FormatSimulatedAddress(id), ""
		},
	})
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// drawSubset returns between 1 and maxCount of the elements.
func drawSubset[T any](random *rand.Rand, elements []T, maxCount int) (subset []T) {
	for _, index := range random.Perm(len(elements))[:1+random.IntN(min(maxCount, len(elements)))] {
		subset = append(subset, elements[index])
	}
	return subset
}

// drawDuration returns a whole number of milliseconds in [minimum, maximum].
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1)).Truncate(time.Millisecond)
}
