package receipt

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/salvora/salvora/protocol"
)

// Session remembers one client's writes and reads, so that its later reads reflect them (S11). It keeps
// one root height for all shards and one token for each pair of shards, and is safe for concurrent use.
type Session struct {
	mutex       sync.Mutex
	tokens      [][]protocol.Token    // By destination, then source; nil until a destination has a token.
	readHeights []protocol.RootHeight // Of the newest accepted read, by shard.
	rootHeight  protocol.RootHeight   // The highest that is known to be final.
	slotVersion protocol.SlotVersion  // The highest of any token.
	owners      *ownerCache
}

// NewSession returns a Session without tokens.
func NewSession(shardCount int) *Session {
	return &Session{
		tokens: make([][]protocol.Token, shardCount), readHeights: make([]protocol.RootHeight, shardCount), owners: newOwnerCache(shardCount),
	}
}

// NewGenesisSession is NewSession for a network in which some shards may start inactive.
func NewGenesisSession(parameters *protocol.Parameters) *Session {
	session := NewSession(parameters.ShardCount)
	session.owners = newOwnerCache(parameters.GetInitialShardCount())
	return session
}

// GetOwner returns the shard of address by the newest proof about its slot, or else by the genesis.
func (s *Session) GetOwner(address protocol.Address) protocol.ShardID {
	owner, _ := s.owners.getOwner(address.Slot())
	return owner
}

// RecordOwner takes a final header that has proved the balance or a transfer of address.
func (s *Session) RecordOwner(address protocol.Address, header *protocol.ShardHeader) {
	s.owners.recordOwner(address.Slot(), header.Shard, header.Slots.Version)
}

// IsOwnerCurrent reports whether the tokens of GetOwner cover the session's writes to address. If they may
// not, because slots have moved, one Read of address establishes it.
func (s *Session) IsOwnerCurrent(address protocol.Address) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, version := s.owners.getOwner(address.Slot())
	return version >= s.slotVersion
}

// RaiseRootHeight takes the height of a verified root block.
func (s *Session) RaiseRootHeight(height protocol.RootHeight) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rootHeight = max(s.rootHeight, height)
}

// GetRootHeight returns the lowest root height of the answer to a read that starts now.
func (s *Session) GetRootHeight() protocol.RootHeight {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.rootHeight
}

// ListUnlocatedPayees returns one payee for each slot of payments whose owner at version is not proven.
func (s *Session) ListUnlocatedPayees(payments []protocol.Payment, version protocol.SlotVersion) []protocol.Address {
	bySlot := make(map[protocol.Slot]protocol.Address)
	for _, payment := range payments {
		if _, provenVersion := s.owners.getOwner(payment.Payee.Slot()); provenVersion < version {
			bySlot[payment.Payee.Slot()] = payment.Payee
		}
	}
	return slices.Collect(maps.Values(bySlot))
}

// GetBlockTokens returns the tokens of payments, which the block of header has executed and which are final at
// root. A block does not name the shards that it credits, so the tokens cover all of them while a payee is
// unlocated. An owner by a later slot version is sufficient, because a move carries all earlier credits (S11).
func (s *Session) GetBlockTokens(header *protocol.ShardHeader, root *protocol.RootHeader, payments []protocol.Payment) []protocol.Token {
	outcome := protocol.Outcome{DestinationMask: s.GetDestinationMask(payments, header.Slots.Version)}
	return protocol.GetTokens(&protocol.HeaderProof{Header: *header, Root: protocol.RootProof{Header: *root}}, &outcome)
}

// GetDestinationMask returns a protocol.Outcome.DestinationMask for payments that have executed at version or before it.
func (s *Session) GetDestinationMask(payments []protocol.Payment, version protocol.SlotVersion) (mask uint64) {
	if len(s.ListUnlocatedPayees(payments, version)) > 0 {
		return math.MaxUint64
	}
	for _, payment := range payments {
		mask |= protocol.GetDestinationBit(s.GetOwner(payment.Payee))
	}
	return mask
}

// AddTokens records the tokens of a verified write.
func (s *Session) AddTokens(tokens []protocol.Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, token := range tokens {
		s.addToken(token)
	}
}

// GetTokens returns what a read of shard must reflect: the highest token of each source, among the
// session's and extra, which must pass ValidateTokens.
func (s *Session) GetTokens(shard protocol.ShardID, extra ...protocol.Token) []protocol.Token {
	bySource := make([]protocol.Token, len(s.readHeights))
	s.mutex.Lock()
	copy(bySource, s.tokens[shard])
	version := max(s.slotVersion, GetSlotVersion(extra))
	s.mutex.Unlock()
	for _, token := range extra {
		if token.Destination == shard {
			mergeToken(bySource, token)
		}
	}
	return SelectTokens(append(bySource, protocol.Token{RootHeight: GetRootHeight(extra), SlotVersion: version}), shard)
}

// GetHeightTokens returns the token of the highest block of each shard that the session has seen.
func (s *Session) GetHeightTokens() (tokens []protocol.Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shard, bySource := range s.tokens {
		if bySource != nil && bySource[shard].Position > 0 {
			tokens = append(tokens, bySource[shard])
		}
	}
	return tokens
}

// AcceptRead records a verified read, or returns ErrBehind if a newer read of its shard or slot was accepted.
func (s *Session) AcceptRead(address protocol.Address, balance Balance) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if newest := s.readHeights[balance.Shard]; balance.RootHeight < newest {
		return fmt.Errorf("%w: read of shard %d at root height %d follows one at root height %d", ErrBehind, balance.Shard, balance.RootHeight, newest)
	}
	if !s.owners.recordOwner(address.Slot(), balance.Shard, balance.SlotVersion) {
		return fmt.Errorf("%w: read of shard %d at slot version %d follows a newer proof about its slot", ErrBehind, balance.Shard, balance.SlotVersion)
	}
	s.readHeights[balance.Shard] = balance.RootHeight
	s.addToken(balance.GetToken())
	return nil
}

func (s *Session) addToken(token protocol.Token) {
	s.slotVersion, s.rootHeight = max(s.slotVersion, token.SlotVersion), max(s.rootHeight, token.RootHeight)
	if s.tokens[token.Destination] == nil {
		s.tokens[token.Destination] = make([]protocol.Token, len(s.tokens))
	}
	// The client links each root block to its chain when it verifies the proof, so the session needs only the height.
	mergeToken(s.tokens[token.Destination], token.WithRootBlock(protocol.RootReference{Height: token.RootHeight}))
}

func mergeToken(bySource []protocol.Token, token protocol.Token) {
	if known := bySource[token.Source]; cmp.Or(cmp.Compare(token.Position, known.Position), cmp.Compare(token.RootHeight, known.RootHeight)) > 0 {
		bySource[token.Source] = token
	}
}
