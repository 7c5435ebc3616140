package restart

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// The model runs getVoteTime, peerWait and hasHeadQuorum on every assignment of roles. All processes start at time 0, messages take
// no time, and a holder is an honest validator with a final block that the reverted ones lack.

type modelRole int

const (
	roleReverted modelRole = iota // Or intact, if no holder exists.
	roleWiped                     // Knows that it has lost its votes.
	roleAbsent
	roleCheater
	rolePromptHolder
	roleSlowHolder // Connected, and answers at slowAnswerTime.
	roleAbsentHolder
	roleCount
)

const (
	testRound        = 250 * time.Millisecond
	promptAnswerTime = 100 * time.Millisecond
	joinerDialTime   = DialTimeout - time.Millisecond
	slowAnswerTime   = AnswerTimeout - time.Millisecond
	never            = time.Hour
)

// modelTimes are the times at which an input or a timeout changes.
var modelTimes = []time.Duration{0, promptAnswerTime, joinerDialTime, DialTimeout, slowAnswerTime, AnswerTimeout, never / 2}

// modelRules holds the mutations. The zero value is the protocol.
type modelRules struct {
	needsNoSeats, trustsVoteCount, acceptsOldVotes, wipedNeedsOnlySeats bool
	skipsDialWait, ignoresConnections, takesFirstResult                 bool
	hasNoAnswerTimeout, needsEveryValidator                             bool
}

// modelRun has the collectors first, then the other root members, and then the followers.
type modelRun struct {
	roles                    []modelRole
	collectorCount, rootSize int
	// hasJoiner adds a holder that no registry lists, and that dials an honest validator at joinerDialTime.
	hasJoiner bool
	// areCheatersSilent keeps them connected and silent. Otherwise they vote, and as collectors send at once the best result that they can.
	areCheatersSilent bool
	rules             modelRules
}

func (r *modelRun) countRoles(firstIDs int, roles ...modelRole) (count int) {
	for _, role := range r.roles[:firstIDs] {
		if slices.Contains(roles, role) {
			count++
		}
	}
	return count
}

func (r *modelRun) listIDs(firstIDs int, isListed func(id int) bool) (ids []protocol.ValidatorID) {
	for id := range firstIDs {
		if isListed(id) {
			ids = append(ids, protocol.ValidatorID(id))
		}
	}
	return ids
}

func (r *modelRun) canVote(id int) bool {
	return r.roles[id] == roleReverted || r.roles[id] == roleWiped || r.roles[id] == roleCheater && !r.areCheatersSilent
}

func (r *modelRun) isWaitOver(now time.Duration, pending []protocol.ValidatorID) bool {
	wait := newPeerWait(0, 0, AnswerTimeout, testRound, false)
	if r.rules.hasNoAnswerTimeout {
		wait.answerDeadline = never
	}
	return wait.isOver(now, pending, func(id protocol.ValidatorID) bool {
		return !r.rules.ignoresConnections && r.roles[id] != roleAbsent && r.roles[id] != roleAbsentHolder
	})
}

// getProofTime returns when a proof of a later block reaches the requesters. It needs an honest collector.
func (r *modelRun) getProofTime() time.Duration {
	polledCount := r.collectorCount // A holder that is a collector gets the requests itself.
	proofTime := never
	if r.countRoles(r.collectorCount, roleReverted, roleWiped) > 0 {
		if polledCount = len(r.roles); r.hasJoiner {
			proofTime = joinerDialTime
		}
	}
	if r.countRoles(polledCount, roleSlowHolder) > 0 {
		proofTime = min(proofTime, slowAnswerTime)
	}
	if r.countRoles(polledCount, rolePromptHolder) > 0 {
		proofTime = promptAnswerTime
	}
	return proofTime
}

// getConfirmationTime returns when an honest member without the later block confirms its head.
func (r *modelRun) getConfirmationTime(hasLostVotes bool) time.Duration {
	seated := r.listIDs(len(r.roles), func(int) bool { return true })
	for _, now := range modelTimes {
		if now >= r.getProofTime() {
			break
		}
		hasHonestVotes := r.rules.skipsDialWait || now >= getVoteTime(0, 0, testRound, false)
		unvoted := r.listIDs(len(r.roles), func(id int) bool { return !r.canVote(id) || r.roles[id] != roleCheater && !hasHonestVotes })
		pending := r.listIDs(r.collectorCount, func(id int) bool {
			return !r.canVote(id) || r.roles[id] != roleCheater && !r.isWaitOver(now, unvoted)
		})
		if len(pending) == r.collectorCount {
			continue // No result has arrived.
		}
		missing := unvoted
		hasCheatingResult := !r.areCheatersSilent && r.countRoles(r.collectorCount, roleCheater) > 0
		if hasCheatingResult && (r.rules.trustsVoteCount || r.rules.acceptsOldVotes) {
			missing = nil
		}
		if len(missing) == 0 && !r.rules.trustsVoteCount || r.rules.takesFirstResult {
			pending = nil
		}
		needsAll := hasLostVotes && !r.rules.wipedNeedsOnlySeats || r.rules.needsEveryValidator
		hasQuorum := r.rules.needsNoSeats && !needsAll || hasHeadQuorum(missing, seated, needsAll)
		if hasQuorum && r.isWaitOver(now, pending) {
			return now
		}
	}
	return never
}

// getResumeTime returns when a root quorum without a holder can vote on the old head.
func (r *modelRun) getResumeTime() time.Duration {
	var times []time.Duration
	for id, role := range r.roles[:r.rootSize] {
		if role == roleCheater && r.canVote(id) {
			times = append(times, 0)
		} else if r.canVote(id) {
			times = append(times, r.getConfirmationTime(role == roleWiped))
		}
	}
	slices.Sort(times)
	return append(times, slices.Repeat([]time.Duration{never}, r.rootSize)...)[protocol.RootQuorum(r.rootSize)-1]
}

// findViolation returns the name of the property that the run breaks, or "".
func (r *modelRun) findViolation() string {
	validatorCount, resumeTime, rootQuorum := len(r.roles), r.getResumeTime(), protocol.RootQuorum(r.rootSize)
	holderCount := r.countRoles(validatorCount, rolePromptHolder, roleSlowHolder, roleAbsentHolder)
	hasHonestCollector := r.countRoles(r.collectorCount, roleReverted, roleWiped) > 0
	hasResumed := resumeTime != never
	switch {
	case hasResumed && hasHonestCollector && (r.hasJoiner || r.countRoles(validatorCount, rolePromptHolder, roleSlowHolder) > 0):
		return "fork beside a reachable holder"
	case hasResumed && 3*holderCount >= validatorCount:
		return "fork although a third of the seats hold the block"
	case hasResumed && holderCount > 0 && r.countRoles(r.rootSize, roleReverted, roleCheater) < rootQuorum:
		return "fork by a member that knows of its loss"
	}
	mustResume := holderCount == 0 && !r.hasJoiner && hasHonestCollector && r.countRoles(r.rootSize, roleReverted) >= rootQuorum &&
		3*r.countRoles(validatorCount, roleReverted, roleWiped) > 2*validatorCount
	isDelayed := r.areCheatersSilent && r.countRoles(validatorCount, roleCheater) > 0
	if mustResume && (resumeTime > AnswerTimeout || !isDelayed && resumeTime > DialTimeout) {
		return "late restart"
	}
	return ""
}

// enumerateRuns visits each run with at most a fifth of cheaters, up to the order within the three groups of IDs.
func enumerateRuns(rules modelRules, visit func(*modelRun)) {
	for _, shape := range []struct{ validatorCount, rootSize, collectorCount int }{{7, 7, 3}, {7, 4, 2}, {10, 4, 2}} {
		run := &modelRun{roles: make([]modelRole, shape.validatorCount), rootSize: shape.rootSize, collectorCount: shape.collectorCount, rules: rules}
		var assignRoles func(id int)
		assignRoles = func(id int) {
			switch {
			case 5*run.countRoles(id, roleCheater) > shape.validatorCount:
			case id == shape.validatorCount:
				for flags := range 4 {
					run.hasJoiner, run.areCheatersSilent = flags&1 != 0, flags&2 != 0
					visit(run)
				}
			default:
				first := roleReverted
				if id != 0 && id != shape.collectorCount && id != shape.rootSize {
					first = run.roles[id-1]
				}
				for role := first; role < roleCount; role++ {
					run.roles[id] = role
					assignRoles(id + 1)
				}
			}
		}
		assignRoles(0)
	}
}

func TestS6HeadPollModelForksOnlyWithoutAReachableHolder(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	var runCount, forkCount int
	enumerateRuns(modelRules{}, func(run *modelRun) {
		if violation := run.findViolation(); violation != "" {
			t.Fatalf("%s: %+v", violation, *run)
		}
		if runCount++; run.countRoles(len(run.roles), roleAbsentHolder) > 0 && run.getResumeTime() != never {
			forkCount++
		}
	})
	t.Logf("%d runs, of which %d fork beside absent holders", runCount, forkCount)
	require.Positive(t, forkCount, "the runs that equal a power loss must resume")
}

func TestS6HeadPollModelNeedsEveryRule(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		rules    modelRules
		expected string
	}{
		"no quorum of seats":          {modelRules{needsNoSeats: true}, "fork although a third of the seats hold the block"},
		"unsigned votes":              {modelRules{trustsVoteCount: true}, "fork although a third of the seats hold the block"},
		"no nonce":                    {modelRules{acceptsOldVotes: true}, "fork beside a reachable holder"},
		"two thirds after a loss":     {modelRules{wipedNeedsOnlySeats: true}, "fork by a member that knows of its loss"},
		"no wait for dials":           {modelRules{skipsDialWait: true}, "fork beside a reachable holder"},
		"no wait for connected peers": {modelRules{ignoresConnections: true}, "fork beside a reachable holder"},
		"first result suffices":       {modelRules{takesFirstResult: true}, "fork beside a reachable holder"},
		"no answer timeout":           {modelRules{hasNoAnswerTimeout: true}, "late restart"},
		"every validator must answer": {modelRules{needsEveryValidator: true}, "late restart"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			isFound := false
			enumerateRuns(test.rules, func(run *modelRun) { isFound = isFound || run.findViolation() == test.expected })
			require.True(t, isFound)
		})
	}
}
