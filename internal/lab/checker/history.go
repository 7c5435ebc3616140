package checker

import (
	"errors"
	"fmt"
)

// submission is a transfer that a client sent, with the statuses that it received.
type submission struct {
	*Record
	statuses []*Record
}

// history is Input.Records, validated and grouped by type.
type history struct {
	start         *Record
	before, after *Record // Nil if absent. Without before, the run starts at genesis.
	hasEnded      bool

	submissions                          []*submission
	submissionByRow                      map[int]*submission
	reads, audits, accounts, assignments []*Record
}

func indexHistory(records []Record) (*history, error) {
	if len(records) == 0 || records[0].Type != TypeStart {
		return nil, errors.New("the history does not begin with a start record")
	}
	h := &history{start: &records[0], submissionByRow: map[int]*submission{}}
	if h.start.Version != HistoryVersion {
		return nil, fmt.Errorf("history version is %d, expected %d", h.start.Version, HistoryVersion)
	}
	if h.start.ShardCount < 1 || h.start.ShardCount > maxShardCount {
		return nil, fmt.Errorf("shard_count is %d, expected 1 to %d", h.start.ShardCount, maxShardCount)
	}
	for index := 1; index < len(records); index++ {
		if err := h.addRecord(&records[index]); err != nil {
			return nil, fmt.Errorf("history record %d: %w", index+1, err)
		}
	}
	switch {
	case !h.hasEnded:
		return nil, errors.New("the history has no end record: the run was interrupted")
	case h.before != nil && h.after == nil:
		return nil, errors.New("the history has no audit after the load, so it lacks the initial balances")
	}
	return h, nil
}

func (h *history) addRecord(record *Record) error {
	switch record.Type {
	case TypeSend:
		if h.submissionByRow[record.Row] != nil {
			return fmt.Errorf("row %d has a second send record", record.Row)
		}
		sent := &submission{Record: record}
		h.submissions, h.submissionByRow[record.Row] = append(h.submissions, sent), sent
	case TypeStatus, TypeRead:
		return h.addResponse(record)
	case TypeAudit:
		return h.addAudit(record)
	case TypeAccount:
		h.accounts = append(h.accounts, record)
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
	if record.Type == TypeRead {
		if record.Error == "" {
			h.reads = append(h.reads, record)
		}
		return nil
	}
	switch record.Status {
	case statusCommitted, statusSettled, statusRejected, statusExpired, statusConflict:
		sent.statuses = append(sent.statuses, record)
	case "pruned", "unknown", "pending", "busy", "refused", "invalid":
	default:
		return fmt.Errorf("unknown status %.32q", record.Status)
	}
	return nil
}

func (h *history) addAudit(record *Record) error {
	if len(record.Heights) != h.start.ShardCount {
		return fmt.Errorf("audit has %d heights, expected %d", len(record.Heights), h.start.ShardCount)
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
