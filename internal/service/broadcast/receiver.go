package broadcast

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/erasure"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	// repairInterval is the time without a new fragment after which a recipient requests the missing ones.
	repairInterval = 150 * time.Millisecond
	// maxRepairRounds bounds the requests to relays for one message.
	maxRepairRounds = 2
	// maxRelayedBytes bounds a relay's upload for the current messages of one origin, which it cannot validate first.
	maxRelayedBytes = 16 << 20
)

// receiver is the side of a Channel that relays and decodes. It accepts one manifest for each slot.
type receiver[M host.Message] struct {
	*Config[M]
	handlePayload host.Handler
	receptions    []*reception[M]
	pauser        *pauser[M]
}

// reception is a message whose manifest is authenticated.
type reception[M host.Message] struct {
	Manifest[M]
	*Participants
	decoder          *erasure.Decoder
	relayed          erasure.IndexSet // The fragments that relays sent before any request.
	served           []protocol.ValidatorID
	relayedBytes     int
	nextDeliveryTime time.Duration // Keeps reminders from buying unbounded decoding.
	hasRelayed       bool
	isReminded       bool
	repairRound      int
	cancelTimer      func()
}

func (r *receiver[M]) findReception(slot Slot) *reception[M] {
	if index := slices.IndexFunc(r.receptions, func(e *reception[M]) bool { return e.Slot == slot }); index >= 0 {
		return r.receptions[index]
	}
	return nil
}

// openReception returns nil if this validator does not need the message of manifest.
func (r *receiver[M]) openReception(manifest *Manifest[M]) (*reception[M], error) {
	previous := r.findReception(manifest.Slot)
	if previous != nil && previous.Manifest == *manifest {
		return previous, nil
	}
	participants, err := r.FindParticipants(manifest.Slot)
	if previous != nil && (participants == nil || participants.Origin == previous.Origin) {
		return nil, nil // The origin may have equivocated, which is not the sender's fault.
	}
	mustPause := participants != nil && participants.IsLagging && r.pauser.isDue(participants.Origin)
	if participants == nil || !participants.IsCurrent && !mustPause {
		return nil, err
	}
	hasSigned := func(key protocol.Address) bool {
		return crypto.VerifySignature(key, r.Network.ManifestMessage(manifest.encodeStatement()), manifest.Signature)
	}
	if !hasSigned(participants.OriginKey) {
		if participants.IsOriginTentative || slices.ContainsFunc(participants.OtherOriginKeys, hasSigned) {
			return nil, nil
		}
		return nil, fmt.Errorf("manifest of slot %v is not signed by validator %d", manifest.Slot, participants.Origin)
	}
	if mustPause {
		r.pauser.sendPause(participants.Origin)
	}
	if !participants.IsCurrent {
		return nil, err
	}
	if previous != nil { // Its origin was tentative, and has been replaced.
		previous.cancelTimer()
	}
	r.receptions = slices.DeleteFunc(r.receptions, func(old *reception[M]) bool { return old == previous || !r.isCurrent(old.Slot) })
	if r.MaxOriginBytes > 0 && r.sumSizes(participants.Origin)+manifest.Commitment.Size > r.MaxOriginBytes {
		return nil, nil
	}
	e := &reception[M]{Manifest: *manifest, Participants: participants, decoder: erasure.NewDecoder(manifest.Commitment), cancelTimer: func() {}}
	r.receptions = append(r.receptions, e)
	r.pauser.measureDelay(e)
	r.scheduleRepair(e, 1)
	return e, nil
}

func (r *receiver[M]) sumSizes(origin protocol.ValidatorID) (byteCount int) {
	for _, e := range r.receptions {
		if e.Origin == origin {
			byteCount += e.Commitment.Size
		}
	}
	return byteCount
}

func (r *receiver[M]) handleFragment(from protocol.ValidatorID, fragment *Fragment[M]) error {
	e, err := r.openReception(&fragment.Manifest)
	if e == nil {
		return err
	}
	mustRelay := from == e.Origin && len(fragment.ForwardTo) > 0 && !e.hasRelayed
	if e.decoder.IsComplete() && !mustRelay {
		return nil
	}
	hasCompleted, err := e.decoder.AddFragment(&fragment.Part)
	if err != nil {
		return fmt.Errorf("fragment of slot %v: %w", e.Slot, err)
	}
	if mustRelay {
		r.relayFragment(e, fragment)
	}
	if e.repairRound == 0 && from != e.Origin {
		e.relayed |= 1 << fragment.Part.Path.Index
	}
	if hasCompleted {
		e.cancelTimer()
		if !e.isReminded || e.relayed != 0 { // The delay of a retransmission says nothing about the link.
			r.pauser.recordCompletion(e)
		}
		if isSampled(&e.Commitment, r.Signer.ID()) {
			r.Loop.Send(&Receipt[M]{Inventory{e.Slot, e.relayed}}, e.Origin)
		}
		r.deliverMessage(e)
	}
	return nil
}

// relayFragment uploads nothing unless this validator is a candidate, and otherwise one fragment for each recipient.
func (r *receiver[M]) relayFragment(e *reception[M], fragment *Fragment[M]) {
	e.hasRelayed = true
	self, groups := r.Signer.ID(), e.GetRelays()
	group := slices.IndexFunc(groups, func(relays []protocol.ValidatorID) bool { return slices.Contains(relays, self) })
	if group < 0 {
		return
	}
	slices.Sort(fragment.ForwardTo)
	recipients := slices.DeleteFunc(slices.Compact(fragment.ForwardTo), func(id protocol.ValidatorID) bool {
		return id == self || groups.GetIndex(id) != group || !e.HasRecipient(id)
	})
	// The candidates are the faster members, so they are likely to complete the quorum.
	recipients = moveToFront(recipients, func(id protocol.ValidatorID) bool { return slices.Contains(groups[group], id) })
	e.relayedBytes = len(fragment.Part.Data) * len(recipients)
	totalBytes := 0
	for _, other := range r.receptions {
		if other.Origin == e.Origin {
			totalBytes += other.relayedBytes
		}
	}
	if totalBytes <= maxRelayedBytes {
		r.Loop.Send(&Fragment[M]{Manifest: e.Manifest, Part: fragment.Part}, recipients...)
	}
}

// deliverMessage only logs an error, which is the origin's fault and never a relay's.
func (r *receiver[M]) deliverMessage(e *reception[M]) {
	if r.Loop.Elapsed() < e.nextDeliveryTime {
		return
	}
	e.nextDeliveryTime = r.Loop.Elapsed() + repairInterval
	payload, err := DecompressPayload(e.decoder.Decode())
	if err == nil {
		err = r.handlePayload(e.Origin, payload)
	}
	if err != nil {
		r.Loop.Logger().Warn("refused an invalid block", "leader", e.Origin, "error", err)
	}
}

func (r *receiver[M]) handleReminder(from protocol.ValidatorID, reminder *Reminder[M]) error {
	e, err := r.openReception(&reminder.Manifest)
	switch {
	case e == nil || from != e.Origin:
	case e.decoder.IsComplete():
		r.deliverMessage(e)
	default:
		e.isReminded = true
		if e.repairRound > maxRepairRounds || e.repairRound == 0 && e.decoder.GetHeld() == 0 {
			e.cancelTimer()
			r.requestFragments(e)
		}
	}
	return err
}

// GetRepairDelay returns how long to wait for further fragments. Oversized ones need further round trips.
func GetRepairDelay(commitment erasure.Commitment, fragmentSize int) time.Duration {
	return repairInterval * time.Duration(1+bits.Len(uint((commitment.Size-1)/commitment.RequiredCount/fragmentSize)))
}

// scheduleRepair waits for as long as fragments arrive: requests would add to the queue of a slow link.
func (r *receiver[M]) scheduleRepair(e *reception[M], heldCount int) {
	e.cancelTimer = r.Loop.After(GetRepairDelay(e.Commitment, r.FragmentSize), func() {
		if count := e.decoder.GetHeld().Count(); count > heldCount && count+minSpareCount < e.Commitment.RequiredCount {
			r.scheduleRepair(e, count)
		} else if r.isCurrent(e.Slot) {
			r.requestFragments(e)
		} else {
			e.repairRound++ // It no longer counts for isReceiving. Only a later reception deletes it.
		}
	})
}

// requestFragments asks one random relay for each missing fragment and one more, and finally the origin.
func (r *receiver[M]) requestFragments(e *reception[M]) {
	held := e.decoder.GetHeld()
	if e.repairRound++; e.repairRound > maxRepairRounds || e.isReminded && e.repairRound > 1 {
		if e.isReminded {
			r.Loop.Send(&Request[M]{Inventory{e.Slot, held}}, e.Origin)
		}
		return
	}
	relays := slices.DeleteFunc(slices.Clone(e.GetRelays().GetRelays(r.Signer.ID())), func(id protocol.ValidatorID) bool {
		return id == r.Signer.ID() || id == e.Origin
	})
	for _, index := range r.Loop.Random().Perm(len(relays))[:min(e.Commitment.RequiredCount-held.Count()+1, len(relays))] {
		r.Loop.Send(&Request[M]{Inventory{e.Slot, held}}, relays[index])
		held |= held + 1 // Sets the lowest clear bit, so that the next relay picks another fragment.
	}
	r.scheduleRepair(e, e.decoder.GetHeld().Count())
}

// handleRequest gives each recipient at most one fragment of a message.
func (r *receiver[M]) handleRequest(from protocol.ValidatorID, request *Request[M]) {
	e := r.findReception(request.Slot)
	if e == nil || slices.Contains(e.served, from) || !e.HasRecipient(from) || !slices.Contains(e.GetRelays().GetRelays(from), r.Signer.ID()) {
		return
	}
	if missing := e.decoder.GetHeld() &^ request.Held; missing != 0 {
		e.served = append(e.served, from)
		r.Loop.Send(&Fragment[M]{Manifest: e.Manifest, Part: *e.decoder.GetFragment(bits.TrailingZeros64(uint64(missing)))}, from)
	}
}

func (r *receiver[M]) isReceiving(stream uint16) bool {
	return slices.ContainsFunc(r.receptions, func(e *reception[M]) bool {
		return e.Slot.Stream == stream && e.repairRound == 0 && !e.decoder.IsComplete()
	})
}
