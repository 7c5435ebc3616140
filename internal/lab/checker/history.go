package checker

import (
	"errors"
	"fmt"
	"slices"
)

// submission is a transfer that a client sent, with the statuses that it received. It keeps only the
// fields of those records that apply, because a history can hold millions.
type submission struct {
	Row                                int
	TimeMicros                         int64
	ID, Kind                           string
	ValidUntilMillis, Amount, From, To uint64
	MorePayments                       []RecordPayment
	SpendsCredit                       bool
	statuses                           []provenStatus
}

type provenStatus struct {
	Status                    string
	TimeMicros                int64
	Shard                     int
	Height, SettledRootHeight uint64
}

type accountBalances struct{ Account, InitialBalance, Balance uint64 }

// history holds the records of an Input, validated and grouped by type.
type history struct {
	start         *Record
	before, after *Record // Nil if absent. Without before, the run starts at genesis.
	hasEnded      bool

	submissions                []*submission
	submissionByRow            map[int]*submission
	accounts                   []accountBalances
	reads, audits, assignments []*Record
	orderCalls                 []*Record
}

var errNoStart = errors.New("the history does not begin with a start record")

func indexHistory(input Input) (*history, error) {
	h, count := &history{submissionByRow: map[int]*submission{}}, 0
	addRecord := func(record Record) error {
		count++
		if err := h.addRecord(&record); err != nil {
			return fmt.Errorf("history record %d: %w", count, err)
		}
		return nil
	}
	if input.History != nil {
		if err := visitRecords(input.History, addRecord); err != nil {
			return nil, err
		}
	}
	for _, record := range input.Records {
		if err := addRecord(record); err != nil {
			return nil, err
		}
	}
	switch {
	case h.start == nil:
		return nil, errNoStart
	case !h.hasEnded:
		return nil, errors.New("the history has no end record: the run was interrupted")
	case h.before != nil && h.after == nil:
		return nil, errors.New("the history has no audit after the load, so it lacks the initial balances")
	case h.after != nil && len(h.assignments) == 0:
		return nil, errors.New("the history has no assignment record, so P5 cannot be checked")
	}
	return h, nil
}

func checkStart(record *Record) error {
	switch {
	case record.Type != TypeStart:
		return errNoStart
	case record.Version != HistoryVersion:
		return fmt.Errorf("history version is %d, expected %d", record.Version, HistoryVersion)
	case record.ShardCount < 1 || record.ShardCount > maxShardCount:
		return fmt.Errorf("shard_count is %d, expected 1 to %d", record.ShardCount, maxShardCount)
	}
	return nil
}

func (h *history) addRecord(record *Record) error {
	if h.start == nil {
		h.start = record
		return checkStart(record)
	}
	switch record.Type {
	case TypeSend:
		if h.submissionByRow[record.Row] != nil {
			return fmt.Errorf("row %d has a second send record", record.Row)
		}
		sent := &submission{
			Row: record.Row, TimeMicros: record.TimeMicros, ID: JoinID(record.ID, record.CaptureKey), Kind: record.Kind,
			ValidUntilMillis: record.ValidUntilMillis, Amount: record.Amount, From: record.From, To: record.To,
			MorePayments: record.MorePayments, SpendsCredit: record.SpendsCredit,
		}
		h.submissions, h.submissionByRow[record.Row] = append(h.submissions, sent), sent
	case TypeStatus, TypeRead:
		return h.addResponse(record)
	case TypeOrder:
		h.orderCalls = append(h.orderCalls, record)
		return checkStatusName(record.Status)
	case TypeAudit:
		return h.addAudit(record)
	case TypeAccount:
		h.accounts = append(h.accounts, accountBalances{record.Account, record.InitialBalance, record.Balance})
	case TypeAssignment:
		h.assignments = append(h.assignments, record)
	case TypeEnd:
		h.hasEnded = true
	default:
		return fmt.Errorf("unexpected type %.32q", record.Type)
	}
	return nil
}

// addResponse keeps the statuses and reads that came with a proof. The others promise nothing.
func (h *history) addResponse(record *Record) error {
	sent := h.submissionByRow[record.Row]
	if sent == nil {
		return fmt.Errorf("row %d has no send record before its %s record", record.Row, record.Type)
	}
	if record.Shard < 0 || record.Shard >= h.start.ShardCount {
		return fmt.Errorf("shard is %d, expected 0 to %d", record.Shard, h.start.ShardCount-1)
	}
	if record.Type == TypeRead {
		if record.Error == "" {
			h.reads = append(h.reads, record)
		}
		return nil
	}
	if isOutcome(record.Status) {
		sent.statuses = append(sent.statuses, provenStatus{record.Status, record.TimeMicros, record.Shard, record.Height, record.SettledRootHeight})
	}
	return checkStatusName(record.Status)
}

func checkStatusName(status string) error {
	if !isOutcome(status) && !slices.Contains([]string{"pruned", "unknown", "pending", "busy", "refused", "invalid"}, status) {
		return fmt.Errorf("unknown status %.32q", status)
	}
	return nil
}

func (h *history) addAudit(record *Record) error {
	if len(record.Heights) != h.start.ShardCount {
		return fmt.Errorf("audit has %d heights, expected %d", len(record.Heights), h.start.ShardCount)
	}
	for slot, owner := range record.MovedSlots {
		if err := validateSlotOwner(slot, owner, h.start.ShardCount); err != nil {
			return err
		}
	}
	switch record.Phase {
	case PhaseBefore:
		h.before = record
	case PhaseAfter:
		h.after = record
	}
	h.audits = append(h.audits, record)
	return nil
}

// getBaseHeight returns the head of shard at the start of the run.
func (h *history) getBaseHeight(shard int) uint64 {
	if h.before == nil {
		return 0
	}
	return h.before.Heights[shard]
}
