package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// HistoryVersion is the version of the history format that this package reads.
const HistoryVersion = 1

// Values of Record.Type.
const (
	TypeStart      = "start"
	TypeAudit      = "audit"
	TypeSend       = "send"
	TypeStatus     = "status"
	TypeRead       = "read"
	TypeOrder      = "order"
	TypeAccount    = "account"
	TypeAssignment = "assignment"
	TypeEnd        = "end"
)

// Values of Record.Phase. An audit from another observer has no phase.
const (
	PhaseBefore = "before"
	PhaseAfter  = "after"
)

// RecordPayment is a payment of a batch, after its first.
type RecordPayment struct {
	To     uint64 `json:"to"`
	Amount uint64 `json:"amount,string"`
}

// Record is one line of a history file. The comment of package bench lists the fields of each Type.
type Record struct {
	Type       string `json:"type"`
	TimeMicros int64  `json:"time_us,omitzero"`

	Version    int `json:"version,omitzero"`
	ShardCount int `json:"shard_count,omitzero"`
	// InitialShardCount, if set, is the number of shards that own slots at genesis.
	InitialShardCount int    `json:"initial_shard_count,omitzero"`
	Fee               uint64 `json:"fee,string,omitzero"`
	Supply            uint64 `json:"supply,string,omitzero"`
	// AccountCount, if set, is the first account index that the genesis does not fund.
	AccountCount uint64 `json:"account_count,omitzero"`
	AccountPrice uint64 `json:"account_price,string,omitzero"`

	Phase      string      `json:"phase,omitzero"`
	RootHeight uint64      `json:"root_height,omitzero"`
	Heights    []uint64    `json:"heights,omitzero"`
	BalanceSum uint64      `json:"balance_sum,string,omitzero"`
	MovedSlots map[int]int `json:"moved_slots,omitempty"`

	Row              int    `json:"row,omitzero"`
	ID               string `json:"id,omitzero"`
	ValidUntilMillis uint64 `json:"valid_until_ms,omitzero"`
	Amount           uint64 `json:"amount,string,omitzero"`
	From             uint64 `json:"from,omitzero"`
	To               uint64 `json:"to,omitzero"`

	MorePayments      []RecordPayment `json:"more_payments,omitempty"`
	Kind              string          `json:"kind,omitzero"`        // Of a HoldAction. An open and a void have no payee.
	CaptureKey        string          `json:"capture_key,omitzero"` // If it signs the transfer.
	SpendsCredit      bool            `json:"spends_credit,omitzero"`
	SettledRootHeight uint64          `json:"settled_root_height,omitzero"`
	WithoutTokens     bool            `json:"without_tokens,omitzero"`

	Name       string `json:"name,omitzero"` // The idempotency key of an order.
	DebitIndex uint64 `json:"debit_index,omitzero"`

	Status string `json:"status,omitzero"`
	Shard  int    `json:"shard,omitzero"`
	Height uint64 `json:"height,omitzero"`
	Error  string `json:"error,omitzero"`

	Client         int    `json:"client,omitzero"` // Distinguishes the readers, if there are several.
	StartMicros    int64  `json:"start_us,omitzero"`
	Account        uint64 `json:"account,omitzero"`
	InitialBalance uint64 `json:"initial_balance,string,omitzero"`
	Balance        uint64 `json:"balance,string,omitzero"`
	Held           uint64 `json:"held,string,omitzero"` // The part of Balance that holds reserve.
	// Confirmed counts, by source, the credits after the cursors at Height that a read includes.
	Confirmed []uint64 `json:"confirmed,omitempty"`

	Epoch      uint64 `json:"epoch,omitzero"`
	Hash       string `json:"hash,omitzero"`
	Validators []int  `json:"validators,omitzero"`
}

// visitRecords decodes the lines of a history file.
func visitRecords(reader io.Reader, visit func(Record) error) error {
	decoder := json.NewDecoder(reader)
	for count := 1; ; count++ {
		var record Record
		if err := decoder.Decode(&record); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("record %d: %w", count, err)
		}
		if err := visit(record); err != nil {
			return err
		}
	}
}
