package receipt

import (
	"errors"
	"fmt"

	"github.com/salvora/salvora/internal/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	balanceProofVersion = 1
	// MaxTokens bounds the `after` tokens of one request. One for each source shard is always enough.
	MaxTokens = protocol.MaxShards
)

// ErrBehind reports a state that does not reflect a required token (S11).
var ErrBehind = errors.New("behind")

// Balance is a verified read of one account.
type Balance struct {
	Amount     protocol.Amount
	Exists     bool
	Shard      protocol.ShardID
	Height     protocol.Height     // Of the shard block after which the account was read.
	RootHeight protocol.RootHeight // At which that block is final.
	Timestamp  protocol.Timestamp  // Of that root block.
}

// GetToken returns the token that keeps a later read from being older than b.
func (b Balance) GetToken() protocol.Token { return NewHeightToken(b.RootHeight, b.Shard, b.Height) }

// NewHeightToken returns the token that the states of shard reflect from height on.
func NewHeightToken(rootHeight protocol.RootHeight, shard protocol.ShardID, height protocol.Height) protocol.Token {
	return protocol.Token{RootHeight: rootHeight, Source: shard, Destination: shard, Position: protocol.Position(height)}
}

// BalanceProof proves one account's balance.
type BalanceProof struct {
	Final protocol.HeaderProof
	State protocol.StateProof
}

// Code implements codec.Value.
func (p *BalanceProof) Code(c *codec.Codec) {
	c.Version("balance proof", balanceProofVersion)
	p.Final.Code(c)
	p.State.Code(c)
}

// Verify returns the balance of address, if the state reflects after. The caller must have verified Final.
func (p *BalanceProof) Verify(address protocol.Address, after []protocol.Token) (Balance, error) {
	header, root := &p.Final.Header, &p.Final.Root.Header
	// The state proof also shows that header is of the account's shard, whose tokens are the ones that count.
	amount, exists, err := p.State.VerifyBalance(header, address)
	if err == nil {
		err = CheckReflected(header, after)
	}
	if err != nil {
		return Balance{}, err
	}
	return Balance{
		Amount: amount, Exists: exists, Shard: header.Shard, Height: header.Height,
		RootHeight: root.Height, Timestamp: root.Timestamp,
	}, nil
}

// CheckReflected returns ErrBehind unless the state after header reflects all tokens.
func CheckReflected(header *protocol.ShardHeader, tokens []protocol.Token) error {
	for _, token := range tokens {
		if !header.Reflects(token) {
			return fmt.Errorf("%w: shard %d at height %d does not reflect token %s", ErrBehind, header.Shard, header.Height, token)
		}
	}
	return nil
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
