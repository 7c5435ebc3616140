package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/crypto"
)

// maxGenesisTimestamp keeps every block time within the bits that a replay record has for it (S7).
const maxGenesisTimestamp = 1 << (resultShift - 1)

// ErrUnsafeCommittees reports a production network whose epoch risk exceeds MaxEpochRisk.
var ErrUnsafeCommittees = errors.New("committees are too small for a production network")

// Validate checks everything but the proofs of possession.
func (g *Genesis) Validate() error {
	if err := checkGenesisVersion(g.Version); err != nil {
		return err
	}
	parameters, validatorCount := g.Parameters, len(g.Validators)
	if err := parameters.ValidateFor(validatorCount); err != nil {
		return err
	}
	if len(g.Shards) != parameters.ShardCount {
		return fmt.Errorf("%d shard states for a shard count of %d", len(g.Shards), parameters.ShardCount)
	}
	bondCount := validatorCount + len(g.Membership.Released)
	err := errors.Join(
		checkRange("development account count", g.DevelopmentAccountCount, 0, uint64(g.Supply/DevelopmentBalance)),
		checkRange("timestamp", g.Timestamp, 0, maxGenesisTimestamp),
		checkRange("sum of the bonds", g.ComputeTreasury(nil), g.RewardPool, g.Supply),
		checkRange("predecessor count", len(g.Predecessors), 0, maxPredecessors),
		checkRange("highest exiting validator", int(slices.Max(append([]ValidatorID{0}, g.Membership.Exiting...))), 0, validatorCount-1),
		checkValidators(g.ListRegistry()),
		checkRange("bond count", len(g.ListBonds()), bondCount, bondCount),
		checkRange("highest bond", slices.Max(g.ListBonds()), 0, maxBond),
	)
	if err != nil {
		return err
	}
	if !parameters.Development && g.DevelopmentAccountCount > 0 {
		return fmt.Errorf("production network has %d development accounts, whose keys are public", g.DevelopmentAccountCount)
	}
	if len(g.Predecessors) > 0 {
		if err := CheckSuccessorSeats(parameters, g.Validators); err != nil {
			return err
		}
		return checkPeerAddressRisk(parameters, validatorCount, countReachable(g.Validators))
	}
	return CheckGenesisSeats(parameters, g.Validators)
}

// CheckGenesisSeats returns why a new network with parameters cannot start with the seated validators.
func CheckGenesisSeats(parameters Parameters, validators []ValidatorInfo) error {
	reachableCount := countReachable(validators)
	return cmp.Or(parameters.ValidateFor(len(validators)), CheckOutboundOnlyShare(len(validators)-reachableCount, reachableCount),
		checkSeatRisk(parameters, len(validators), MinProductionValidators))
}

// CheckSuccessorSeats is CheckGenesisSeats without MinProductionValidators, and accepts any outbound-only share with one peer
// address. Exits, releases, bans and lost keys can take a network beyond both limits, and a migration adds no validator.
// Genesis.Validate also requires enough peer addresses for the number of committees.
func CheckSuccessorSeats(parameters Parameters, validators []ValidatorInfo) error {
	if err := parameters.ValidateFor(len(validators)); err != nil {
		return err
	}
	if countReachable(validators) == 0 {
		return errors.New("0 validators would have a peer address, so none could connect to another; keep a validator that has one")
	}
	return checkSeatRisk(parameters, len(validators), 0)
}

// checkPeerAddressRisk accepts over half outbound-only validators only if the probability that an epoch assigns no peer
// address to the root or to some committee is within MaxEpochRisk. reachableCount must be positive.
func checkPeerAddressRisk(parameters Parameters, validatorCount, reachableCount int) error {
	outboundOnlyCount := validatorCount - reachableCount
	if CheckOutboundOnlyShare(outboundOnlyCount, reachableCount) == nil {
		return nil
	}
	rootSize, outboundOnlyShare := parameters.GetRootSize(validatorCount), float64(outboundOnlyCount)/float64(validatorCount)
	rootRisk := computeRootTail(validatorCount, outboundOnlyCount, rootSize, rootSize)
	countAllSeats := func(seatCount int) int { return seatCount }
	reduced := parameters.WithShardCount(parameters.GetInitialShardCount())
	for reduced.ShardCount > 0 && rootRisk+reduced.ComputeCommitteeRisk(validatorCount, outboundOnlyShare, countAllSeats) > MaxEpochRisk {
		reduced.ShardCount--
	}
	if reduced.ShardCount == parameters.GetInitialShardCount() {
		return nil
	}
	flags := fmt.Sprintf("--remove-validator for %d of those validators, and lower --committees if the remaining %d are too few for them",
		outboundOnlyCount-reachableCount, 2*reachableCount)
	if reduced.ShardCount > 0 {
		flags = fmt.Sprintf("--committees %d", reduced.ShardCount)
	}
	return fmt.Errorf("%d of %d validators would have no peer address, so a committee could consist of them alone, and stall; pass %s",
		outboundOnlyCount, validatorCount, flags)
}

func countReachable(validators []ValidatorInfo) (count int) {
	for _, validator := range validators {
		if validator.PeerAddress != "" {
			count++
		}
	}
	return count
}

func checkSeatRisk(parameters Parameters, validatorCount, minProductionCount int) error {
	if parameters.Development {
		return nil
	}
	if validatorCount < minProductionCount {
		return fmt.Errorf("%w: %d validators, expected at least %d; add validators or mark the network as a development network",
			ErrUnsafeCommittees, validatorCount, minProductionCount)
	}
	if risk := parameters.ComputeEpochRisk(validatorCount); risk > MaxEpochRisk {
		return fmt.Errorf("%w: %d validators in %d committees with a root of %d have a forgery or fork risk of %.1e "+
			"per epoch, above the limit of %.0e; enlarge the committees or mark the network as a development network",
			ErrUnsafeCommittees, validatorCount, parameters.GetInitialShardCount(), parameters.GetRootSize(validatorCount), risk, MaxEpochRisk)
	}
	if risk := parameters.computeBeaconRisk(validatorCount); risk > MaxEpochRisk {
		return fmt.Errorf("%w: attackers capture a beacon of %d holders with probability %.1e, above the limit of %.0e",
			ErrUnsafeCommittees, parameters.BeaconSize, risk, MaxEpochRisk)
	}
	return nil
}

// checkValidators requires unique keys: a repeated voting key would give one signer two votes (S2).
func checkValidators(validators []ValidatorInfo) error {
	identities := make(map[Address]int, len(validators))
	votingKeys := make(map[crypto.BLSPublicKey]int, len(validators))
	for id, validator := range validators {
		if other, isRepeated := identities[validator.Identity]; isRepeated {
			return fmt.Errorf("validators %d and %d have the same identity", other, id)
		}
		if other, isRepeated := votingKeys[validator.VotingKey]; isRepeated {
			return fmt.Errorf("validators %d and %d have the same voting key", other, id)
		}
		if max(len(validator.PeerAddress), len(validator.APIURL)) > MaxEndpointSize {
			return fmt.Errorf("peer address or API URL of validator %d exceeds %d bytes", id, MaxEndpointSize)
		}
		if err := validator.checkOwner(); err != nil {
			return fmt.Errorf("validator %d: %w", id, err)
		}
		identities[validator.Identity], votingKeys[validator.VotingKey] = id, id
	}
	return checkRange("registry size", len(validators), 1, MaxValidators)
}

// CheckOutboundOnlyShare limits the validators without a peer address to half of all. A committee needs
// a member that accepts connections, and the assignment may not swap one in (S12).
func CheckOutboundOnlyShare(outboundOnlyCount, reachableCount int) error {
	if outboundOnlyCount > reachableCount {
		return fmt.Errorf("%d of %d validators would have no peer address, expected at most half", outboundOnlyCount, outboundOnlyCount+reachableCount)
	}
	return nil
}

// VerifyKeys checks each validator's proof of possession (S2), at the cost of one pairing check each.
func (g *Genesis) VerifyKeys() error {
	for id, validator := range g.ListRegistry() {
		if err := crypto.VerifyPossession(validator.VotingKey, validator.Possession); err != nil {
			return fmt.Errorf("voting key of validator %d: %w", id, err)
		}
	}
	return nil
}
