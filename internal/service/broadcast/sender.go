package broadcast

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// maxDirectFragments bounds, in units of FragmentSize, the copies of a small message that an origin sends
// itself. By default they take 40 ms at 50 Mbit/s, less than the hop that they save.
const maxDirectFragments = 24

// sender is the origin's side of a Channel.
type sender[M host.Message] struct {
	*Config[M]
	ranking       ranking
	transmissions []*transmission[M]
	pausedUntil   map[protocol.ValidatorID]time.Duration
	// confirmedTime is the SendTime of the newest message that a quorum has processed.
	confirmedTime time.Duration
	// failedSlot is the latest slot whose message most recipients had to request from the origin, or nil.
	failedSlot *Slot
}

// transmission is a message that was sent as fragments.
type transmission[M host.Message] struct {
	Manifest[M]
	fragments []erasure.Fragment
	// reminded may each request fragments once. Answers to all requests could fill the origin's uplink.
	reminded    []protocol.ValidatorID
	hasReminded bool
	// toleratedRequestCount starts at half of the recipients, which a cheating fifth cannot use up.
	toleratedRequestCount int
}

func newSender[M host.Message](config *Config[M]) *sender[M] {
	return &sender[M]{
		Config:      config,
		ranking:     ranking{loop: config.Loop, records: make(map[protocol.ValidatorID]*relayRecord)},
		pausedUntil: make(map[protocol.ValidatorID]time.Duration),
	}
}

func (s *sender[M]) findTransmission(slot Slot) *transmission[M] {
	if index := slices.IndexFunc(s.transmissions, func(t *transmission[M]) bool { return t.Slot == slot }); index >= 0 {
		return s.transmissions[index]
	}
	return nil
}

func (s *sender[M]) sendMessage(message M, peers []protocol.ValidatorID) {
	slot := s.GetSlot(message)
	if t := s.findTransmission(slot); t != nil {
		s.sendReminder(t, peers)
		return
	}
	s.transmissions = slices.DeleteFunc(s.transmissions, func(t *transmission[M]) bool { return !s.isCurrent(t.Slot) })
	payload := codec.Encode(message)
	isSmall := len(payload) <= s.FragmentSize && len(payload)*len(peers) <= maxDirectFragments*s.FragmentSize
	if isSmall || !s.sendFragments(slot, compressPayload(payload), peers) {
		s.Loop.Send(message, peers...)
	}
}

// sendReminder includes the paused peers only in a repetition, because each of them requests the whole message.
func (s *sender[M]) sendReminder(t *transmission[M], peers []protocol.ValidatorID) {
	if !t.hasReminded {
		peers = s.selectAvailable(peers)
	}
	t.reminded, t.hasReminded = slices.Clone(peers), true
	s.Loop.Send(&Reminder[M]{t.Manifest}, peers...)
}

func (s *sender[M]) confirmDelivery(slot Slot) {
	if t := s.findTransmission(slot); t != nil {
		t.reminded, s.confirmedTime = nil, max(s.confirmedTime, t.SendTime)
	}
}

// selectAvailable ignores the pauses of recent signers, whose votes the quorum may need.
func (s *sender[M]) selectAvailable(ids []protocol.ValidatorID) []protocol.ValidatorID {
	now := s.Loop.Elapsed()
	return slices.DeleteFunc(slices.Clone(ids), func(id protocol.ValidatorID) bool {
		return id == s.Signer.ID() || now < s.pausedUntil[id] && !s.ranking.hasSigned(id)
	})
}

// sendFragments reports false if slot has no participants.
func (s *sender[M]) sendFragments(slot Slot, payload []byte, peers []protocol.ValidatorID) bool {
	participants, _ := s.FindParticipants(slot)
	if participants == nil {
		return false
	}
	var groups voting.RelayGroups
	relayCount := erasure.MaxFragments
	for _, candidates := range participants.GetRelays() {
		relays := s.ranking.orderRelays(s.selectAvailable(candidates))
		groups, relayCount = append(groups, relays), min(relayCount, len(relays))
	}
	if relayCount < minPeerCount { // Each peer gets the payload as one fragment, so that a retransmission is only a Reminder.
		t := s.addTransmission(slot, payload, erasure.Shape{RequiredCount: 1, FragmentCount: 2})
		s.Loop.Send(&Fragment[M]{Manifest: t.Manifest, Part: t.fragments[0]}, peers...)
		return true
	}
	recipients, shape := s.selectAvailable(peers), selectShape(len(payload), s.FragmentSize, relayCount)
	// A small committee needs all of its relays, so it cannot replace the silent ones. They can be 40% of the candidates (L2).
	// Nor can a group, and a quorum that lacks a quarter of the seats needs every group.
	if failed := s.failedSlot; len(groups) > 1 || failed != nil && failed.Stream == slot.Stream && failed.Term == slot.Term {
		shape.RequiredCount = min(shape.RequiredCount, relayCount/2)
	}
	t := s.addTransmission(slot, payload, shape)
	t.toleratedRequestCount = len(recipients) / 2

	sections := planSections(slot, groups, recipients, shape.FragmentCount)
	for index, part := range t.fragments { // The spare fragments of all sections leave last.
		for _, section := range sections {
			s.Loop.Send(&Fragment[M]{Manifest: t.Manifest, Part: part, ForwardTo: section.recipients}, section.relays[index])
		}
	}
	for _, section := range sections {
		s.ranking.awaitReceipts(&t.Commitment, section)
	}
	return true
}

func (s *sender[M]) addTransmission(slot Slot, payload []byte, shape erasure.Shape) *transmission[M] {
	t := &transmission[M]{Manifest: Manifest[M]{Slot: slot, SendTime: s.Loop.Elapsed()}}
	t.Commitment, t.fragments = erasure.Encode(payload, shape)
	t.Signature = s.Signer.SignManifest(t.encodeStatement())
	s.transmissions = append(s.transmissions, t)
	return t
}

// planSections divides each group's recipients among the first of its relays, so that none has two fragments.
func planSections(slot Slot, groups voting.RelayGroups, recipients []protocol.ValidatorID, fragmentCount int) (sections []*section) {
	sectionsPerGroup := max(countSections(len(recipients), fragmentCount)/len(groups), 1)
	for group, relays := range groups {
		members := slices.DeleteFunc(slices.Clone(recipients), func(id protocol.ValidatorID) bool { return groups.GetIndex(id) != group })
		count := min(sectionsPerGroup, len(relays)/fragmentCount, len(members))
		for index := range count {
			next := &section{slot: slot, recipients: members[len(members)*index/count : len(members)*(index+1)/count]}
			for rank := range fragmentCount { // Each section gets an equal share of the proven relays.
				next.relays = append(next.relays, relays[rank*count+index])
			}
			sections = append(sections, next)
		}
	}
	return sections
}

func (s *sender[M]) handleReceipt(from protocol.ValidatorID, receipt *Receipt[M]) error {
	if t := s.findTransmission(receipt.Slot); t != nil && isSampled(&t.Commitment, from) {
		s.ranking.addReceipt(from, receipt.Inventory)
	}
	return nil
}

func (s *sender[M]) handlePause(from protocol.ValidatorID, pause *Pause[M]) error {
	duration := lagPauseDuration
	if pause.LateSendTime != 0 {
		// A delay that the quorum shares arises at the origin or its relays. Omissions would then remove voters,
		// whose repairs would add to that delay.
		if pause.LateSendTime >= s.confirmedTime {
			return nil
		}
		duration = congestionPauseDuration
	}
	s.pausedUntil[from] = max(s.pausedUntil[from], s.Loop.Elapsed()+duration)
	return nil
}

// handleResume keeps the longer pause of a link that is too slow.
func (s *sender[M]) handleResume(from protocol.ValidatorID, _ *Resume[M]) error {
	if s.pausedUntil[from] <= s.Loop.Elapsed()+lagPauseDuration {
		delete(s.pausedUntil, from)
	}
	return nil
}

func (s *sender[M]) handleRequest(from protocol.ValidatorID, request *Request[M]) {
	t := s.findTransmission(request.Slot)
	if t == nil || !slices.Contains(t.reminded, from) {
		return
	}
	t.reminded = slices.DeleteFunc(t.reminded, func(id protocol.ValidatorID) bool { return id == from })
	if t.toleratedRequestCount--; t.toleratedRequestCount < 0 {
		s.failedSlot = new(t.Slot)
	}
	for index, held := 0, request.Held; held.Count() < t.Commitment.RequiredCount; index++ {
		if !held.Has(index) {
			held |= 1 << index
			s.Loop.Send(&Fragment[M]{Manifest: t.Manifest, Part: t.fragments[index]}, from)
		}
	}
}
