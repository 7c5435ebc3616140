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
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	// pageInterval is the shortest time between two pages that one peer gets.
	pageInterval = 50 * time.Millisecond
	// fetchTimeout is the wait for a page, after which another peer is asked.
	fetchTimeout = 2 * time.Second
)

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

	isFilling    bool // A call of store.fillSegments runs.
	isFillDue    bool
	missing      *merkle.PageID // The page that has been requested from source.
	source       protocol.ValidatorID
	failureCount int
	cancelFetch  func()
	servedPeers  map[protocol.ValidatorID]bool // Within pageInterval.
	lookup       *lookup                       // Nil unless FindAncestor runs.
}

// New returns a Service, and registers its message handlers on config.Loop. It reads no file.
func New(config Config) *Service {
	s := &Service{
		config: config, store: newStore(config.FS, config.Horizon), source: config.Self,
		cancelFetch: func() {}, servedPeers: make(map[protocol.ValidatorID]bool),
	}
	host.Handle(config.Loop, s.handleRequest)
	host.Handle(config.Loop, s.handleResponse)
	return s
}

// ObserveRoot takes each final root state, in order.
func (s *Service) ObserveRoot(root *rootchain.State) {
	previous := s.root
	if s.root = root; previous == nil || previous.Ancestors.CountClosedPages(0) != root.Ancestors.CountClosedPages(0) {
		s.fillStore(nil)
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
			s.fillStore(nil)
			err = fmt.Errorf("%w: validator %d cannot prove ancestors of root height %d: %w", ErrUnavailable, s.config.Self, rootHeight, err)
		}
		done(proofs, err)
	})
}

// fillStore stores fetched, if it is not nil, and the pages of the root state. It then requests a missing page.
func (s *Service) fillStore(fetched *PageResponse) {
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
		if len(missing) > 0 && s.missing == nil {
			// A page that no peer has must not block the others.
			s.fetchPage(missing[s.failureCount%len(missing)], fetched != nil && missing[s.failureCount%len(missing)] == fetched.ID)
		}
		if s.isFillDue {
			s.fillStore(nil)
		}
	})
}

// fetchPage keeps to one peer while it answers. isRepeated is set if that peer's answer for id was invalid.
func (s *Service) fetchPage(id merkle.PageID, isRepeated bool) {
	if isRepeated || s.source == s.config.Self {
		random, committees := s.config.Loop.Random(), s.root.Assignment.Shards[:s.root.CountActiveShards()]
		members := committees[random.IntN(len(committees))].Members
		s.source = members[random.IntN(len(members))]
	}
	s.missing = &id
	s.cancelFetch = s.config.Loop.After(2*pageInterval, func() {
		s.config.Loop.Send(&PageRequest{ID: id}, s.source)
		s.cancelFetch = s.config.Loop.After(fetchTimeout, func() {
			s.missing, s.source = nil, s.config.Self
			s.failureCount++
			s.fillStore(nil)
		})
	})
}

func (s *Service) handleResponse(from protocol.ValidatorID, response *PageResponse) error {
	s.importLookupPage(response)
	if s.missing != nil && response.ID == *s.missing && from == s.source {
		s.cancelFetch()
		s.missing = nil
		s.fillStore(response)
	}
	return nil
}

// handleRequest does not answer for a page that this validator lacks.
func (s *Service) handleRequest(from protocol.ValidatorID, request *PageRequest) error {
	id := request.ID
	if s.root == nil || s.servedPeers[from] || id.Tier >= s.root.Ancestors.CountTiers() || id.Index >= s.root.Ancestors.CountClosedPages(id.Tier) {
		return nil
	}
	var page []protocol.Hash
	var err error
	reader := s.store.newReader(s.root.Ancestors)
	s.servedPeers[from] = true
	s.config.Loop.RunBackground(func() { page, err = reader.readPage(id) }, func() {
		s.config.Loop.After(pageInterval, func() { delete(s.servedPeers, from) })
		if err == nil {
			s.config.Loop.Send(&PageResponse{ID: id, Hashes: [merkle.PageSize]protocol.Hash(page)}, from)
		}
	})
	return nil
}
