package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	// A cursor's text starts with feedCursorPrefix and its network, or with unnamedCursorPrefix if it has none. One with
	// an AccountCursor or a root block has a prefix of its own, so that a truncated one does not parse.
	chainCursorPrefix   = "c4."
	accountCursorPrefix = "c3."
	feedCursorPrefix    = "c2."
	unnamedCursorPrefix = "c1."
	offsetIndexBits     = 16
	// offsetHeightBits leaves one bit spare, so that the successor of a parsed offset does not overflow.
	offsetHeightBits = 63 - offsetIndexBits
)

// ErrInvalidCursor is wrapped by every error of ParseFeedCursor.
var ErrInvalidCursor = errors.New("invalid cursor")

// TransferOffset orders the transfers of one shard: by height, and then by index in the block.
type TransferOffset uint64

// NewTransferOffset returns the offset of the transfer at index, which is at most MaxBlockPayments.
func NewTransferOffset(height Height, index int) TransferOffset {
	return TransferOffset(height)<<offsetIndexBits | TransferOffset(index)
}

// GetHeight returns the height of the transfer's block.
func (o TransferOffset) GetHeight() Height { return Height(o >> offsetIndexBits) }

// GetIndex returns the transfer's index in its block.
func (o TransferOffset) GetIndex() int { return int(o % (1 << offsetIndexBits)) }

// FeedCursor divides all final transfers into earlier and later ones. It holds, by shard, the lowest offset
// that is later. It depends only on the chains, so it is valid at every gateway, and a client can check
// that no event repeats. A cursor from a verifying client also has an AccountCursor.
type FeedCursor []ShardCursor

// ShardCursor is an offset in the chain of one shard. A migration starts new chains under a new Network, and a
// fork reuses the heights of the lost chain. All fields but TransferOffset are the same in each shard.
type ShardCursor struct {
	Network NetworkID
	TransferOffset
	Account   *AccountCursor
	rootBlock RootReference // Zero with Account, which has its own.
}

// NewGenesisCursor returns the cursor before the first transfer of any network.
func NewGenesisCursor(shardCount int) FeedCursor {
	return slices.Repeat(FeedCursor{{TransferOffset: NewTransferOffset(1, 0)}}, shardCount)
}

// ParseFeedCursor is the inverse of FeedCursor.String. It ignores surrounding whitespace.
func ParseFeedCursor(text string, shardCount int) (FeedCursor, error) {
	var network NetworkID
	position, suffix, hasSuffix := strings.Cut(strings.TrimSpace(text), accountFieldSeparator)
	prefix := feedCursorPrefix
	if hasSuffix && strings.HasPrefix(position, chainCursorPrefix) {
		prefix = chainCursorPrefix
	} else if hasSuffix {
		prefix = accountCursorPrefix
	}
	offsets, hasPrefix := strings.CutPrefix(position, unnamedCursorPrefix)
	if named, isNamed := strings.CutPrefix(position, prefix); isNamed || hasSuffix {
		name, rest, _ := strings.Cut(named, ".")
		offsets, hasPrefix = rest, isNamed && network.UnmarshalText([]byte(name)) == nil
	}
	if !hasPrefix {
		return nil, fmt.Errorf("%w %.80q: expected c2.NETWORK and one .HEIGHT-INDEX for each of %d shards, or a whole c3 or c4 cursor", ErrInvalidCursor, text, shardCount)
	}
	cursor, err := parseOffsets(offsets, network, shardCount)
	if err == nil && prefix == chainCursorPrefix {
		var root RootReference
		root, err = ParseRootReference(suffix)
		cursor = cursor.WithRootBlock(root)
	} else if err == nil && hasSuffix {
		var account *AccountCursor
		account, err = parseAccountCursor(suffix, network, shardCount)
		cursor = cursor.WithAccount(account)
	}
	if err != nil {
		return nil, fmt.Errorf("%w %.80q: %.200s", ErrInvalidCursor, text, err.Error())
	}
	return cursor, nil
}

func parseOffsets(text string, network NetworkID, shardCount int) (cursor FeedCursor, _ error) {
	if strings.Count(text, ".")+1 != shardCount {
		return nil, fmt.Errorf("expected one .HEIGHT-INDEX for each of %d shards", shardCount)
	}
	for offset := range strings.SplitSeq(text, ".") {
		heightText, indexText, _ := strings.Cut(offset, "-")
		height, heightErr := strconv.ParseUint(heightText, 10, offsetHeightBits)
		index, indexErr := strconv.ParseUint(indexText, 10, offsetIndexBits)
		if heightErr != nil || indexErr != nil || height == 0 {
			return nil, fmt.Errorf("shard %d has offset %.40q, expected HEIGHT-INDEX with a height above 0", len(cursor), offset)
		}
		cursor = append(cursor, ShardCursor{Network: network, TransferOffset: NewTransferOffset(Height(height), int(index))})
	}
	return cursor, nil
}

// String returns the text form, which is empty for a nil cursor.
func (c FeedCursor) String() string {
	switch {
	case len(c) == 0:
		return ""
	case c.GetAccount() != nil:
		return accountCursorPrefix + c[0].Network.String() + "." + c.formatOffsets() + accountFieldSeparator + c.GetAccount().formatFields()
	case !c[0].rootBlock.IsZero():
		return chainCursorPrefix + c[0].Network.String() + "." + c.formatOffsets() + accountFieldSeparator + c[0].rootBlock.String()
	case c[0].Network == NetworkID{}:
		return unnamedCursorPrefix + c.formatOffsets()
	}
	return feedCursorPrefix + c[0].Network.String() + "." + c.formatOffsets()
}

func (c FeedCursor) formatOffsets() string {
	offsets := make([]string, len(c))
	for shard, offset := range c {
		offsets[shard] = fmt.Sprintf("%d-%d", offset.GetHeight(), offset.GetIndex())
	}
	return strings.Join(offsets, ".")
}

// WithNetwork returns a copy of c that names network.
func (c FeedCursor) WithNetwork(network NetworkID) FeedCursor {
	cursor := slices.Clone(c)
	for shard := range cursor {
		cursor[shard].Network = network
	}
	return cursor
}

// GetRootBlock returns a root block at which every block before c is final, and so names the chain of c. It is zero for
// a cursor that holds only offsets.
func (c FeedCursor) GetRootBlock() RootReference {
	if account := c.GetAccount(); account != nil {
		return account.RootBlock
	} else if len(c) == 0 {
		return RootReference{}
	}
	return c[0].rootBlock
}

// WithRootBlock returns the offsets of c in the chain of root, without an AccountCursor.
func (c FeedCursor) WithRootBlock(root RootReference) FeedCursor {
	cursor := c.WithAccount(nil)
	for shard := range cursor {
		cursor[shard].rootBlock = root
	}
	return cursor
}

// CheckNetwork refuses a cursor of another network or of format 1, whose heights would skip events of network.
func (c FeedCursor) CheckNetwork(network NetworkID) error {
	for _, offset := range c {
		if offset.Network != network && offset != (ShardCursor{TransferOffset: NewTransferOffset(1, 0)}) {
			return fmt.Errorf("%w: it is from before a migration or from another network than %s. Read the rest of that network with "+
				"\"salvora ledger history\", and continue from the genesis cursor", ErrInvalidCursor, network)
		}
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (c FeedCursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// Covers reports whether the offsets of c are at or after those of other, which has the same length, in every shard.
func (c FeedCursor) Covers(other FeedCursor) bool {
	return slices.EqualFunc(c, other, func(own, bound ShardCursor) bool { return own.TransferOffset >= bound.TransferOffset })
}
