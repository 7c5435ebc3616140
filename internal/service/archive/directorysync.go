package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// pollPeerCount is the number of random validators whose holder sets are compared.
	pollPeerCount = 32
	// initialPollTimeout doubles after each poll that restores nothing, up to maxRetryDoublings times.
	initialPollTimeout = 500 * time.Millisecond
)

// directorySync restores the holder sets of the epochs that this validator has missed or lost. Nothing proves an
// old set, so it takes the version that most peers report. A false one costs this holder's copy or its disk space
// up to Config.MaxBytes, but is never served as history.
type directorySync struct {
	*environment
	request      *HolderRequest // Nil between two polls.
	silentPeers  []protocol.ValidatorID
	responses    []holderSets
	failureCount int
	cancelTimer  func() // Nil unless a poll or the delay after it is running.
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
	s.request, s.responses = &requests[s.Loop.Random().IntN(len(requests))], nil
	s.silentPeers = slices.DeleteFunc(drawPeers(s.root, s.Loop.Random(), pollPeerCount), func(id protocol.ValidatorID) bool { return id == s.Self })
	s.Loop.Send(s.request, s.silentPeers...)
	s.cancelTimer = s.Loop.After(initialPollTimeout<<min(s.failureCount, maxRetryDoublings), func() {
		if s.failureCount++; s.request != nil && s.failureCount >= 2*probeCount && s.isUndenied(*s.request) {
			s.Loop.Logger().Warn(logIncomplete, "first_epoch", s.request.FirstEpoch, "last_epoch", s.request.LastEpoch, "silent_validators", s.silentPeers)
		}
		s.finishPoll()
		s.cancelTimer = nil
		s.startPoll()
	})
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
	s.silentPeers, s.responses = slices.Delete(s.silentPeers, index, index+1), append(s.responses, response.Sets)
	switch {
	case len(s.silentPeers) > 0:
	case s.finishPoll():
		s.restartPolls()
	case s.isUndenied(response.Request):
		s.deniedRequests = append(s.deniedRequests, response.Request)
	}
	return nil
}

// finishPoll reports whether it has restored a set. Most peers must have answered, or the faulty ones could decide alone.
func (s *directorySync) finishPoll() bool {
	hasMajority := s.request != nil && len(s.responses) > len(s.silentPeers)
	reported := slices.Concat(s.responses...)
	s.request, s.responses = nil, nil
	if !hasMajority || !s.directory.restoreSets(selectMostReported(reported), s.retentionTime) {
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

// selectMostReported returns the most frequent version of each set, by shard and epoch.
func selectMostReported(reported holderSets) (selected holderSets) {
	compareVersions := func(a, b holderSet) int {
		return cmp.Or(compareSetKeys(a, b), cmp.Compare(a.headHeight, b.headHeight), cmp.Compare(a.headTime, b.headTime), slices.Compare(a.holders, b.holders))
	}
	slices.SortFunc(reported, compareVersions)
	var count, maxCount int
	for index, set := range reported {
		if count++; index == 0 || compareVersions(reported[index-1], set) != 0 {
			count = 1
		}
		if index == 0 || compareSetKeys(reported[index-1], set) != 0 {
			selected, maxCount = append(selected, set), 1
		} else if count > maxCount {
			selected[len(selected)-1], maxCount = set, count
		}
	}
	return selected
}
