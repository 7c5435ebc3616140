package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
)

// Upper bounds of Parameters, which keep arithmetic on them far from overflow.
const (
	maxCohorts           = 64
	maxEpochMoves        = 1 << 16
	maxHotRate           = 1 << 32
	maxCreditBacklog     = 1 << 32
	maxBond              = MaxAmount / MaxValidators
	maxParameterDuration = 365 * 24 * time.Hour
)

// Parameters configure one network. An upgrade can change the prices; the others are fixed at genesis.
type Parameters struct {
	// ShardCount is the length of each list by shard, and so the highest number of committees.
	ShardCount int `json:"shard_count"`
	// CommitteeSize is the number of seats for each active shard. If it is 0, all shards are always active, and
	// InitialShardCount is 0 too.
	CommitteeSize     int `json:"committee_size,omitzero"`
	InitialShardCount int `json:"initial_shard_count,omitzero"`

	RootSize         int      `json:"root_size"`          // Least seats of the root committee; see GetRootSize.
	BeaconSize       int      `json:"beacon_size"`        // Least holders of the beacon key, drawn from the root committee; see GetBeaconSize.
	CohortCount      int      `json:"cohort_count"`       // One cohort is reassigned each epoch.
	WindowEpochs     int      `json:"window_epochs"`      // Epochs of evidence in a score.
	Development      bool     `json:"development"`        // Permits unsafe committee sizes and development accounts.
	Fee              Amount   `json:"fee"`                // For each payee.
	AccountPrice     Amount   `json:"account_price"`      // Locked in each account, or paid for a new payee.
	Bond             Amount   `json:"bond"`               // The price of a seat (S13).
	MaxCreditBacklog Position `json:"max_credit_backlog"` // Unsettled final credits above which a destination is busy.
	// FragmentSize is the share of one block that a connection carries. The default fits in TCP's initial
	// window, so it needs no second round trip (journal/decisions/block-dissemination.md).
	FragmentSize  int `json:"fragment_size"`
	MaxEpochMoves int `json:"max_epoch_moves"` // Slot moves that may start in one epoch, or in 16 LoadWindows of a longer one.
	MinHotRate    int `json:"min_hot_rate"`    // Transfers per second below which a shard keeps its slots.

	EpochDuration time.Duration `json:"epoch_duration_ns"`
	// ShortEpochDuration is the length of the first WindowEpochs epochs, which must balance the committees soon.
	// Repair epochs and the deadlines of movers and key generations scale with it, not with EpochDuration.
	ShortEpochDuration time.Duration `json:"short_epoch_duration_ns"`
	TermDuration       time.Duration `json:"term_duration_ns"`
	SampleInterval     time.Duration `json:"sample_interval_ns"`     // Between blocks whose votes are evidence.
	RootInterval       time.Duration `json:"root_interval_ns"`       // Between root blocks.
	RootTimeout        time.Duration `json:"root_timeout_ns"`        // Until root members nullify a view.
	BlockInterval      time.Duration `json:"block_interval_ns"`      // Between blocks of a shard under load.
	IdleBlockInterval  time.Duration `json:"idle_block_interval_ns"` // Between empty blocks of a shard.
	LeaderTimeout      time.Duration `json:"leader_timeout_ns"`      // Until members time out a shard leader.
	LoadWindow         time.Duration `json:"load_window_ns"`         // Over which the planner of slot moves measures load.
	// UpgradeNotice is the least time from the scheduling of a rule set to its activation.
	UpgradeNotice time.Duration `json:"upgrade_notice_ns"`
	// AdmissionInterval is the least mean time between two first seats (S13), or 0.
	AdmissionInterval time.Duration `json:"admission_interval_ns,omitzero"`
}

// DefaultUpgradeNotice gives the remaining operators a day in which to install a release.
const DefaultUpgradeNotice = 24 * time.Hour

// MaxDefaultTermDuration is the default TermDuration for epochs of a minute or more.
const MaxDefaultTermDuration = 20 * time.Second

const (
	defaultRound = 250 * time.Millisecond
	// roundHeaderCount is what a root on ordinary CPUs records in one round. Twice as many slow it down by more than
	// the shorter wait for a block gains (journal/experiments/large-runs.md).
	roundHeaderCount = 40
)

// GetDefaultBlockInterval gives each of shardCount shards as many blocks in a round, up to two, as fit into roundHeaderCount headers.
func GetDefaultBlockInterval(shardCount int) time.Duration {
	if 2*shardCount > roundHeaderCount {
		return defaultRound
	}
	return defaultRound / 2
}

// DefaultParameters returns the parameters of a production network without fees or bonds.
func DefaultParameters(validatorCount, shardCount int, epochDuration time.Duration) Parameters {
	const round = defaultRound
	return Parameters{
		ShardCount:         shardCount,
		BeaconSize:         getDefaultBeaconSize(validatorCount, shardCount),
		CohortCount:        4,
		WindowEpochs:       8,
		MaxCreditBacklog:   4 * MaxBlockCredits,
		MaxEpochMoves:      8,
		MinHotRate:         200,
		FragmentSize:       10 << 10,
		EpochDuration:      epochDuration,
		ShortEpochDuration: epochDuration,
		TermDuration:       min(max(epochDuration/3, 3*time.Second), MaxDefaultTermDuration).Truncate(time.Millisecond),
		SampleInterval:     min(epochDuration/8, 8*time.Second).Truncate(time.Millisecond),
		RootInterval:       round,
		RootTimeout:        4 * round,
		BlockInterval:      GetDefaultBlockInterval(shardCount),
		IdleBlockInterval:  3 * round,
		LeaderTimeout:      8 * round,
		LoadWindow:         16 * round,
		UpgradeNotice:      DefaultUpgradeNotice,
	}
}

// Code implements codec.Value.
func (p *Parameters) Code(c *codec.Codec) {
	codec.Uint(c, &p.ShardCount)
	codec.Uint(c, &p.CommitteeSize)
	codec.Uint(c, &p.InitialShardCount)
	codec.Uint(c, &p.RootSize)
	codec.Uint(c, &p.BeaconSize)
	codec.Uint(c, &p.CohortCount)
	codec.Uint(c, &p.WindowEpochs)
	c.Bool(&p.Development)
	codec.Uint(c, &p.Fee)
	codec.Uint(c, &p.AccountPrice)
	codec.Uint(c, &p.Bond)
	codec.Uint(c, &p.MaxCreditBacklog)
	codec.Uint(c, &p.FragmentSize)
	codec.Uint(c, &p.MaxEpochMoves)
	codec.Uint(c, &p.MinHotRate)
	codec.Uint(c, &p.AdmissionInterval)
	for _, duration := range p.listDurations() {
		codec.Uint(c, duration.value)
	}
}

type namedDuration struct {
	name  string
	value *time.Duration
}

// listDurations returns the duration fields in encoding order.
func (p *Parameters) listDurations() []namedDuration {
	return []namedDuration{
		{"epoch duration", &p.EpochDuration},
		{"short epoch duration", &p.ShortEpochDuration},
		{"term duration", &p.TermDuration},
		{"sample interval", &p.SampleInterval},
		{"root interval", &p.RootInterval},
		{"root timeout", &p.RootTimeout},
		{"block interval", &p.BlockInterval},
		{"idle block interval", &p.IdleBlockInterval},
		{"leader timeout", &p.LeaderTimeout},
		{"load window", &p.LoadWindow},
		{"upgrade notice", &p.UpgradeNotice},
	}
}

// Validate reports every parameter that is out of range.
func (p Parameters) Validate() error {
	errs := []error{
		checkRange("shard count", p.ShardCount, 1, MaxShards),
		checkRange("committee size", p.CommitteeSize, 0, MaxCommitteeSize/2),
		checkRange("initial shard count", p.InitialShardCount, min(p.CommitteeSize, 1), min(p.CommitteeSize, 1)*p.ShardCount),
		checkRange("admission interval", p.AdmissionInterval, 0, maxParameterDuration),
		checkRange("root size", p.RootSize, 0, MaxCommitteeSize),
		checkRange("beacon size", p.BeaconSize, 1, crypto.MaxShareCount),
		checkRange("cohort count", p.CohortCount, 1, maxCohorts),
		checkRange("window epochs", p.WindowEpochs, 1, MaxWindowEpochs),
		checkRange("fee", p.Fee, 0, MaxAmount/MaxBlockPayments),
		checkRange("account price", p.AccountPrice, 0, MaxAmount/MaxBlockPayments),
		checkRange("bond", p.Bond, 0, maxBond),
		checkRange("fragment size", p.FragmentSize, 1, MaxPayloadSize),
		checkRange("max credit backlog", p.MaxCreditBacklog, 1, maxCreditBacklog),
		checkRange("max epoch moves", p.MaxEpochMoves, 0, maxEpochMoves),
		checkRange("min hot rate", p.MinHotRate, 0, maxHotRate),
	}
	for _, duration := range p.listDurations() {
		errs = append(errs, checkRange(duration.name, *duration.value, time.Millisecond, maxParameterDuration))
	}
	// A timeout that expires before a correct leader's next block would halt the network.
	if p.RootTimeout <= p.RootInterval {
		errs = append(errs, fmt.Errorf("root timeout %v does not exceed root interval %v", p.RootTimeout, p.RootInterval))
	}
	if interval := max(p.BlockInterval, p.IdleBlockInterval); p.LeaderTimeout <= interval {
		errs = append(errs, fmt.Errorf("leader timeout %v does not exceed block interval %v", p.LeaderTimeout, interval))
	}
	return errors.Join(errs...)
}

// ValidateFor is Validate, and also checks that validatorCount validators can fill the committees.
func (p Parameters) ValidateFor(validatorCount int) error {
	return cmp.Or(
		checkRange("validator count", validatorCount, 1, MaxValidators),
		p.Validate(),
		checkRange("validator count", validatorCount, p.GetInitialShardCount(), p.GetInitialShardCount()*MaxCommitteeSize),
		checkRange("root size", p.RootSize, 0, validatorCount),
	)
}

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s %v is outside the range [%v, %v]", name, value, minimum, maximum)
	}
	return nil
}

// GetSpendableAmount returns the part of an account's balance that payments and their fees may take.
func (p *Parameters) GetSpendableAmount(balance Amount) Amount {
	return balance - min(balance, p.AccountPrice)
}

// GetFees returns the fees of a transfer with payeeCount payments, which is at most MaxPayees.
func (p *Parameters) GetFees(payeeCount int) Amount { return p.Fee * Amount(payeeCount) }

// GetNextRoundStart returns the first time after timestamp at which a root leader proposes, if it can.
func (p Parameters) GetNextRoundStart(timestamp Timestamp) Timestamp {
	interval := Timestamp(p.RootInterval.Milliseconds())
	return (timestamp/interval + 1) * interval
}

// MeasureChainTime returns the time that blockCount root blocks span, if their timestamps advance by elapsed. Halts do not count.
func (p *Parameters) MeasureChainTime(blockCount RootHeight, elapsed time.Duration) time.Duration {
	return min(time.Duration(blockCount)*p.RootInterval, elapsed)
}

// IsSample reports whether header is the first block of its SampleInterval. Votes for sample blocks
// are the evidence of the scores.
func (p Parameters) IsSample(parent, header *ShardHeader) bool {
	interval := Timestamp(p.SampleInterval.Milliseconds())
	// Each shard has its own phase, or one root block would have to verify the reports of all shards.
	phase := interval * Timestamp(header.Shard) / Timestamp(max(p.ShardCount, 1))
	return (header.Timestamp+phase)/interval != (parent.Timestamp+phase)/interval
}
