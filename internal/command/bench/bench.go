package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/realtime"
	"github.com/salvora/salvora/protocol"
)

// runner holds what the phases of one run share.
type runner struct {
	firstFee          protocol.Amount // At the audit before the load. An upgrade may change it.
	selectedStartTime time.Time

	options  *Options
	clients  []*client.Client // That share the load.
	client   *client.Client   // The first of them, which also audits.
	accounts *audit.AccountIndex
	history  *historyWriter
	chains   *spendChains
}

// Run audits the cluster, sends the schedule, and checks the result. An error means that the run could not
// be made or recorded; failed checks are in Report.Violations.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	options.setDefaults()
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r, genesis := &runner{options: &options}, options.Cluster.Genesis
	rate := float64(len(options.Schedule)) / max(options.Schedule.getDuration(), time.Second).Seconds()
	r.clients = make([]*client.Client, min(1+int(rate/ratePerClient), genesis.Parameters.GetInitialShardCount()))
	for index := range r.clients {
		if r.clients[index], err = client.New(client.Options{Genesis: genesis}); err != nil {
			return nil, err
		}
		defer r.clients[index].Close()
	}
	r.client = r.clients[0]
	fmt.Fprintf(options.Progress, "Deriving %d development accounts\n", genesis.DevelopmentAccountCount)
	if r.accounts, err = audit.NewAccountIndex(ctx, genesis.DevelopmentAccountCount); err != nil {
		return nil, err
	}
	r.history = startHistory(options.History)
	defer func() { err = errors.Join(err, r.history.close()) }()
	r.history.writeRecord(&Record{
		Type: RecordStart, Version: HistoryVersion, Network: r.client.GetNetworkID(), StartUnixMicros: r.history.origin.UnixMicro(),
		ShardCount: genesis.Parameters.ShardCount, AccountCount: genesis.DevelopmentAccountCount, Fee: genesis.Parameters.Fee, Supply: genesis.Supply,
		AccountPrice: genesis.Parameters.AccountPrice, InitialShardCount: genesis.Parameters.InitialShardCount,
	})

	before, err := r.runAudit(ctx, PhaseBefore)
	if err != nil {
		return nil, err
	}
	r.firstFee = r.client.GetRules().Fee
	if options.SelectStartTime != nil {
		if r.selectedStartTime, err = options.SelectStartTime(); err != nil {
			return nil, err
		}
	}
	report, outcomes, err := r.measureLoad(ctx)
	if err != nil {
		return nil, err
	}
	if options.Outcomes != nil {
		if err := writeOutcomes(options.Outcomes, outcomes); err != nil {
			return nil, fmt.Errorf("write the outcomes: %w", err)
		}
	}
	report.addViolations(before.CheckSupply(), checkResolved(outcomes), r.chains.err)
	r.checkLedger(ctx, report, before, outcomes)
	status, err := options.Cluster.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	assignments := collectAssignments(status, options.IgnoredValidators)
	report.addViolations(checkAssignments(assignments)...)
	for _, record := range assignments {
		r.history.writeRecord(record)
	}
	r.history.writeRecord(&Record{Type: RecordEnd})
	return report, nil
}

func (r *runner) runAudit(ctx context.Context, phase string) (*audit.Report, error) {
	fmt.Fprintf(r.options.Progress, "Auditing the ledger %s the load\n", phase)
	ctx, cancel := context.WithTimeoutCause(ctx, r.options.AuditTimeout, fmt.Errorf("audit timeout of %v expired", r.options.AuditTimeout))
	defer cancel()
	tokens := r.options.Cluster.GetRecentTokens(ctx)
	for _, other := range r.clients[1:] { // The audit must reflect the transfers that they have seen.
		heads, err := other.GetHeads(ctx)
		if err != nil {
			return nil, fmt.Errorf("audit %s the load: %w", phase, err)
		}
		for _, head := range heads.Headers {
			tokens = append(tokens, receipt.NewHeightToken(0, head.Shard, head.Height))
		}
	}
	result, err := audit.Run(ctx, r.client, r.options.Cluster.Genesis, r.accounts, tokens...)
	if err != nil {
		return nil, fmt.Errorf("audit %s the load: %w", phase, err)
	}
	r.history.writeRecord(&Record{
		Type: RecordAudit, Phase: phase, RootHeight: result.RootHeight, Heights: result.Heights,
		AccountCount: result.AccountCount, BalanceSum: result.BalanceSum, Supply: result.Supply, MovedSlots: result.MovedSlots,
	})
	return result, nil
}

// warmUpClient lets the client learn the current epoch and members, which may have changed since the audit
// began. It leaves half of warmUpLead for starting the load.
func (r *runner) warmUpClient(ctx context.Context) error {
	waitUntil(ctx, r.selectedStartTime.Add(-warmUpLead))
	ctx, cancel := context.WithTimeout(ctx, r.options.AuditTimeout)
	defer cancel()
	for {
		for _, sender := range r.clients {
			if _, err := sender.GetHeads(ctx); err != nil {
				return err
			}
		}
		if time.Until(r.selectedStartTime) < warmUpLead/2 {
			return nil
		}
		realtime.Sleep(ctx, warmUpInterval)
	}
}

// prepareLoad returns shortly before the start time.
func (r *runner) prepareLoad(ctx context.Context) (*load, error) {
	sender := &load{runner: r, initialFee: r.client.GetFees(1), calls: callCounter{byURL: make(map[string]int)}, runID: newRandomID(), rows: r.options.Schedule.sortRows()}
	if r.options.SigningTime > 0 {
		r.selectedStartTime = cmp.Or(r.selectedStartTime, time.Now().Add(r.options.SigningTime+warmUpLead/2))
	}
	sender.startTime = r.selectedStartTime
	signingCtx, cancel := context.WithTimeout(ctx, r.options.SigningTime)
	defer cancel()
	if sender.signAhead(signingCtx); len(sender.signatures) > 0 {
		fmt.Fprintf(r.options.Progress, "Signed %d transfers before the load\n", min(len(sender.signatures)*signingBatchSize, len(sender.rows)))
	}
	return sender, r.warmUpClient(ctx)
}

// measureLoad sends the schedule, and returns a report without the results of the checks.
func (r *runner) measureLoad(ctx context.Context) (*Report, []Outcome, error) {
	sender, err := r.prepareLoad(ctx)
	if err != nil {
		return nil, nil, err
	}
	reads, err := newReadSampler(ctx, r.options, r.accounts, r.history)
	if err != nil {
		return nil, nil, err
	}
	defer reads.close()
	if r.chains, err = newSpendChains(r); err != nil {
		return nil, nil, err
	}
	defer r.chains.close()
	c := r.options.Cluster
	// A slow validator's answer must not delay the load.
	var startUsage usageSample
	var sampler errgroup.Group
	sampler.Go(func() (err error) {
		waitUntil(ctx, r.selectedStartTime)
		startUsage, err = sampleUsage(ctx, c)
		return err
	})
	firstEpoch := r.client.GetCheckpoint().Epoch
	fmt.Fprintf(r.options.Progress, "Sending %d transfers over %v\n", len(r.options.Schedule), r.options.Schedule.getDuration().Round(time.Millisecond))
	sender.reads = reads
	if err := sender.run(ctx); err != nil {
		return nil, nil, err
	}
	endUsage, err := sampleUsage(ctx, c)
	if err := errors.Join(err, sampler.Wait()); err != nil {
		return nil, nil, err
	}
	report := buildReport(r.options.Schedule, sender.outcomes, countUsedShards(sender.outcomes, &c.Genesis.Parameters))
	report.ReshuffleCount = int(r.client.GetCheckpoint().Epoch - firstEpoch)
	report.SendLagP99Millis = sender.sendLags.computePercentileMillis(99)
	report.measureReshuffles(r.options.Schedule, sender.switchOffsets)
	report.measureUsage(startUsage, endUsage, sender.calls.byURL)
	return report, sender.outcomes, nil
}

// checkLedger audits the ledger after the load, and compares it with the supply and the outcomes.
func (r *runner) checkLedger(ctx context.Context, report *Report, before *audit.Report, outcomes []Outcome) {
	after, err := r.runAudit(ctx, PhaseAfter)
	if err != nil {
		report.addViolations(err)
		return
	}
	report.Audit = after
	report.addViolations(after.CheckSupply())
	if !r.options.SkipReplay {
		expected := replayOutcomes(before.Balances, r.options.Schedule, outcomes, r.firstFee, r.client.GetRules().Fee)
		for funder, debit := range r.chains.funderDebits {
			expected[funder].lowest -= debit.amount
			for range debit.feeCount {
				expected[funder].subtractFee(r.firstFee, r.client.GetRules().Fee)
			}
		}
		report.addViolations(checkBalances(expected, after.Balances))
	}
	if r.history.isEnabled() {
		r.recordAccounts(before, after)
	}
}

func (r *runner) recordAccounts(before, after *audit.Report) {
	isUsed := make([]bool, len(before.Balances))
	for _, entry := range r.options.Schedule {
		isUsed[entry.Payer], isUsed[entry.Payee] = true, true
	}
	for funder := range r.chains.funderDebits {
		isUsed[funder] = true
	}
	for index := range isUsed {
		if isUsed[index] {
			r.history.writeRecord(&Record{
				Type: RecordAccount, Account: uint64(index), Shard: r.client.GetShard(r.accounts.GetAddress(uint32(index))),
				InitialBalance: before.Balances[index], Balance: after.Balances[index],
			})
		}
	}
}

// countUsedShards returns the number of shards that were active at genesis, or have served one of outcomes.
func countUsedShards(outcomes []Outcome, parameters *protocol.Parameters) int {
	count := parameters.GetInitialShardCount()
	for index := range outcomes {
		count = max(count, int(outcomes[index].PayerShard)+1, int(outcomes[index].PayeeShard)+1)
	}
	return count
}
