package restart

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/protocol"
)

const (
	// headCollectorCount makes it improbable that no collector is both honest and online.
	headCollectorCount = 17
	// DialTimeout is the time for a connection to open in either direction, and to deliver a proof. The transport repeats a
	// failed dial within 1 s.
	DialTimeout = 2 * time.Second
	// AnswerTimeout is the time for a connected validator to answer. No protocol can tell a paused holder from a silent cheater, so it
	// is also the delay that a faulty validator can cause (journal/decisions/answer-timeout.md).
	AnswerTimeout = 30 * time.Second
	// firstStartRounds replaces both timeouts at the genesis of a Config.IsNewNetwork.
	firstStartRounds = 2
)

// getVoteTime returns when a validator that started at startTime answers a query that arrives now.
//
// A reverted registry lacks the validators that joined later, so they get DialTimeout to dial this process. And a process
// that resumes from a pause may read the query before its queued blocks, so it always waits for a round.
func getVoteTime(startTime, now, round time.Duration, isFirstStart bool) time.Duration {
	if isFirstStart {
		return now + round
	}
	return max(now+round, startTime+DialTimeout)
}

// peerWait is the rule by which a requester waits for the collectors, and a collector for the validators.
type peerWait struct{ dialDeadline, answerDeadline time.Duration }

// newPeerWait takes the time since which peers have been dialed, and the time from which their answers are due.
func newPeerWait(dialTime, askTime, answerTimeout, round time.Duration, isFirstStart bool) peerWait {
	if isFirstStart {
		return peerWait{askTime + firstStartRounds*round, askTime + firstStartRounds*round}
	}
	return peerWait{dialTime + DialTimeout, askTime + answerTimeout}
}

// listAwaited takes the peers that have not answered, and returns those that the wait still needs. isKnown is false while
// others may yet connect.
func (w peerWait) listAwaited(now time.Duration, pending []protocol.ValidatorID, isConnected func(protocol.ValidatorID) bool) (awaited []protocol.ValidatorID, isKnown bool) {
	if now < w.answerDeadline {
		awaited = slices.DeleteFunc(slices.Clone(pending), func(id protocol.ValidatorID) bool { return now >= w.dialDeadline && !isConnected(id) })
	}
	return awaited, len(awaited) == 0 || now >= w.dialDeadline
}

func (w peerWait) isOver(now time.Duration, pending []protocol.ValidatorID, isConnected func(protocol.ValidatorID) bool) bool {
	awaited, _ := w.listAwaited(now, pending, isConnected)
	return len(awaited) == 0
}

// hasHeadQuorum reports whether enough validators have confirmed a head. missing are those that have not, in ascending order.
//
// An intact member needs over two thirds of the seats, which a faulty fifth cannot withhold. If a quorum has lost its
// votes, any single validator may hold the only copy of the last final block, so such a member needs all.
func hasHeadQuorum(missing, seated []protocol.ValidatorID, hasLostVotes bool) bool {
	confirmed := slices.DeleteFunc(slices.Clone(seated), func(id protocol.ValidatorID) bool {
		_, isMissing := slices.BinarySearch(missing, id)
		return isMissing
	})
	return len(confirmed) >= protocol.RootQuorum(len(seated)) && (!hasLostVotes || len(missing) == 0)
}

// listMissingVoters returns the validators that are not in voters. It includes those without a seat, because they hold blocks too.
func listMissingVoters(state *rootchain.State, voters map[protocol.ValidatorID]bool) (missing []protocol.ValidatorID) {
	for id := range protocol.ValidatorID(len(state.Validators)) {
		if !voters[id] && !rootchain.IsRevoked(state, id) {
			missing = append(missing, id)
		}
	}
	return missing
}

// buildRegistryCommittee gives each validator the seat of its ID.
func buildRegistryCommittee(state *rootchain.State) *protocol.Committee {
	committee := new(protocol.Committee)
	for id := range protocol.ValidatorID(len(state.Validators)) {
		committee.Members, committee.Keys = append(committee.Members, id), append(committee.Keys, state.Validators[id].VotingKey)
	}
	return committee
}

// hasKeysOf reports whether committee, which may be nil, equals buildRegistryCommittee(state).
func hasKeysOf(committee *protocol.Committee, state *rootchain.State) bool {
	if committee == nil || committee.Size() != len(state.Validators) {
		return false
	}
	for id := range state.Validators {
		if committee.Keys[id] != state.Validators[id].VotingKey {
			return false
		}
	}
	return true
}

// ListCollectors returns the first distinct root members with a peer address, in the order of the relays, whose draw
// excludes slow machines by the newest capacities. opening is the state that opened the epoch, so validators at different heights agree.
func ListCollectors(opening *rootchain.State) (collectors []protocol.ValidatorID) {
	for _, id := range slices.Concat(opening.Assignment.RootRelays, opening.Assignment.Root.Members) {
		if len(collectors) < headCollectorCount && opening.Validators[id].PeerAddress != "" && !slices.Contains(collectors, id) {
			collectors = append(collectors, id)
		}
	}
	return collectors
}

// getSpareCollector rotates with the wall clock, so that a poll ends although every regular collector is faulty or
// offline. Nobody waits for it, so a wrong clock delays nothing.
func getSpareCollector(opening *rootchain.State, now protocol.Timestamp) protocol.ValidatorID {
	spares := opening.Assignment.Root.Members
	if relays := opening.Assignment.RootRelays; len(relays) > 2*headCollectorCount {
		spares = relays[headCollectorCount:]
	}
	return spares[uint64(now)/uint64(2*AnswerTimeout.Milliseconds())%uint64(len(spares))]
}
