package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/lab/scorereport"
	"github.com/salvora/salvora/internal/platform/hardware"
)

// Scores compares the reputation of the validators after the load with their emulated hardware.
type Scores struct {
	// CapacityCorrelation is Spearman's, between capacity and class, over the validators with a class.
	CapacityCorrelation float64          `json:"capacity_correlation"`
	Validators          []ValidatorScore `json:"validators"` // by index
}

// ValidatorScore is the reputation of one validator.
type ValidatorScore struct {
	Class     string `json:"class,omitempty"`
	Trust     int    `json:"trust"`
	WorkShare int    `json:"work_share"`
	Capacity  uint64 `json:"capacity"`
}

// checkScores adds the scores to report if a limit refers to them, and checks those limits.
func (r *runner) checkScores(ctx context.Context, report *Report) {
	limits := &r.scenario.Limits
	if limits.MinCapacityCorrelation == 0 && limits.MinTrust == 0 && limits.MinWorkShare == 0 {
		return
	}
	var err error
	if report.Scores, err = r.fetchScores(ctx); err != nil {
		report.addViolation("read scores: %v", err)
		return
	}
	limits.checkScores(report, slices.DeleteFunc(r.monitor.listHonest(), r.cluster.IsUnderprovisioned))
}

// checkScores applies MinTrust and MinWorkShare to the validators at trustedIndices.
func (l *Limits) checkScores(report *Report, trustedIndices []int) {
	if actual := report.Scores.CapacityCorrelation; l.MinCapacityCorrelation != 0 && actual < l.MinCapacityCorrelation {
		report.addViolation("limits.min_capacity_correlation is %v, but it was %.3f", l.MinCapacityCorrelation, actual)
	}
	for _, index := range trustedIndices {
		if trust := report.Scores.Validators[index].Trust; trust < l.MinTrust {
			report.addViolation("limits.min_trust is %d, but validator %d has %d", l.MinTrust, index, trust)
		}
		if share := report.Scores.Validators[index].WorkShare; share < l.MinWorkShare {
			report.addViolation("limits.min_work_share is %d, but validator %d has %d", l.MinWorkShare, index, share)
		}
	}
}

// fetchScores accepts the registry of any honest validator that has the newest root state.
func (r *runner) fetchScores(ctx context.Context) (*Scores, error) {
	rootHeight := r.monitor.pollValidators(ctx).GetRootHeight()
	validators := fetchRegistry(ctx, r.monitor, rootHeight)
	if len(validators) < len(r.cluster.Validators) {
		return nil, fmt.Errorf("no honest validator returned a complete registry at root height %d or later", rootHeight)
	}
	scores := &Scores{}
	for index := range r.cluster.Validators {
		limits, err := r.cluster.GetLimits(index)
		if err != nil {
			return nil, err
		}
		status := validators[index]
		scores.Validators = append(scores.Validators, ValidatorScore{limits.Class, int(status.GetTrust()), int(status.GetWorkShare()), status.GetCapacity()})
	}
	scores.CapacityCorrelation = scores.computeCapacityCorrelation()
	return scores, nil
}

// listCapacities returns the capacities of one class in ascending order.
func (s *Scores) listCapacities(class hardware.Class) (capacities []float64) {
	for _, validator := range s.Validators {
		if validator.Class == class.Limits.Class {
			capacities = append(capacities, float64(validator.Capacity))
		}
	}
	slices.Sort(capacities)
	return capacities
}

func (s *Scores) computeCapacityCorrelation() float64 {
	var speeds, capacities []float64
	for _, class := range hardware.ListClasses() {
		for _, capacity := range s.listCapacities(class) {
			speeds, capacities = append(speeds, class.Limits.CPUCores), append(capacities, capacity)
		}
	}
	return scorereport.ComputeRankCorrelation(speeds, capacities)
}

// String returns the correlation, and one line for each class.
func (s *Scores) String() string {
	lines := []string{fmt.Sprintf("Capacity ranks hardware with a Spearman correlation of %.3f", s.CapacityCorrelation)}
	for _, class := range hardware.ListClasses() {
		if values := s.listCapacities(class); len(values) > 0 {
			lines = append(lines, fmt.Sprintf("  %s: %d validators, %.0f to %.0f kB/s, median %.0f",
				class.Limits.Class, len(values), values[0], values[len(values)-1], values[len(values)/2]))
		}
	}
	return strings.Join(lines, "\n")
}
