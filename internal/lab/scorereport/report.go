// Package scorereport compares the scores in a root state with what the lab knows about each validator: its
// hardware, and whether it attacks.
package scorereport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/hardware"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// AttackerGroup is the name of the group of all attackers.
const AttackerGroup = "attacker"

// Group describes the attackers, or the honest validators of one hardware class. Its term counts cover the
// window of evidence.
type Group struct {
	Name           string           `json:"name"`
	ValidatorCount int              `json:"validators"`
	CandidateCount int              `json:"candidates"`
	LedTerms       uint32           `json:"led_terms"`
	FailedTerms    uint32           `json:"failed_terms"`
	MeanTrust      int              `json:"mean_trust"`
	MinTrust       reputation.Trust `json:"min_trust"`
	MinWorkShare   reputation.Trust `json:"min_work_share"`

	capacities []reputation.Capacity
}

// Report describes the scores of the seated validators.
type Report struct {
	// CapacityCorrelation is Spearman's, between capacity and class, over the honest validators with a class.
	CapacityCorrelation float64  `json:"capacity_correlation"`
	AttackerTermShare   float64  `json:"attacker_term_share"`
	Groups              []*Group `json:"groups"`
}

// New returns the report of state. getGroupName returns AttackerGroup, or the validator's class.
func New(state *rootchain.State, getGroupName func(protocol.ValidatorID) string) *Report {
	r := new(Report)
	for _, committee := range state.Assignment.Shards {
		for _, id := range committee.Members {
			r.getGroup(getGroupName(id)).addValidator(state.Validators[id].Score, state.Evidence.GetEvidence(id).Counts)
		}
		for _, id := range schedule.SelectCandidates(state, committee) {
			r.getGroup(getGroupName(id)).CandidateCount++
		}
	}
	slices.SortFunc(r.Groups, func(a, b *Group) int { return strings.Compare(a.Name, b.Name) })
	var speeds, capacities []float64
	var termCount float64
	for _, g := range r.Groups {
		g.MeanTrust /= g.ValidatorCount
		slices.Sort(g.capacities)
		termCount += float64(g.CountTerms())
		if g.Name == AttackerGroup {
			r.AttackerTermShare = float64(g.CountTerms())
		}
		if limits := new(hardware.Limits); limits.SetClass(g.Name) == nil {
			for _, capacity := range g.capacities {
				speeds, capacities = append(speeds, limits.CPUCores), append(capacities, float64(capacity))
			}
		}
	}
	r.CapacityCorrelation, r.AttackerTermShare = ComputeRankCorrelation(speeds, capacities), r.AttackerTermShare/max(termCount, 1)
	return r
}

func (r *Report) getGroup(name string) *Group {
	if index := slices.IndexFunc(r.Groups, func(g *Group) bool { return g.Name == name }); index >= 0 {
		return r.Groups[index]
	}
	r.Groups = append(r.Groups, &Group{Name: name, MinTrust: reputation.MaxTrust, MinWorkShare: reputation.MaxTrust})
	return r.Groups[len(r.Groups)-1]
}

// CountTerms returns the number of terms that the group has led, with any result.
func (g *Group) CountTerms() uint32 { return g.LedTerms + g.FailedTerms }

// addValidator sums trust in MeanTrust.
func (g *Group) addValidator(score reputation.Score, counts reputation.Counts) {
	g.ValidatorCount++
	g.LedTerms += counts.LedTerms
	g.FailedTerms += counts.FailedTerms
	g.MeanTrust += int(score.Trust)
	g.MinTrust, g.MinWorkShare = min(g.MinTrust, score.Trust), min(g.MinWorkShare, score.WorkShare)
	g.capacities = append(g.capacities, score.Capacity)
}

// String returns one line for the network, and one for each group.
func (r *Report) String() string {
	lines := []string{fmt.Sprintf("Capacity correlation %.3f; attackers led %.0f%% of the terms", r.CapacityCorrelation, 100*r.AttackerTermShare)}
	for _, g := range r.Groups {
		lines = append(lines, fmt.Sprintf("  %s: %d of %d are candidates; %d to %d kB/s, median %d; mean trust %d, lowest %d; lowest work share %d; terms: %d completed, %d failed",
			g.Name, g.CandidateCount, g.ValidatorCount, g.capacities[0], g.capacities[g.ValidatorCount-1], g.capacities[g.ValidatorCount/2],
			g.MeanTrust, g.MinTrust, g.MinWorkShare, g.LedTerms, g.FailedTerms))
	}
	return strings.Join(lines, "\n")
}
