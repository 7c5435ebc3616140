package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/platform/codec"
)

// A token's text lists a version, then its position. One that names a root block has rootTokenFormat. Any other has
// tokenFormat, without a SlotVersion of 0.
const (
	tokenFormat     = "t1.%d.%d.%d.%d.%d"
	rootTokenFormat = "t2.%d.%d.%d.%d.%s"
)

// ErrInvalidToken is wrapped by every error of ParseToken.
var ErrInvalidToken = errors.New("invalid read token")

// Token identifies a committed write that a later read of Destination must reflect (S11).
type Token struct {
	RootHeight  RootHeight // A root height at which the write is final.
	Source      ShardID
	Destination ShardID
	Position    Position    // The stream position after the write, or its Height if Source is Destination.
	SlotVersion SlotVersion // Of the slot table by which Destination owns the account.
	// RootTime and RootID are those of the block at RootHeight, or zero in a token that names only a height.
	RootTime Timestamp
	RootID   RootID
}

// GetRootBlock returns the block whose chain has the write, or the zero value.
func (t Token) GetRootBlock() RootReference {
	if t.RootID == (RootID{}) {
		return RootReference{}
	}
	return RootReference{Height: t.RootHeight, Timestamp: t.RootTime, ID: t.RootID}
}

// WithRootBlock returns a copy of t that is final at root.
func (t Token) WithRootBlock(root RootReference) Token {
	t.RootHeight, t.RootTime, t.RootID = root.Height, root.Timestamp, root.ID
	return t
}

// ListRootBlocks returns the distinct blocks that tokens name.
func ListRootBlocks(tokens []Token) (references []RootReference) {
	for _, token := range tokens {
		if reference := token.GetRootBlock(); !reference.IsZero() && !slices.Contains(references, reference) {
			references = append(references, reference)
		}
	}
	return references
}

// GetTokens returns the tokens of outcome, whose transfer executed in or before proof.Header: the
// payer's shard first, then each destination. The transfer is settled once each token is reflected by
// a final header of its Destination.
func GetTokens(proof *HeaderProof, outcome *Outcome) []Token {
	header := &proof.Header
	token := Token{Source: header.Shard, Destination: header.Shard, Position: Position(header.Height), SlotVersion: header.Slots.Version}
	token = token.WithRootBlock(proof.Root.Header.GetReference())
	tokens := append(make([]Token, 0, 2), token)
	for index, position := range header.Sent {
		token.Destination, token.Position = ShardID(index), position
		if token.Destination != header.Shard && outcome.DestinationMask&GetDestinationBit(token.Destination) != 0 {
			tokens = append(tokens, token)
		}
	}
	return tokens
}

// Reflects reports whether the state after h includes the write of token. A token for another
// destination requires nothing of this shard.
func (h *ShardHeader) Reflects(token Token) bool {
	switch {
	case token.Destination != h.Shard:
		return true
	case token.Source == h.Shard:
		return Position(h.Height) >= token.Position
	}
	return int(token.Source) < len(h.Cursors) && h.Cursors[token.Source] >= token.Position
}

// ParseToken is the inverse of Token.String. It ignores surrounding whitespace.
func ParseToken(text string) (Token, error) {
	var token Token
	text = strings.TrimSpace(text)
	var rootText string
	_, err := fmt.Sscanf(text, rootTokenFormat, &token.Source, &token.Destination, &token.Position, &token.SlotVersion, &rootText)
	if err == nil {
		var root RootReference
		root, err = ParseRootReference(rootText)
		token = token.WithRootBlock(root)
	} else {
		_, err = fmt.Sscanf(text+".0", tokenFormat, &token.RootHeight, &token.Source, &token.Destination, &token.Position, &token.SlotVersion)
	}
	if err != nil || token.String() != text {
		return Token{}, fmt.Errorf("%w %.120q: expected t2.SOURCE.DESTINATION.POSITION.SLOT_VERSION.ROOT_BLOCK", ErrInvalidToken, text)
	}
	return token, nil
}

// String returns the text form.
func (t Token) String() string {
	if root := t.GetRootBlock(); !root.IsZero() {
		return fmt.Sprintf(rootTokenFormat, t.Source, t.Destination, t.Position, t.SlotVersion, root)
	}
	return strings.TrimSuffix(fmt.Sprintf(tokenFormat, t.RootHeight, t.Source, t.Destination, t.Position, t.SlotVersion), ".0")
}

// MarshalText implements encoding.TextMarshaler.
func (t Token) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Token) UnmarshalText(text []byte) error { return unmarshalText(t, text, ParseToken) }

// Code implements codec.Value for a message between validators. It omits RootTime and RootID, which the entry node checks.
func (t *Token) Code(c *codec.Codec) {
	codec.Uint(c, &t.RootHeight)
	codec.Uint(c, &t.Source)
	codec.Uint(c, &t.Destination)
	codec.Uint(c, &t.Position)
	codec.Uint(c, &t.SlotVersion)
}
