package rootnode

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	maxResponseHints = 16
	// announcementCount is the number of validators that a moved one queries in each tick, besides those of its sample.
	announcementCount = 16
)

// addressHint is a validator's statement that it listens at PeerAddress.
type addressHint struct {
	ID          protocol.ValidatorID
	Identity    protocol.Address
	PeerAddress string
	Timestamp   protocol.Timestamp
	Signature   [ed25519.SignatureSize]byte
}

// Code implements codec.Value.
func (h *addressHint) Code(c *codec.Codec) {
	codec.Uint(c, &h.ID)
	h.Identity.Code(c)
	c.Text(&h.PeerAddress, protocol.MaxEndpointSize)
	codec.Uint(c, &h.Timestamp)
	c.Fixed(h.Signature[:])
}

// hintQuery asks for a hintResponse. Own is nil unless the sender has moved, or returns a later hint than the recipient's.
type hintQuery struct{ Own *addressHint }

// Kind implements host.Message.
func (*hintQuery) Kind() host.Kind { return kindHintQuery }

// Code implements codec.Value.
func (q *hintQuery) Code(c *codec.Codec) { codec.Optional(c, &q.Own) }

// hintResponse holds a random sample of the sender's hints.
type hintResponse struct{ Hints []*addressHint }

// Kind implements host.Message.
func (*hintResponse) Kind() host.Kind { return kindHintResponse }

// Code implements codec.Value.
func (r *hintResponse) Code(c *codec.Codec) { codec.PointerList(c, &r.Hints, maxResponseHints) }

// storedHint lasts until the registry entry differs from the one at its arrival.
type storedHint struct {
	*addressHint
	registeredAddress string
}

// hintExchange spreads new peer addresses while the root is stalled. Publishing one needs a root block, for which the
// members must be able to dial their leaders. One validator at its registered address, or whose hint arrives through
// ImportAddressHint, is enough to connect all others.
type hintExchange struct {
	loop        host.Host
	signer      *voting.Signer
	store       *store
	peerAddress string
	onHint      func(id protocol.ValidatorID, peerAddress string)
	isStalled   func() bool

	own *addressHint // Signed at the first announcement.
	// encodedOwn is own for other goroutines.
	encodedOwn atomic.Pointer[[]byte]
	hints      map[protocol.ValidatorID]storedHint
	// sample is drawn from hints in each tick.
	sample []*addressHint
	// queried holds the peers that may send a response, and answered those that have sent a query in this tick.
	queried, answered map[protocol.ValidatorID]bool
	// announced holds the peers whose query in this tick has held a hint.
	announced map[protocol.ValidatorID]bool
	walkIndex int
}

func newHintExchange(config *Config, store *store, isStalled func() bool) *hintExchange {
	e := &hintExchange{
		loop: config.Loop, signer: config.Signer, store: store, peerAddress: config.PeerAddress, onHint: config.OnAddressHint, isStalled: isStalled,
		hints: map[protocol.ValidatorID]storedHint{}, queried: map[protocol.ValidatorID]bool{}, answered: map[protocol.ValidatorID]bool{},
		announced: map[protocol.ValidatorID]bool{}, walkIndex: int(config.Signer.ID()),
	}
	if e.onHint == nil {
		e.onHint = func(protocol.ValidatorID, string) {}
	}
	host.Handle(e.loop, e.handleQuery)
	host.Handle(e.loop, e.handleResponse)
	return e
}

// runTick announces no address if hasDuplicate, because the registered one may be that of the other process.
func (e *hintExchange) runTick(hasDuplicate bool) {
	registry, self := e.store.head.state.Validators, e.signer.ID()
	clear(e.answered)
	clear(e.announced)
	e.sample = nil
	for _, id := range slices.Sorted(maps.Keys(e.hints)) {
		if hint := e.hints[id]; hint.Identity == registry[id].Identity && hint.registeredAddress == registry[id].PeerAddress {
			e.sample = append(e.sample, hint.addressHint)
		} else {
			delete(e.hints, id)
			e.onHint(id, "")
		}
	}
	e.loop.Random().Shuffle(len(e.sample), func(i, j int) { e.sample[i], e.sample[j] = e.sample[j], e.sample[i] })
	e.sample = e.sample[:min(len(e.sample), maxResponseHints)]
	if e.peerAddress != "" && (int(self) >= len(registry) || registry[self].PeerAddress != e.peerAddress) && e.isStalled() && !hasDuplicate {
		e.announceAddress()
	}
}

func (e *hintExchange) signOwnHint(timestamp protocol.Timestamp) {
	e.own = &addressHint{e.signer.ID(), e.signer.GetIdentity(), e.peerAddress, timestamp, e.signer.SignAddressHint(e.peerAddress, timestamp)}
	e.encodedOwn.Store(new(codec.Encode(e.own)))
}

// GetAddressHint returns the signed peer address that this validator announces during a halt, or nil if it has not moved.
// It is safe for concurrent use.
func (n *Node) GetAddressHint() []byte {
	if encoding := n.hints.encodedOwn.Load(); encoding != nil {
		return *encoding
	}
	return nil
}

// ImportAddressHint takes another validator's GetAddressHint from outside the peer network.
func (n *Node) ImportAddressHint(encoding []byte) error {
	hint := new(addressHint)
	if err := codec.Decode(encoding, hint); err != nil {
		return err
	}
	return n.hints.importHint(hint)
}

// supersedeHint takes a hint with this validator's ID. An earlier process may have signed it with a clock that was ahead of this one's.
func (e *hintExchange) supersedeHint(hint *addressHint) error {
	if e.own == nil || hint.Identity != e.own.Identity || hint.PeerAddress == e.peerAddress || hint.Timestamp < e.own.Timestamp {
		return nil
	}
	err := e.verifyHint(hint)
	if err == nil {
		e.signOwnHint(hint.Timestamp + 1)
	}
	return err
}

func (e *hintExchange) verifyHint(hint *addressHint) error {
	if !crypto.VerifySignature(hint.Identity, e.store.head.state.Network.AddressHintMessage(hint.PeerAddress, hint.Timestamp), hint.Signature) {
		return fmt.Errorf("address hint of validator %d: %w", hint.ID, protocol.ErrInvalidSignature)
	}
	return nil
}

func (e *hintExchange) announceAddress() {
	if e.own == nil {
		e.signOwnHint(e.loop.Now())
	}
	var peers []protocol.ValidatorID
	for range announcementCount {
		e.walkIndex = (e.walkIndex + 1) % len(e.store.head.state.Validators)
		peers = append(peers, protocol.ValidatorID(e.walkIndex))
	}
	for _, hint := range e.sample {
		peers = append(peers, hint.ID)
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		e.sendQuery(peer, e.own)
	}
}

// requestHints takes a peer to which the follower sends a request anyway.
func (e *hintExchange) requestHints(peer protocol.ValidatorID) { e.sendQuery(peer, nil) }

func (e *hintExchange) sendQuery(peer protocol.ValidatorID, own *addressHint) {
	if e.isStalled() && peer != e.signer.ID() {
		e.queried[peer] = true
		e.loop.Send(&hintQuery{own}, peer)
	}
}

func (e *hintExchange) handleQuery(from protocol.ValidatorID, query *hintQuery) error {
	hints, isAnnouncement := e.sample, query.Own != nil && !e.announced[from]
	if stored, isStored := e.hints[from]; isStored && isAnnouncement && stored.PeerAddress != query.Own.PeerAddress { // For supersedeHint.
		hints = append([]*addressHint{stored.addressHint}, hints[:min(len(hints), maxResponseHints-1)]...)
	}
	if len(hints) > 0 && (!e.answered[from] || isAnnouncement) {
		e.loop.Send(&hintResponse{hints}, from)
	}
	e.answered[from], e.announced[from] = true, e.announced[from] || isAnnouncement
	if !isAnnouncement || !e.isStalled() {
		return nil
	}
	return e.importHint(query.Own)
}

func (e *hintExchange) handleResponse(from protocol.ValidatorID, response *hintResponse) error {
	if !e.queried[from] {
		return nil
	}
	delete(e.queried, from)
	// The later hint may be the wrong one. Its signer cannot query an outbound-only validator, but sees it at the sender.
	if index := slices.IndexFunc(response.Hints, e.hasLaterAddress); index >= 0 {
		e.loop.Send(&hintQuery{e.hints[response.Hints[index].ID].addressHint}, from)
	}
	for _, hint := range response.Hints {
		if err := e.importHint(hint); err != nil {
			return err
		}
	}
	return nil
}

func (e *hintExchange) hasLaterAddress(hint *addressHint) bool {
	stored, isStored := e.hints[hint.ID]
	return isStored && stored.Timestamp > hint.Timestamp && stored.PeerAddress != hint.PeerAddress
}

// importHint ignores an unknown identity, because the sender may have another epoch's registry.
func (e *hintExchange) importHint(hint *addressHint) error {
	state := e.store.head.state
	if hint.ID == e.signer.ID() {
		return e.supersedeHint(hint)
	}
	if int(hint.ID) >= len(state.Validators) {
		return nil
	}
	entry := &state.Validators[hint.ID]
	if stored, isStored := e.hints[hint.ID]; hint.Identity != entry.Identity || hint.PeerAddress == entry.PeerAddress || isStored && hint.Timestamp <= stored.Timestamp {
		return nil
	}
	if err := (&protocol.ValidatorInfo{PeerAddress: hint.PeerAddress}).CheckAddresses(); err != nil {
		return fmt.Errorf("address hint of validator %d: %w", hint.ID, err)
	}
	if err := e.verifyHint(hint); err != nil {
		return err
	}
	e.hints[hint.ID] = storedHint{hint, entry.PeerAddress}
	e.onHint(hint.ID, hint.PeerAddress)
	return nil
}
