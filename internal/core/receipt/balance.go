package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/trie"
	"github.com/salvora/salvora/protocol"
)

const (
	balanceProofVersion = 3
	// MaxTokens bounds the `after` tokens of one request. One for each source shard is always enough.
	MaxTokens = protocol.MaxShards
)

// ErrBehind reports a state that does not reflect a required token (S11).
var ErrBehind = errors.New("behind")

// Balance is a verified read of one account.
type Balance struct {
	// Amount excludes Held. The account's events sum to both together.
	Amount protocol.Amount
	Held   protocol.Amount // What the account's holds reserve, with their charge reserves and deposits.
	// Hold is the record of the hold with HoldHash, if the read has named one.
	Hold        protocol.HoldRecord
	HoldHash    protocol.Hash
	Exists      bool
	DebitCount  protocol.DebitIndex // The index of the account's latest debit.
	BlockTime   protocol.Timestamp  // Of the block at Height. Every later debit executes at this time or after it.
	Shard       protocol.ShardID
	Height      protocol.Height      // Of the shard block after which the account was read.
	RootHeight  protocol.RootHeight  // At which that block is its shard's head.
	Timestamp   protocol.Timestamp   // Of that root block: the time as of which the account had Amount.
	RootID      protocol.RootID      // Of that root block.
	SlotVersion protocol.SlotVersion // By which Shard owns the account.
	Confirmed   []protocol.Position  // The staged credits after that block that count, by source; may be empty.
	Coverage    protocol.Coverage    // Of the events that Amount, Held and DebitCount include.
}

// GetRootBlock returns the root block at which the account had Amount.
func (b Balance) GetRootBlock() protocol.RootReference {
	return protocol.RootReference{Height: b.RootHeight, Timestamp: b.Timestamp, ID: b.RootID}
}

// GetToken returns the token that keeps a later read from being older than b.
func (b Balance) GetToken() protocol.Token {
	token := NewHeightToken(0, b.Shard, b.Height).WithRootBlock(b.GetRootBlock())
	token.SlotVersion = b.SlotVersion
	return token
}

// NewHeightToken returns the token that the states of shard reflect from height on.
func NewHeightToken(rootHeight protocol.RootHeight, shard protocol.ShardID, height protocol.Height) protocol.Token {
	return protocol.Token{RootHeight: rootHeight, Source: shard, Destination: shard, Position: protocol.Position(height)}
}

// BalanceProof proves one account's balance at a root height: its record after the head of its owner, plus its
// confirmed staged credits (S22).
type BalanceProof struct {
	Final protocol.HeaderProof
	State protocol.StateProof
	Inbox protocol.InboxProof
	// HeldSum is set exactly if the account has protocol.Account.HasHolds. Hold is set if the read has named one.
	HeldSum, Hold *HoldProof
}

// HoldProof proves one record of protocol.TableHolds. The zero Hash selects the held sum.
type HoldProof struct {
	Hash   protocol.Hash
	Record trie.Proof
}

// Code implements codec.Value.
func (p *HoldProof) Code(c *codec.Codec) {
	p.Hash.Code(c)
	p.Record.CodePath(c)
}

// NewHoldProof proves the record of payer's hold in state.
func NewHoldProof(state *ledger.State, payer protocol.Address, hash protocol.Hash) *HoldProof {
	return &HoldProof{Hash: hash, Record: state.ProveHold(payer, hash)}
}

// NewBalanceProof proves the balance of address in state, whose header final proves as a head. Its only error is
// protocol.ErrSlotNotOwned.
func NewBalanceProof(final *protocol.HeaderProof, state *ledger.State, address protocol.Address) (*BalanceProof, error) {
	record, err := state.ProveBalance(address)
	if err != nil {
		return nil, err
	}
	proof := &BalanceProof{Final: *final, State: *record, Inbox: *state.ProveStaged(address)}
	if state.HasHolds(address) {
		proof.HeldSum = NewHoldProof(state, address, protocol.Hash{})
	}
	return proof, nil
}

// Code implements codec.Value.
func (p *BalanceProof) Code(c *codec.Codec) {
	c.Version("balance proof", balanceProofVersion)
	p.Final.Code(c)
	p.State.Code(c)
	p.Inbox.Code(c)
	codec.Optional(c, &p.HeldSum)
	codec.Optional(c, &p.Hold)
}

// verifyHolds sets the fields of balance that concern holds.
func (p *BalanceProof) verifyHolds(balance *Balance, address protocol.Address, hasHolds bool) (err error) {
	if hasHolds != (p.HeldSum != nil) || hasHolds && p.HeldSum.Hash != (protocol.Hash{}) {
		return fmt.Errorf("%w: expected a proof of the held sum exactly if the account has holds", protocol.ErrInvalidProof)
	}
	if hasHolds {
		sum, err := p.State.Summary.VerifyHold(&p.HeldSum.Record, address, protocol.Hash{})
		if err != nil {
			return err
		}
		balance.Amount, balance.Held = balance.Amount-sum.Remaining, sum.Remaining
	}
	if p.Hold != nil {
		balance.HoldHash = p.Hold.Hash
		balance.Hold, err = p.State.Summary.VerifyHold(&p.Hold.Record, address, p.Hold.Hash)
	}
	return err
}

// CheckHold returns an error unless the read is of the hold with hash, or of none if that is zero.
func (b Balance) CheckHold(hash protocol.Hash) error {
	if b.HoldHash != hash {
		return fmt.Errorf("%w: it is of hold %s, expected %s", protocol.ErrInvalidProof, b.HoldHash, hash)
	}
	return nil
}

// Verify returns the balance of address, if the state reflects after. The caller must have verified Final.
func (p *BalanceProof) Verify(address protocol.Address, after []protocol.Token) (Balance, error) {
	header, root := &p.Final.Header, &p.Final.Root.Header
	// The state proof also shows that header is of the account's shard, whose tokens are the ones that count.
	account, exists, slot, err := p.State.VerifyAccountAndSlot(header, address)
	confirmed, hasConfirmed, inboxErr := p.Inbox.SumConfirmed(&p.Final, &p.State.Summary, address)
	if err := cmp.Or(err, inboxErr, CheckReadable(&p.Final, address, after)); err != nil {
		return Balance{}, err
	}
	coverage := protocol.Coverage{RootHeight: root.Height, Owner: header.Shard, OwnedSince: slot.OwnedSince}
	for source := range protocol.ShardID(len(header.Cursors)) {
		coverage.Positions = append(coverage.Positions, p.Final.GetSettledPosition(source))
	}
	coverage.Positions[header.Shard] = protocol.Position(header.Height)
	balance := Balance{
		Coverage: coverage, DebitCount: account.DebitCount, BlockTime: header.Timestamp,
		Amount: account.Balance + confirmed, Exists: exists || hasConfirmed, Shard: header.Shard, Height: header.Height,
		RootHeight: root.Height, Timestamp: root.Timestamp, RootID: protocol.NewRootID(root.Hash()),
		SlotVersion: header.Slots.Version, Confirmed: p.Final.Status.Confirmed,
	}
	if err := p.verifyHolds(&balance, address, account.HasHolds); err != nil {
		return Balance{}, err
	}
	return balance, nil
}

// CheckReadable returns ErrBehind unless final can prove a balance of address at its root height that reflects tokens.
func CheckReadable(final *protocol.HeaderProof, address protocol.Address, tokens []protocol.Token) error {
	header, rootHeight := &final.Header, final.Root.Header.Height
	if !final.IsHead() || slices.Contains(final.Status.MovedSlots, address.Slot()) {
		return fmt.Errorf("%w: shard %d at height %d is not the head of the account's owner at root height %d", ErrBehind, header.Shard, header.Height, rootHeight)
	}
	for _, token := range tokens {
		if !final.Reflects(token) {
			return fmt.Errorf("%w: shard %d at root height %d does not reflect token %s", ErrBehind, header.Shard, rootHeight, token)
		}
	}
	return cmp.Or(CheckRootHeight(final, GetRootHeight(tokens)), checkSlotVersion(header, tokens))
}

// CheckRootHeight returns ErrBehind if the root block of final is below minHeight.
func CheckRootHeight(final *protocol.HeaderProof, minHeight protocol.RootHeight) error {
	if height := final.Root.Header.Height; height < minHeight {
		return fmt.Errorf("%w: root height is %d, expected at least %d", ErrBehind, height, minHeight)
	}
	return nil
}

// GetRootHeight returns the highest root height of tokens. It binds a read of any shard.
func GetRootHeight(tokens []protocol.Token) (height protocol.RootHeight) {
	for _, token := range tokens {
		height = max(height, token.RootHeight)
	}
	return height
}

// raiseRootHeight makes the tokens of shard require height. It modifies tokens.
func raiseRootHeight(tokens []protocol.Token, shard protocol.ShardID, height protocol.RootHeight) []protocol.Token {
	index := slices.IndexFunc(tokens, func(token protocol.Token) bool { return token.Source == shard })
	if index < 0 {
		return append(tokens, NewHeightToken(height, shard, 0))
	}
	tokens[index] = tokens[index].WithRootBlock(protocol.RootReference{Height: max(tokens[index].RootHeight, height)})
	return tokens
}

// CheckReflected returns ErrBehind unless the account records after header reflect all tokens.
func CheckReflected(header *protocol.ShardHeader, tokens []protocol.Token) error {
	for _, token := range tokens {
		if !header.Reflects(token) {
			return fmt.Errorf("%w: shard %d at height %d does not reflect token %s", ErrBehind, header.Shard, header.Height, token)
		}
	}
	return nil
}

// GetSlotVersion returns the highest slot version of tokens.
func GetSlotVersion(tokens []protocol.Token) (version protocol.SlotVersion) {
	for _, token := range tokens {
		version = max(version, token.SlotVersion)
	}
	return version
}

// RemoveImpliedSlotVersions returns the tokens for a balance read. The head of the account's owner at a token's root height or
// later reflects the write, because a move carries all earlier writes with it (S11). So only a token without a root height needs
// its slot version, which a stalled shard cannot reach.
func RemoveImpliedSlotVersions(tokens []protocol.Token) []protocol.Token {
	tokens = slices.Clone(tokens)
	for index := range tokens {
		if tokens[index].RootHeight > 0 {
			tokens[index].SlotVersion = 0
		}
	}
	return tokens
}

// checkSlotVersion refuses a state from before a slot move, because a token may name the account's next
// owner. A later state needs no check: a move carries all earlier writes with it (S11).
func checkSlotVersion(header *protocol.ShardHeader, tokens []protocol.Token) error {
	if version := GetSlotVersion(tokens); header.Slots.Version < version {
		return fmt.Errorf("%w: shard %d at height %d has slot version %d, expected %d", ErrBehind, header.Shard, header.Height, header.Slots.Version, version)
	}
	return nil
}

// SelectTokens returns tokens that require the same of shard as tokens, and name no other destination.
func SelectTokens(tokens []protocol.Token, shard protocol.ShardID) (selected []protocol.Token) {
	for _, token := range tokens {
		if token.Destination == shard && token.Position > 0 {
			selected = append(selected, token)
		}
	}
	if height := GetRootHeight(tokens); height > GetRootHeight(selected) {
		selected = raiseRootHeight(selected, shard, height)
	}
	return raiseSlotVersion(selected, shard, GetSlotVersion(tokens))
}

// raiseSlotVersion makes the tokens of shard require version. It modifies tokens.
func raiseSlotVersion(tokens []protocol.Token, shard protocol.ShardID, version protocol.SlotVersion) []protocol.Token {
	if version > GetSlotVersion(tokens) {
		if len(tokens) == 0 {
			tokens = append(tokens, NewHeightToken(0, shard, 0))
		}
		tokens[0].SlotVersion = version
	}
	return tokens
}

// ValidateTokens checks the count of a request's tokens, and that their shards exist.
func ValidateTokens(tokens []protocol.Token, shardCount int) error {
	if len(tokens) > MaxTokens {
		return fmt.Errorf("%w: %d tokens exceed the limit of %d", protocol.ErrInvalidToken, len(tokens), MaxTokens)
	}
	for _, token := range tokens {
		if int(max(token.Source, token.Destination)) >= shardCount {
			return fmt.Errorf("%w %q: the network has %d shards", protocol.ErrInvalidToken, token, shardCount)
		}
	}
	return nil
}
