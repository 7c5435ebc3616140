// Package orders owns the rule by which a payer signs an idempotency key at most once (S7): which debits it must know,
// and which anchor time is then safe. It does no I/O, so the client and the model share it.
package orders

import (
	"cmp"
	"maps"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Debit is a final execution of one of the payer's transfers.
type Debit struct {
	Transfer  *protocol.Transfer
	Index     protocol.DebitIndex
	Result    protocol.Result
	Timestamp protocol.Timestamp // Block time.
}

// Code implements codec.Value.
func (d *Debit) Code(c *codec.Codec) {
	codec.Required(c, &d.Transfer)
	codec.Uint(c, &d.Index)
	d.Result.Code(c)
	codec.Uint(c, &d.Timestamp)
}

// Boundary states that the debits up to Count execute at or before Timestamp, and all later ones at or after it. An
// account proof shows one, because the block times of an account's debits never fall, also across a slot move.
type Boundary struct {
	Count     protocol.DebitIndex
	Timestamp protocol.Timestamp
}

// Code implements codec.Value.
func (b *Boundary) Code(c *codec.Codec) {
	codec.Uint(c, &b.Count)
	codec.Uint(c, &b.Timestamp)
}

// Span is a range in which every debit is known: those after Start.Count, up to End.Count. It therefore holds every debit
// that executes strictly between the two timestamps.
type Span struct{ Start, End Boundary }

// Covers reports whether no debit before the span can have executed at earliest or later.
func (s Span) Covers(earliest protocol.Timestamp) bool {
	return s.Start.Count == 0 || s.Start.Timestamp < earliest
}

// Log holds proved facts about one payer. Each is true on its own, so any subset in any order is safe. The zero value is
// empty. It is not safe for concurrent use.
type Log struct {
	spans   []Span // Ascending, with a missing debit between any two.
	byIndex map[protocol.DebitIndex]*Debit
	byID    map[protocol.TransferID]*Debit
}

// AddDebit reports whether debit is new.
func (l *Log) AddDebit(debit *Debit) bool {
	if l.byIndex[debit.Index] != nil {
		return false
	}
	if l.byIndex == nil {
		l.byIndex, l.byID = make(map[protocol.DebitIndex]*Debit), make(map[protocol.TransferID]*Debit)
	}
	l.byIndex[debit.Index] = debit
	if other := l.byID[debit.Transfer.ID]; debit.Transfer.IsSignedByPayer() && (other == nil || debit.Index < other.Index) {
		l.byID[debit.Transfer.ID] = debit
	}
	l.addSpan(Span{Boundary{debit.Index - 1, debit.Timestamp}, Boundary{debit.Index, debit.Timestamp}})
	return true
}

// AddBoundary records boundary.
func (l *Log) AddBoundary(boundary Boundary) { l.addSpan(Span{boundary, boundary}) }

func (l *Log) addSpan(added Span) {
	first := l.searchSpan(added.Start.Count)
	end := first
	for ; end < len(l.spans) && l.spans[end].Start.Count <= added.End.Count; end++ {
		known := l.spans[end]
		added.Start = Boundary{min(added.Start.Count, known.Start.Count), min(added.Start.Timestamp, known.Start.Timestamp)}
		added.End = Boundary{max(added.End.Count, known.End.Count), max(added.End.Timestamp, known.End.Timestamp)}
	}
	l.spans = slices.Replace(l.spans, first, end, added)
}

// searchSpan returns the index of the first span that ends at count or later.
func (l *Log) searchSpan(count protocol.DebitIndex) int {
	index, _ := slices.BinarySearchFunc(l.spans, count, func(span Span, count protocol.DebitIndex) int { return cmp.Compare(span.End.Count, count) })
	return index
}

// GetSpan returns the span that holds a Boundary with count, which must have been added.
func (l *Log) GetSpan(count protocol.DebitIndex) Span { return l.spans[l.searchSpan(count)] }

// GetGap returns the indexes of the missing debits just before GetSpan(count). There are none if first exceeds last.
func (l *Log) GetGap(count protocol.DebitIndex) (first, last protocol.DebitIndex) {
	index := l.searchSpan(count)
	if index > 0 {
		first = l.spans[index-1].End.Count
	}
	return first + 1, l.spans[index].Start.Count
}

// FindDebit returns the first known debit that the payer has signed with id, or nil. A capture key has ids of its own.
func (l *Log) FindDebit(id protocol.TransferID) *Debit { return l.byID[id] }

// ListDebits returns the known debits that executed at earliest or later, in ascending order.
func (l *Log) ListDebits(earliest protocol.Timestamp) []*Debit {
	debits := slices.SortedFunc(maps.Values(l.byIndex), func(a, b *Debit) int { return cmp.Compare(a.Index, b.Index) })
	return slices.DeleteFunc(debits, func(debit *Debit) bool { return debit.Timestamp < earliest })
}

// GetSafeAnchor returns the latest anchor time that is safe for a key that FindDebit does not find, and that cannot have
// executed before earliest. The key has not executed before that anchor. If it executes from then on, its replay record
// outlasts a transfer with that anchor.
func (l *Log) GetSafeAnchor(earliest protocol.Timestamp) protocol.Timestamp {
	anchor := earliest
	for _, span := range l.spans {
		if !span.Covers(earliest) {
			break
		}
		anchor = max(anchor, span.End.Timestamp)
	}
	return anchor
}
