package validator

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// kindHeartbeat is the last kind with the root's priority.
	kindHeartbeat = host.KindBaseShard - 1
	// heartbeatsPerEpoch is the number of attempts in a short epoch while a heartbeat may be due.
	heartbeatsPerEpoch = 4
	// maxSponsorCount is the number of peers that receive each heartbeat. Each attempt replaces one.
	maxSponsorCount = 3
	// sponsorIntervalBlocks keeps heartbeats from displacing a sponsor's own pending operations.
	sponsorIntervalBlocks = 4
)

type heartbeatMessage struct{ protocol.Heartbeat }

// Kind implements host.Message.
func (*heartbeatMessage) Kind() host.Kind { return kindHeartbeat }

// heartbeatService keeps a validator seated and trusted that is too slow to vote (S15). Such a validator knows
// neither the current epoch nor the root leaders, so peers submit its heartbeats. It sends on a loop that does nothing
// else, because every other loop of such a validator has a backlog, and it submits those of others on the root loop.
type heartbeatService struct {
	loop         host.Host
	self         protocol.ValidatorID
	signer       *voting.Signer
	release      protocol.Release
	rootLoop     host.Host
	submitAction func(rootchain.Action) error

	root              atomic.Pointer[rootchain.State] // Nil until the root node has started.
	rootProgressTime  atomic.Int64                    // The Elapsed at which the root loop last ran a call of this service.
	sponsors          []protocol.ValidatorID          // Used on loop.
	nextSponsorHeight protocol.RootHeight             // Used on the root loop.
}

func startHeartbeatService(config *Config, signer *voting.Signer, submitAction func(rootchain.Action) error) *heartbeatService {
	s := &heartbeatService{loop: cmp.Or(config.HeartbeatLoop, config.RootLoop), self: config.ID, signer: signer, submitAction: submitAction}
	s.release, s.rootLoop = config.Release, config.RootLoop
	host.Handle(config.RootLoop, s.handleHeartbeat)
	interval := config.Genesis.Parameters.ShortEpochDuration / heartbeatsPerEpoch
	host.Repeat(s.loop, interval, s.sendHeartbeat)
	host.Repeat(config.RootLoop, interval, s.recordRootProgress)
	return s
}

func (s *heartbeatService) recordRootProgress() { s.rootProgressTime.Store(int64(s.loop.Elapsed())) }

func (s *heartbeatService) observeRoot(root *rootchain.State) {
	s.root.Store(root)
	s.recordRootProgress()
}

// isRootLoopHung tells a blocked root loop, as on a disk that never answers, from a slow one. Such a validator
// must be released like a stopped one.
func (s *heartbeatService) isRootLoopHung(parameters *protocol.Parameters) bool {
	return s.loop.Elapsed()-time.Duration(s.rootProgressTime.Load()) > time.Duration(parameters.WindowEpochs)*parameters.ShortEpochDuration/2
}

// listSponsors returns the validators that submit the heartbeats of sender. It divides the registry into fixed groups
// of a committee's size, so that attackers cannot use up every sponsor's sponsorIntervalBlocks. Every validator serves
// a group that has too few sponsors of its own.
func listSponsors(root *rootchain.State, sender protocol.ValidatorID) []protocol.ValidatorID {
	var all, group []protocol.ValidatorID
	for id := range protocol.ValidatorID(len(root.Validators)) {
		if entry := &root.Validators[id]; id != sender && entry.Membership.Status == rootchain.Seated && entry.PeerAddress != "" {
			if all = append(all, id); (int(id)-int(sender))%root.CountActiveShards() == 0 {
				group = append(group, id)
			}
		}
	}
	if len(group) < maxSponsorCount {
		return all
	}
	return group
}

// sendHeartbeat assumes that a heartbeat is due if the root state is too old to tell.
func (s *heartbeatService) sendHeartbeat() {
	root, now := s.root.Load(), s.loop.Now()
	if root == nil || int(s.self) >= len(root.Validators) || s.isRootLoopHung(&root.Parameters) {
		return
	}
	signal := s.release.GetSignal(root.GetRuleSet())
	isStale := now.Sub(root.Timestamp) > root.Parameters.ShortEpochDuration/heartbeatsPerEpoch
	if (isStale || rootchain.IsHeartbeatDue(root, s.self, signal)) && !rootchain.IsHeartbeatReserved(root, s.self, now) {
		s.replaceOldestSponsor(root)
		// root.Timestamp keeps the heartbeat valid while the local clock is behind.
		heartbeat := s.signer.SignHeartbeat(max(now, root.Timestamp, root.GetLastHeartbeat(s.self).Time+1), signal)
		s.loop.Send(&heartbeatMessage{heartbeat}, s.sponsors...)
		if len(s.sponsors) == 0 { // It is the only validator with a peer address. A refusal means that none is due.
			s.rootLoop.Post(func() { _ = s.submitAction(&rootchain.HeartbeatAction{Heartbeat: heartbeat}) })
		}
	} else {
		s.sponsors = nil
	}
	s.loop.KeepConnected("sponsors", s.sponsors)
}

// replaceOldestSponsor keeps the others, because a slow machine may need several attempts to connect.
func (s *heartbeatService) replaceOldestSponsor(root *rootchain.State) {
	if candidates := listSponsors(root, s.self); len(candidates) > 0 {
		s.sponsors = append(s.sponsors[max(len(s.sponsors)+1-maxSponsorCount, 0):], candidates[s.loop.Random().IntN(len(candidates))])
	}
}

func (s *heartbeatService) handleHeartbeat(from protocol.ValidatorID, message *heartbeatMessage) error {
	root := s.root.Load()
	if root == nil || root.Height < s.nextSponsorHeight || message.Validator != from || !rootchain.IsHeartbeatDue(root, from, message.Signal) ||
		!slices.Contains(listSponsors(root, from), s.self) || message.Identity != root.Validators[from].Identity {
		return nil
	}
	if err := message.Verify(root.Network, root.Validators[from].Identity); err != nil {
		return err
	}
	// The root node refuses a heartbeat that has expired or is older than the recorded one.
	if s.submitAction(&rootchain.HeartbeatAction{Heartbeat: message.Heartbeat}) == nil {
		s.nextSponsorHeight = root.Height + sponsorIntervalBlocks
	}
	return nil
}
