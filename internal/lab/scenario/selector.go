package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
)

// Role names the validators that have one duty when a fault occurs.
type Role string

// The roles of a Selector.
const (
	RoleAll          Role = "all"
	RoleShardLeaders Role = "shard-leaders"
	RoleRootLeader   Role = "root-leader"
	RoleRootMembers  Role = "root-members"
	RoleMovers       Role = "movers"
	RoleSources      Role = "sources"
)

// Selector chooses validators. Those that match all of Role, Committee and Indices are its candidates.
// Share or Count takes a random sample of them, which starts with the validators of Include.
type Selector struct {
	Role      Role       `toml:"role"`
	Committee *int       `toml:"committee"`
	Indices   []int      `toml:"indices"`
	Share     *float64   `toml:"share"`
	Count     *int       `toml:"count"`
	Include   []Selector `toml:"include"`
}

// topology holds the duties of the validators at one root height.
type topology struct {
	validatorCount  int
	committees      [][]int // by shard
	shardLeaders    []int   // by shard
	rootMembers     []int
	rootLeader      int
	movers, sources []int
}

// sourceDivisor selects the members that movers ask first: the strongest fifth of a committee.
const sourceDivisor = 5

// addRegistryRoles fills in the root members, the movers, and the members from which those download first.
func (t *topology) addRegistryRoles(validators []*salvorav1.ValidatorStatus) {
	capacities := make(map[int]uint64)
	for index, validator := range validators {
		capacities[index] = validator.GetCapacity()
		if validator.GetRootMember() {
			t.rootMembers = append(t.rootMembers, index)
		}
		if validator.GetLeaving() {
			t.movers = append(t.movers, index)
		}
	}
	for _, members := range t.committees {
		ranked := slices.SortedStableFunc(slices.Values(members), func(left, right int) int { return cmp.Compare(capacities[right], capacities[left]) })
		t.sources = append(t.sources, ranked[:(len(ranked)+sourceDivisor-1)/sourceDivisor]...)
	}
}

func (s *Selector) isSample() bool { return s.Share != nil || s.Count != nil }

func (s *Selector) validate(key string, shape *Cluster) error {
	errs := []error{
		checkChoice(key+".role", s.Role, "", RoleAll, RoleShardLeaders, RoleRootLeader, RoleRootMembers, RoleMovers, RoleSources),
		checkOptionalRange(key+".committee", s.Committee, 0, max(shape.CommitteeCount, shape.MaxCommitteeCount)-1),
		checkOptionalRange(key+".count", s.Count, 1, shape.ValidatorCount),
	}
	switch {
	case s.Role == "" && s.Committee == nil && len(s.Indices) == 0 && !s.isSample():
		errs = append(errs, fmt.Errorf("%s needs one of role, committee, indices, share and count", key))
	case s.Share != nil && s.Count != nil:
		errs = append(errs, fmt.Errorf("%s has both share and count, expected one of them", key))
	case s.Share != nil && (math.IsNaN(*s.Share) || *s.Share <= 0 || *s.Share > 1):
		errs = append(errs, fmt.Errorf("%s.share is %v, expected a value above 0 and at most 1", key, *s.Share))
	}
	for position, index := range s.Indices {
		errs = append(errs, checkRange(fmt.Sprintf("%s.indices[%d]", key, position), index, 0, shape.ValidatorCount+shape.JoinerCount-1))
	}
	for position := range s.Include {
		errs = append(errs, s.Include[position].validate(fmt.Sprintf("%s.include[%d]", key, position), shape))
	}
	return errors.Join(errs...)
}

// selectValidators returns sorted, distinct indices.
func (s *Selector) selectValidators(duties *topology, random *rand.Rand) []int {
	var selected []int
	for position := range s.Include {
		selected = mergeIndices(selected, s.Include[position].selectValidators(duties, random))
	}
	candidates := slices.DeleteFunc(random.Perm(duties.validatorCount), func(index int) bool { return !s.isCandidate(duties, index) })
	remaining := subtractIndices(candidates, selected)
	if s.isSample() {
		remaining = remaining[:min(max(s.getSampleSize(len(candidates))-len(selected), 0), len(remaining))]
	}
	return mergeIndices(selected, remaining)
}

func (s *Selector) getSampleSize(candidateCount int) int {
	if s.Count != nil {
		return *s.Count
	}
	return max(int(math.Round(*s.Share*float64(candidateCount))), 1)
}

func (s *Selector) isCandidate(duties *topology, index int) bool {
	if s.Committee != nil && !slices.Contains(duties.committees[*s.Committee], index) ||
		len(s.Indices) > 0 && !slices.Contains(s.Indices, index) {
		return false
	}
	switch s.Role {
	case RoleShardLeaders:
		return slices.Contains(duties.shardLeaders, index)
	case RoleRootLeader:
		return index == duties.rootLeader
	case RoleMovers:
		return slices.Contains(duties.movers, index)
	case RoleSources:
		return slices.Contains(duties.sources, index)
	case RoleRootMembers:
		return slices.Contains(duties.rootMembers, index)
	default:
		return true
	}
}

// subtractIndices returns a copy of indices without the elements of excluded.
func subtractIndices(indices, excluded []int) []int {
	return slices.DeleteFunc(slices.Clone(indices), func(index int) bool { return slices.Contains(excluded, index) })
}

// mergeIndices returns the sorted union of a and b.
func mergeIndices(a, b []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
