package bench

import "github.com/salvora/salvora/protocol"

// HistoryVersion is the version of the history format, which the package comment describes.
const HistoryVersion = 1

// RecordType is the kind of a Record.
type RecordType string

// The kinds of records, in the order of their first appearance in a history.
const (
	RecordStart      RecordType = "start"
	RecordAudit      RecordType = "audit"
	RecordSend       RecordType = "send"
	RecordStatus     RecordType = "status"
	RecordRead       RecordType = "read"
	RecordOrder      RecordType = "order"
	RecordAccount    RecordType = "account"
	RecordAssignment RecordType = "assignment"
	RecordEnd        RecordType = "end"
)

// Values of Record.Phase.
const (
	PhaseBefore = "before"
	PhaseAfter  = "after"
)

// RecordPayment is one payment of a recorded transfer.
type RecordPayment struct {
	To     uint64          `json:"to"`
	Amount protocol.Amount `json:"amount"`
}

// HistoryPrefix starts every history file.
const HistoryPrefix = `{"type":"start",`

// Record is one line of a history file. Type determines which fields are set.
type Record struct {
	Type       RecordType `json:"type"`
	TimeMicros int64      `json:"time_us,omitzero"`

	Version           int                `json:"version,omitzero"`
	Network           protocol.NetworkID `json:"network,omitzero"`
	StartUnixMicros   int64              `json:"start_unix_us,omitzero"`
	ShardCount        int                `json:"shard_count,omitzero"`
	AccountCount      uint64             `json:"account_count,omitzero"`
	Fee               protocol.Amount    `json:"fee,omitzero"`
	AccountPrice      protocol.Amount    `json:"account_price,omitzero"`
	InitialShardCount int                `json:"initial_shard_count,omitzero"`
	Supply            protocol.Amount    `json:"supply,omitzero"`

	Phase      string                             `json:"phase,omitzero"`
	Heights    []protocol.Height                  `json:"heights,omitempty"`
	BalanceSum protocol.Amount                    `json:"balance_sum,omitzero"`
	MovedSlots map[protocol.Slot]protocol.ShardID `json:"moved_slots,omitempty"`

	Row             int                 `json:"row,omitzero"`
	ScheduledMicros int64               `json:"scheduled_us,omitzero"`
	ID              protocol.TransferID `json:"id,omitzero"`
	ValidUntil      protocol.Timestamp  `json:"valid_until_ms,omitzero"`
	Amount          protocol.Amount     `json:"amount,omitzero"`
	From            uint64              `json:"from,omitzero"`
	FromShard       protocol.ShardID    `json:"from_shard,omitzero"`
	To              uint64              `json:"to,omitzero"`
	ToShard         protocol.ShardID    `json:"to_shard,omitzero"`
	MorePayments    []RecordPayment     `json:"more_payments,omitempty"`
	Kind            string              `json:"kind,omitzero"`
	CaptureKey      *protocol.Address   `json:"capture_key,omitzero"`
	SpendsCredit    bool                `json:"spends_credit,omitzero"`

	Name       string              `json:"name,omitzero"`
	DebitIndex protocol.DebitIndex `json:"debit_index,omitzero"`

	Status      string              `json:"status,omitzero"`
	Reason      string              `json:"reason,omitzero"`
	Done        bool                `json:"done,omitzero"`
	Error       string              `json:"error,omitzero"`
	StartMicros int64               `json:"start_us,omitzero"`
	Account     uint64              `json:"account,omitzero"`
	Shard       protocol.ShardID    `json:"shard,omitzero"`
	Height      protocol.Height     `json:"height,omitzero"`
	RootHeight  protocol.RootHeight `json:"root_height,omitzero"`
	Tokens      []protocol.Token    `json:"tokens,omitempty"`
	Confirmed   []protocol.Position `json:"confirmed,omitempty"`

	SettledRootHeight protocol.RootHeight `json:"settled_root_height,omitzero"`
	Client            int                 `json:"client,omitzero"`
	WithoutTokens     bool                `json:"without_tokens,omitzero"`

	InitialBalance protocol.Amount `json:"initial_balance,omitzero"`
	Balance        protocol.Amount `json:"balance,omitzero"`
	Held           protocol.Amount `json:"held,omitzero"`

	Epoch      protocol.Epoch `json:"epoch,omitzero"`
	Hash       string         `json:"hash,omitzero"`
	Validators []int          `json:"validators,omitempty"`
}
