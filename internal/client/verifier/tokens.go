package verifier

import (
	"context"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/protocol"
)

// CheckTokens checks the root blocks of tokens that the client's chain is not known to have. The tokens that it returns
// name only heights, which saves a node the same check.
func (v *Verifier) CheckTokens(ctx context.Context, tokens []protocol.Token) ([]protocol.Token, error) {
	if err := receipt.ValidateTokens(tokens, v.genesis.Parameters.ShardCount); err != nil {
		return nil, err
	}
	return RemoveRootBlocks(tokens), v.CheckRootBlock(ctx, v.ListUncheckedBlocks(tokens)...)
}

// RemoveRootBlocks returns tokens that name only the heights of their root blocks.
func RemoveRootBlocks(tokens []protocol.Token) []protocol.Token {
	tokens = slices.Clone(tokens)
	for index, token := range tokens {
		tokens[index] = token.WithRootBlock(protocol.RootReference{Height: token.RootHeight})
	}
	return tokens
}

// FormatTokens returns tokens as the API takes them.
func FormatTokens(tokens []protocol.Token) (texts []string) {
	for _, token := range tokens {
		texts = append(texts, token.String())
	}
	return texts
}

// ListUncheckedBlocks returns the root blocks of tokens that the client's chain is not known to have.
func (v *Verifier) ListUncheckedBlocks(tokens []protocol.Token) []protocol.RootReference {
	return v.chain.listUnknown(protocol.ListRootBlocks(tokens)...)
}
