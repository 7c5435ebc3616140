package protocol

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// CursorKind is the read that an AccountCursor continues.
type CursorKind string

// The kinds of cursors.
const (
	// CursorFeed follows the events that Coverage covers and those before the cursor's offsets. Its totals are proved.
	// The feed counts the later events before Bound, but has delivered them already.
	CursorFeed CursorKind = "feed"
	// CursorHistory continues a history at the cursor's offsets. Its totals are those that the older events must
	// explain. The history counts the events that Coverage covers, and shows those before Bound.
	CursorHistory CursorKind = "history"
	// CursorFeedHistory is CursorHistory for a history that began at a CursorFeed, whose offsets are in Bound.
	CursorFeedHistory CursorKind = "feedhistory"
	// CursorGatewayFeed is a gateway's continuation of a CursorFeed. It follows the events that Coverage covers and those
	// before the cursor's offsets. It has no totals, so only a gateway's WatchPayments accepts it.
	CursorGatewayFeed CursorKind = "gatewayfeed"
)

const (
	accountFieldSeparator = "~"
	accountTagSize        = 8
	maxBalanceDigits      = 40
)

// AccountCursor is the part of a FeedCursor that lets a client prove that it has missed no event of one account.
// It is immutable.
type AccountCursor struct {
	Kind CursorKind
	Tag  string // GetAccountTag of the account.
	AccountTotals
	Coverage Coverage
	// RootBlock is that of the cursor's latest account proof, or a later one at which the blocks before Bound are final.
	// Each proof from then on counts all events before the cursor.
	RootBlock RootReference
	// Timestamp is at least the block time of each event before a CursorFeed.
	Timestamp Timestamp
	// HasGap is set if the reader has accepted the loss of events that the totals still count.
	HasGap bool
	Bound  FeedCursor // May be nil.
}

// AccountTotals is an account's balance at genesis plus the effects of a set of its events. It is immutable.
type AccountTotals struct {
	// Balance can be negative, because a cursor can follow a debit and precede the credit from another shard that
	// funded it. Modular sums would accept omitted credits of 2^64.
	Balance    *big.Int
	DebitCount int64
}

// NewAccountTotals returns the totals of an account proof.
func NewAccountTotals(balance Amount, debitCount DebitIndex) AccountTotals {
	return AccountTotals{new(big.Int).SetUint64(uint64(balance)), int64(debitCount)}
}

// Add returns t + other.
func (t AccountTotals) Add(other AccountTotals) AccountTotals {
	return AccountTotals{new(big.Int).Add(t.Balance, other.Balance), t.DebitCount + other.DebitCount}
}

// Subtract returns t - other.
func (t AccountTotals) Subtract(other AccountTotals) AccountTotals {
	return AccountTotals{new(big.Int).Sub(t.Balance, other.Balance), t.DebitCount - other.DebitCount}
}

// IsZero reports whether t has neither a balance nor a debit. If t is the difference of two proofs less some distinct
// events between them, those are all: no debit is missing, so the missing events are credits, which are positive.
func (t AccountTotals) IsZero() bool { return t.DebitCount == 0 && t.Balance.Sign() == 0 }

// GetAccountTag returns the text that keeps a cursor from being used for another account.
func GetAccountTag(address Address) string { return hex.EncodeToString(address[:accountTagSize]) }

// IsFeed reports whether a is not nil, and is the position of a feed.
func (a *AccountCursor) IsFeed() bool {
	return a != nil && (a.Kind == CursorFeed || a.Kind == CursorGatewayFeed)
}

// CheckAddress refuses the cursor of another account.
func (a *AccountCursor) CheckAddress(address Address) error {
	if a.Tag != GetAccountTag(address) {
		return fmt.Errorf("%w: it belongs to another account than %s", ErrInvalidCursor, address)
	}
	return nil
}

// IsGenesis reports whether c has no AccountCursor, and follows no block.
func (c FeedCursor) IsGenesis() bool {
	return c.GetAccount() == nil && NewGenesisCursor(len(c)).Covers(c)
}

// GetAccount returns nil for a cursor that belongs to no account.
func (c FeedCursor) GetAccount() *AccountCursor {
	if len(c) == 0 {
		return nil
	}
	return c[0].Account
}

// WithAccount returns a copy of c with account. With nil, the copy holds only offsets.
func (c FeedCursor) WithAccount(account *AccountCursor) FeedCursor {
	cursor := slices.Clone(c)
	for shard := range cursor {
		cursor[shard].Account, cursor[shard].rootBlock = account, RootReference{}
	}
	return cursor
}

// Follows reports whether the event at offset, in the block of header, is before c. c must not continue a history.
func (c FeedCursor) Follows(header *ShardHeader, offset TransferOffset) bool {
	account := c.GetAccount()
	return offset < c[header.Shard].TransferOffset || account != nil && account.Coverage.Covers(header)
}

// Effect is what one event does to an account.
type Effect struct {
	AccountTotals
	Shard     ShardID
	Offset    TransferOffset
	Timestamp Timestamp
}

// Compare orders events by block time, and those of one shard as they executed.
func (e Effect) Compare(other Effect) int {
	return cmp.Or(cmp.Compare(e.Timestamp, other.Timestamp), cmp.Compare(e.Shard, other.Shard), cmp.Compare(e.Offset, other.Offset))
}

// Advance returns the CursorFeed after effect, which must be of the account's next event in its shard.
func (c FeedCursor) Advance(effect Effect) FeedCursor {
	account := *c.GetAccount()
	account.AccountTotals, account.Timestamp = account.Add(effect.AccountTotals), max(account.Timestamp, effect.Timestamp)
	next := c.WithAccount(&account)
	next[effect.Shard].TransferOffset = effect.Offset + 1
	return next
}

func (a *AccountCursor) formatFields() string {
	coverage := fmt.Sprintf("%d.%d.%d", a.Coverage.RootHeight, a.Coverage.Owner, a.Coverage.OwnedSince)
	for _, position := range a.Coverage.Positions {
		coverage += fmt.Sprintf(".%d", position)
	}
	gap := ""
	if a.HasGap {
		gap = "gap"
	}
	return strings.Join([]string{
		string(a.Kind), a.Tag, a.Balance.String(), fmt.Sprint(a.DebitCount), coverage, fmt.Sprint(uint64(a.Timestamp)), a.Bound.formatOffsets(), gap,
		a.RootBlock.String(), // It ends with a field of fixed size, so a truncated cursor does not parse.
	}, accountFieldSeparator)
}

func parseAccountCursor(text string, network NetworkID, shardCount int) (*AccountCursor, error) {
	const fieldCount = 9
	fields := strings.SplitN(text, accountFieldSeparator, fieldCount)
	if len(fields) != fieldCount {
		return nil, fmt.Errorf("%d account fields, expected %d", len(fields), fieldCount)
	}
	account := &AccountCursor{Kind: CursorKind(fields[0]), Tag: fields[1], HasGap: fields[7] != ""}
	if !slices.Contains([]CursorKind{CursorFeed, CursorHistory, CursorFeedHistory, CursorGatewayFeed}, account.Kind) {
		return nil, fmt.Errorf("kind %.20q is unknown", account.Kind)
	}
	if len(fields[2]) <= maxBalanceDigits {
		account.Balance, _ = new(big.Int).SetString(fields[2], 10)
	}
	if account.Balance == nil {
		return nil, errors.New("the balance is not an integer")
	}
	var countErr, coverageErr, rootErr, boundErr error
	account.DebitCount, countErr = strconv.ParseInt(fields[3], 10, 64)
	account.Coverage, coverageErr = parseCoverage(fields[4], shardCount)
	account.RootBlock, rootErr = ParseRootReference(fields[8])
	if fields[6] != "" {
		account.Bound, boundErr = parseOffsets(fields[6], network, shardCount)
	}
	timestamp, timeErr := strconv.ParseUint(fields[5], 10, 64)
	account.Timestamp = Timestamp(timestamp)
	return account, cmp.Or(countErr, coverageErr, rootErr, boundErr, timeErr)
}

func parseCoverage(text string, shardCount int) (Coverage, error) {
	const scalarCount = 3
	var numbers []Position
	for field := range strings.SplitSeq(text, ".") {
		number, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return Coverage{}, err
		}
		numbers = append(numbers, Position(number))
	}
	if len(numbers) == scalarCount {
		return Coverage{}, nil
	}
	if len(numbers) != scalarCount+shardCount || numbers[1] >= Position(shardCount) {
		return Coverage{}, fmt.Errorf("the coverage is not of %d shards", shardCount)
	}
	return Coverage{RootHeight(numbers[0]), ShardID(numbers[1]), SlotVersion(numbers[2]), numbers[scalarCount:]}, nil
}
