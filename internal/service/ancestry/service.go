// Package ancestry owns the hashes of past root blocks, from which a validator proves that an old block is an ancestor
// of a new one (S25).
//
// The root state holds the newest pages of their tree. The service stores each page that closes, and fetches from peers
// those that closed while the validator was away. A page is verified by its parent whenever it is read, so the files
// need no checksum and no peer needs trust.
package ancestry

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// pageInterval is the mean time between two pages that one peer gets. A lookup fits in pageBurst.
	pageInterval = 50 * time.Millisecond
	pageBurst    = 4 * pageInterval
	fetchTimeout = 500 * time.Millisecond
)

type pageCall = requester.Call[protocol.ValidatorID]

// ErrUnavailable reports a page that this validator lacks. Another one may have it.
var ErrUnavailable = errors.New("unavailable")

// Config holds the dependencies of a Service.
type Config struct {
	Loop host.Host
	FS   storage.FS
	Self protocol.ValidatorID
	// Horizon is the number of newest blocks whose hashes are kept.
	Horizon protocol.RootHeight
}

// Service keeps and proves the hashes. All methods and callbacks run on Config.Loop.
type Service struct {
	config Config
	store  *store
	root   *rootchain.State // Nil until the first ObserveRoot.

	requester   *requester.Requester[protocol.ValidatorID]
	pageLimiter bounded.CostLimiter[protocol.ValidatorID]
	isFilling   bool // A call of store.fillSegments runs.
	isFillDue   bool
	missing     merkle.PageID
	call        *pageCall // For missing, or nil.
	choice      int       // Selects the page and the committee. Each failure draws another.
	lookup      *lookup   // Nil unless FindAncestor runs.
	proofCalls  map[protocol.ValidatorID]proofCall
}

// New returns a Service, and registers its message handlers on config.Loop. It reads no file.
func New(config Config) *Service {
	policy := requester.Policy{MinTimeout: fetchTimeout, MaxTimeout: 8 * fetchTimeout, RetryInterval: 2 * pageInterval}
	s := &Service{config: config, store: newStore(config.FS, config.Horizon), requester: requester.New[protocol.ValidatorID](config.Loop, policy)}
	s.pageLimiter.BurstCost, s.proofCalls = pageBurst, map[protocol.ValidatorID]proofCall{}
	host.Handle(config.Loop, s.handleProofRequest)
	host.Handle(config.Loop, s.handleProofResponse)
	host.Handle(config.Loop, s.handleRequest)
	host.Handle(config.Loop, s.handleResponse)
	return s
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(root *rootchain.State) {
	previous := s.root
	if s.root = root; previous == nil || previous.Ancestors.CountClosedPages(0) != root.Ancestors.CountClosedPages(0) {
		s.fillStore(0, nil)
	}
}

// GetNewest returns the newest final root block, or the zero value before the first ObserveRoot.
func (s *Service) GetNewest() protocol.RootReference {
	if s.root == nil {
		return protocol.RootReference{}
	}
	return protocol.RootReference{Height: s.root.Height, Timestamp: s.root.Timestamp, ID: protocol.NewRootID(s.root.BlockHash)}
}

// ProveAncestors proves the blocks at heights against the header at rootHeight. Each height must be below rootHeight,
// which must not exceed that of GetNewest.
func (s *Service) ProveAncestors(heights []protocol.RootHeight, rootHeight protocol.RootHeight, done func([]*protocol.AncestorProof, error)) {
	var proofs []*protocol.AncestorProof
	var err error
	reader := s.store.newReader(s.root.Ancestors)
	s.config.Loop.RunBackground(func() { proofs, err = reader.proveAncestors(heights, rootHeight) }, func() {
		if err != nil {
			s.fillStore(0, nil)
			err = fmt.Errorf("%w: validator %d cannot prove ancestors of root height %d: %w", ErrUnavailable, s.config.Self, rootHeight, err)
		}
		done(proofs, err)
	})
}

// fillStore stores the page fetched from sender, if it is not nil, and the pages of the root state. It then requests a missing page.
func (s *Service) fillStore(sender protocol.ValidatorID, fetched *PageResponse) {
	if s.isFillDue = s.isFilling; s.isFilling || s.root.Ancestors.CountClosedPages(0) == 0 {
		return
	}
	var missing []merkle.PageID
	var err error
	ancestors := s.root.Ancestors
	s.isFilling = true
	s.config.Loop.RunBackground(func() { missing, err = s.store.fillSegments(ancestors, fetched) }, func() {
		if s.isFilling = false; err != nil {
			s.config.Loop.Logger().Warn("cannot store the hashes of past root blocks", "error", err)
		}
		if fetched != nil && slices.Contains(missing, fetched.ID) {
			s.call.Refuse(sender) // A valid page fails too while its parent is missing.
		} else if fetched != nil && fetched.ID == s.missing && s.call.IsOpen() {
			s.call.Complete(sender, 0)
			s.call = nil
		}
		if len(missing) > 0 && s.call == nil {
			s.fetchPage(missing[s.choice%len(missing)])
		}
		if s.isFillDue {
			s.fillStore(0, nil)
		}
	})
}

// fetchPage makes one attempt, so that a page that no peer has does not block the others.
func (s *Service) fetchPage(id merkle.PageID) {
	committee := s.root.Assignment.Shards[(int(s.config.Self)+s.choice)%s.root.CountActiveShards()]
	s.missing, s.call = id, s.newCall(id, s.listPeers(committee), func() {
		s.call.Cancel()
		s.call, s.choice = nil, s.config.Loop.Random().IntN(1<<20)
		s.fillStore(0, nil)
	})
	s.config.Loop.After(2*pageInterval, func() { s.requester.Start(s.call) })
}

func (s *Service) newCall(id merkle.PageID, peers []protocol.ValidatorID, onRetry func()) *pageCall {
	return &pageCall{
		ListPeers: func() []protocol.ValidatorID { return peers }, OnRetry: onRetry,
		Send: func(peer protocol.ValidatorID) { s.config.Loop.Send(&PageRequest{ID: id}, peer) },
	}
}

// listPeers returns the other members of committee, from an index that differs between validators.
func (s *Service) listPeers(committee *protocol.Committee) []protocol.ValidatorID {
	first := int(s.config.Self) % len(committee.Members)
	return slices.DeleteFunc(slices.Concat(committee.Members[first:], committee.Members[:first]), func(id protocol.ValidatorID) bool { return id == s.config.Self })
}

func (s *Service) handleResponse(from protocol.ValidatorID, response *PageResponse) error {
	if s.importLookupPage(from, response); response.ID == s.missing && s.call.IsAwaiting(from) {
		s.fillStore(from, response)
	}
	return nil
}

// handleRequest does not answer for a page that this validator lacks.
func (s *Service) handleRequest(from protocol.ValidatorID, request *PageRequest) error {
	id, now := request.ID, s.config.Loop.Elapsed()
	if s.root == nil || s.pageLimiter.IsExceeded(from, now) || id.Tier >= s.root.Ancestors.CountTiers() || id.Index >= s.root.Ancestors.CountClosedPages(id.Tier) {
		return nil
	}
	var page []protocol.Hash
	var err error
	reader := s.store.newReader(s.root.Ancestors)
	s.pageLimiter.AddCost(from, pageInterval, now)
	s.config.Loop.RunBackground(func() { page, err = reader.readPage(id) }, func() {
		if err == nil {
			s.config.Loop.Send(&PageResponse{ID: id, Hashes: [merkle.PageSize]protocol.Hash(page)}, from)
		}
	})
	return nil
}
