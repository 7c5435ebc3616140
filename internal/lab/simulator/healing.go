package simulator

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// recoveryTimeout bounds each step of the healing phase.
const recoveryTimeout = 60 * time.Second

// runHealingPhase removes every fault but the attackers, and requires the network to recover.
// It returns the time until new transfers between all shards had settled.
func runHealingPhase(s *simulation) (recoveryTime time.Duration) {
	if s.violation != nil {
		return 0
	}
	recordTimeout := func(err error) {
		if err != nil {
			s.recordViolation(fmt.Errorf("no recovery within %v: %w", recoveryTimeout, err))
		}
	}
	requireProgress := func(check func() error) {
		awaitRecovery(s, func() bool { return check() == nil }, func() {})
		recordTimeout(check())
	}
	s.logger.Info("healing")
	s.isHealing = true
	s.injector.undoFaults()
	startTime, startEpoch := s.world.Elapsed(), s.chain.GetLatest().Epoch

	canaries := s.workload.submitCanaries()
	areSettled := func() bool { return checkSettled(canaries) == nil }
	renewCanaries := func() { canaries = s.workload.submitCanaries() } // The first ones have expired.
	if awaitRecovery(s, areSettled, renewCanaries); !areSettled() && resumeWithoutAdversaries(s) {
		renewCanaries()
		awaitRecovery(s, areSettled, renewCanaries)
	}
	recordTimeout(checkSettled(canaries))
	recoveryTime = s.world.Elapsed() - startTime

	requireProgress(s.workload.checkFinished)
	if s.turnoverCount == 0 {
		requireProgress(func() error { return checkJoinRecorded(s) })
	}
	for _, m := range s.filterMachines((*machine).isHonest) {
		if int(m.id) < len(s.chain.GetLatest().Validators) {
			requireProgress(func() error { return checkReady(m, startEpoch+1) })
		}
	}
	rootHeight := s.chain.GetLatest().Height
	requireProgress(func() error {
		if !s.model.HasExecuted(rootHeight) {
			return fmt.Errorf("no validator has executed some block that is final at root height %d", rootHeight)
		}
		return nil
	})
	return recoveryTime
}

// awaitRecovery runs until condition holds, for at most recoveryTimeout. Pending keys and I/O errors still restart validators, and
// beside an adversary each restart may halt the root for restart.AnswerTimeout (K30), so it then calls onRetry and waits again.
func awaitRecovery(s *simulation, condition func() bool, onRetry func()) {
	restartCount := s.delayedRestartCount
	if s.runUntil(condition, recoveryTimeout); len(s.adversaries) > 0 && s.delayedRestartCount > restartCount && !condition() {
		onRetry()
		awaitRecovery(s, condition, onRetry)
	}
}

// resumeWithoutAdversaries runs "validator resume" on each honest validator that asks for it, and reports whether one
// did. The permit excludes only adversaries, so a wait for an honest validator remains a violation.
func resumeWithoutAdversaries(s *simulation) (hasResumed bool) {
	for _, m := range s.filterMachines((*machine).isHonest) {
		if len(s.adversaries) == 0 || !m.process.IsRunning() {
			continue
		}
		health, err := m.process.Query.GetHealth()
		if err == nil && strings.Contains(strings.Join(health.Problems, "; "), "because this one has lost its votes") {
			m.recordViolation(restart.PermitResume(m.disk, &restart.ResumePermit{Height: health.Root.Height, Excluded: s.adversaries}))
			hasResumed = true
		}
	}
	if hasResumed {
		s.injector.counts["operator-resume"]++
	}
	return hasResumed
}

// checkReady returns an error unless the machine has reached epoch and reports that payments work.
func checkReady(m *machine, epoch protocol.Epoch) error {
	if !m.process.IsRunning() {
		return errors.Join(fmt.Errorf("validator %d is not running", m.id), m.process.Err())
	}
	switch health, err := m.process.Query.GetHealth(); {
	case err != nil:
		return err
	case len(health.Problems) > 0:
		return fmt.Errorf("validator %d is not ready: %s", m.id, strings.Join(health.Problems, "; "))
	case health.Root.Epoch < epoch:
		return fmt.Errorf("validator %d is in epoch %d, expected at least %d", m.id, health.Root.Epoch, epoch)
	}
	return nil
}
