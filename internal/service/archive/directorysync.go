package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// A poll draws maxPollPeerCount random validators, and asks pollPeerCount more of them in each round.
	pollPeerCount    = 32
	maxPollPeerCount = 256
	// maxUnpolledWeight is the most that the peers of later rounds count against a version's margin. If 40% of the
	// peers are faulty, they gain a greater margin with a probability of at most (0.4/0.6)^17 = 0.001.
	maxUnpolledWeight = 16
	// initialPollTimeout doubles after each round that restores nothing, up to maxRetryDoublings times.
	initialPollTimeout = 500 * time.Millisecond
)

// directorySync restores the holder sets of the epochs that this validator has missed or lost. Nothing proves an
// old set, so it takes the version that most peers report, once the others cannot outvote it. A false one costs
// this holder's copy or its disk space up to Config.MaxBytes, but is never served as history.
type directorySync struct {
	*environment
	request       *HolderRequest // Nil between two polls.
	silentPeers   []protocol.ValidatorID
	unpolledPeers []protocol.ValidatorID
	tally         versionTally
	failureCount  int
	cancelTimer   func() // Nil unless a poll or the delay after it is running.
	// deniedRequests holds those that every polled peer has answered without a usable set, since the last restored one.
	deniedRequests []HolderRequest
}

// isFinished reports whether no set is missing, apart from those that the peers lack too.
func (s *directorySync) isFinished() bool {
	return s.cancelTimer == nil || !s.isProgressing() && !slices.ContainsFunc(s.directory.listMissingEpochs(s.retentionTime), s.isUndenied)
}

func (s *directorySync) isUndenied(request HolderRequest) bool {
	return !slices.Contains(s.deniedRequests, request)
}

// isProgressing reports whether sets are missing, and the polls have not failed repeatedly.
func (s *directorySync) isProgressing() bool {
	return s.cancelTimer != nil && s.failureCount < probeCount
}

func (s *directorySync) startPoll() {
	if s.cancelTimer != nil {
		return
	}
	requests := s.directory.listMissingEpochs(s.retentionTime)
	if len(requests) == 0 {
		s.failureCount = 0
		return
	}
	s.request, s.tally = &requests[s.Loop.Random().IntN(len(requests))], versionTally{}
	s.silentPeers = s.listRelayedHolders()
	s.unpolledPeers = slices.DeleteFunc(drawPeers(s.root, s.Loop.Random(), maxPollPeerCount), func(id protocol.ValidatorID) bool { return id == s.Self })
	s.startRound()
}

// listRelayedHolders returns the current holders that accept no connections, and stay connected to this validator.
// Without them, the faulty fifth of a small network could be half of the peers.
func (s *directorySync) listRelayedHolders() (ids []protocol.ValidatorID) {
	for _, sets := range s.directory.sets {
		for _, id := range sets[len(sets)-1].holders {
			if isSeated(s.root, id) && !isReachable(s.root, id) && !slices.Contains(ids, id) && slices.Contains(selectRelays(s.root, id), s.Self) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// startRound asks the silent peers again, and up to pollPeerCount new ones.
func (s *directorySync) startRound() {
	count := min(len(s.unpolledPeers), pollPeerCount)
	s.silentPeers, s.unpolledPeers = append(s.silentPeers, s.unpolledPeers[:count]...), s.unpolledPeers[count:]
	s.Loop.Send(s.request, s.silentPeers...)
	s.cancelTimer = s.Loop.After(initialPollTimeout<<min(s.failureCount, maxRetryDoublings), func() {
		if s.failureCount++; s.request != nil {
			if s.failureCount >= 2*probeCount && s.isUndenied(*s.request) {
				s.Loop.Logger().Warn(logIncomplete, "first_epoch", s.request.FirstEpoch, "last_epoch", s.request.LastEpoch, "silent_validators", s.silentPeers)
			}
			decided, needsRound := s.selectDecidedSets()
			if needsRound {
				s.startRound()
				return
			}
			s.finishPoll(decided)
		}
		s.cancelTimer = nil
		s.startPoll()
	})
}

// selectDecidedSets also reports whether another round could decide more of the reported sets.
func (s *directorySync) selectDecidedSets() (decided holderSets, needsRound bool) {
	decided = s.tally.selectVersions(len(s.silentPeers) + min(len(s.unpolledPeers), maxUnpolledWeight))
	return decided, len(decided) < len(s.tally) && len(s.unpolledPeers) > 0
}

// restartPolls ends the delay that earlier failures have caused.
func (s *directorySync) restartPolls() {
	if s.cancelTimer != nil {
		s.cancelTimer()
	}
	s.request, s.cancelTimer, s.failureCount, s.deniedRequests = nil, nil, 0, nil
	s.startPoll()
}

func (s *directorySync) handleResponse(from protocol.ValidatorID, response *HolderResponse) error {
	index := slices.Index(s.silentPeers, from)
	if s.request == nil || *s.request != response.Request || index < 0 {
		return nil
	}
	for position, set := range response.Sets {
		if int(set.shard) >= s.Parameters.ShardCount || set.epoch < s.request.FirstEpoch || set.epoch > s.request.LastEpoch ||
			position > 0 && compareSetKeys(response.Sets[position-1], set) >= 0 {
			return fmt.Errorf("holder set of shard %d and epoch %d is out of order or was not requested", set.shard, set.epoch)
		}
	}
	s.tally.addSets(response.Sets)
	if s.silentPeers = slices.Delete(s.silentPeers, index, index+1); len(s.silentPeers) > 0 {
		return nil
	}
	switch decided, needsRound := s.selectDecidedSets(); {
	case needsRound:
		s.cancelTimer()
		s.startRound()
	case s.finishPoll(decided):
		s.restartPolls()
	case s.isUndenied(response.Request):
		s.deniedRequests = append(s.deniedRequests, response.Request)
	}
	return nil
}

// finishPoll reports whether it has restored one of decided.
func (s *directorySync) finishPoll(decided holderSets) bool {
	s.request, s.tally = nil, nil
	if !s.directory.restoreSets(decided, s.retentionTime) {
		return false
	}
	s.failureCount, s.deniedRequests = 0, nil
	for shard := range protocol.ShardID(s.Parameters.ShardCount) {
		s.updateInventory(shard)
	}
	return true
}

func compareSetKeys(a, b holderSet) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.epoch, b.epoch))
}

type setKey struct {
	shard protocol.ShardID
	epoch protocol.Epoch
}

type reportedVersion struct {
	holderSet
	peerCount int
}

// versionTally holds the distinct versions of each set that the peers of one poll have reported.
type versionTally map[setKey][]reportedVersion

func compareVersions(a, b holderSet) int {
	return cmp.Or(cmp.Compare(a.headHeight, b.headHeight), cmp.Compare(a.headTime, b.headTime), slices.Compare(a.holders, b.holders))
}

func (t versionTally) addSets(sets holderSets) {
	for _, set := range sets {
		key := setKey{set.shard, set.epoch}
		if index := slices.IndexFunc(t[key], func(version reportedVersion) bool { return compareVersions(version.holderSet, set) == 0 }); index >= 0 {
			t[key][index].peerCount++
		} else {
			t[key] = append(t[key], reportedVersion{set, 1})
		}
	}
}

// selectVersions returns, by shard and epoch, the most frequent version of each set, unless unknownCount more
// reports could make another one as frequent.
func (t versionTally) selectVersions(unknownCount int) (selected holderSets) {
	for _, versions := range t {
		slices.SortFunc(versions, func(a, b reportedVersion) int {
			return cmp.Or(cmp.Compare(b.peerCount, a.peerCount), compareVersions(a.holderSet, b.holderSet))
		})
		margin := versions[0].peerCount
		if len(versions) > 1 {
			margin -= versions[1].peerCount
		}
		if unknownCount == 0 || margin > unknownCount {
			selected = append(selected, versions[0].holderSet)
		}
	}
	slices.SortFunc(selected, compareSetKeys)
	return selected
}
