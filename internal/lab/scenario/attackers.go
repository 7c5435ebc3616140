package scenario

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// Attackers describes colluding validators that are honest before StartEpoch.
type Attackers struct {
	Count      int            `toml:"count"`
	Committee  *int           `toml:"committee"` // that holds all of them in StartEpoch; default: any
	Behaviors  []string       `toml:"behaviors"`
	StartEpoch protocol.Epoch `toml:"start_epoch"`
	FloodRate  int            `toml:"flood_rate"` // messages per second of each flooding behavior
}

func (a *Attackers) validate(shape *Cluster) error {
	if a == nil {
		return nil
	}
	errs := []error{
		checkRange("attackers.count", a.Count, 1, shape.ValidatorCount-1),
		checkOptionalRange("attackers.committee", a.Committee, 0, shape.CommitteeCount-1),
		checkRange("attackers.flood_rate", a.FloodRate, 0, maxRate),
		adversary.ValidateBehaviors(a.Behaviors),
	}
	if len(a.Behaviors) == 0 {
		errs = append(errs, errors.New("attackers.behaviors is empty"))
	}
	return errors.Join(errs...)
}

// selectValidators returns the sorted indices of the attackers. Later assignments depend on scores and
// cannot be predicted, so the members of Committee come from the cohorts that stay until StartEpoch.
// Each of those cohorts supplies an equal part.
func (a *Attackers) selectValidators(genesis *protocol.Genesis, random *rand.Rand) ([]int, error) {
	if a == nil {
		return nil, nil
	}
	candidates := random.Perm(len(genesis.Validators))
	if a.Committee != nil {
		state := schedule.NewGenesisState(genesis)
		candidates = slices.DeleteFunc(candidates, func(index int) bool {
			shard, _ := state.Assignment.FindShard(protocol.ValidatorID(index))
			return int(shard) != *a.Committee || getFirstMoveEpoch(state, index) <= a.StartEpoch
		})
		if a.Count > len(candidates) {
			return nil, fmt.Errorf("attackers.count is %d, but only %d validators are certain to be in committee %d in start_epoch %d",
				a.Count, len(candidates), *a.Committee, a.StartEpoch)
		}
		interleaveCohorts(state, candidates)
	}
	return slices.Sorted(slices.Values(candidates[:a.Count])), nil
}

// getFirstMoveEpoch returns the first epoch that assigns the validator at index again.
func getFirstMoveEpoch(state *rootchain.State, index int) protocol.Epoch {
	if cohort := state.Validators[index].Cohort; cohort > 0 {
		return protocol.Epoch(cohort)
	}
	return protocol.Epoch(state.Parameters.CohortCount)
}

// interleaveCohorts orders indices so that every prefix is spread evenly over the cohorts.
func interleaveCohorts(state *rootchain.State, indices []int) {
	ranks, cohortSizes := make([]int, len(state.Validators)), make([]int, state.Parameters.CohortCount)
	for _, index := range indices {
		cohort := state.Validators[index].Cohort
		ranks[index] = cohortSizes[cohort]
		cohortSizes[cohort]++
	}
	slices.SortStableFunc(indices, func(a, b int) int { return ranks[a] - ranks[b] })
}

// formatArguments returns the flags of `salvora-lab validator` for one of colluders.
func (a *Attackers) formatArguments(colluders []int) []string {
	ids := make([]string, len(colluders))
	for position, index := range colluders {
		ids[position] = strconv.Itoa(index)
	}
	return []string{
		"--behaviors", strings.Join(a.Behaviors, ","),
		"--start-epoch", strconv.FormatUint(uint64(a.StartEpoch), 10),
		"--colluders", strings.Join(ids, ","),
		"--flood-rate", strconv.Itoa(a.FloodRate),
	}
}
