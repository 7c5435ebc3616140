package bench

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/command/audit"
	"github.com/salvora/salvora/protocol"
)

const (
	maxParallelReads = 256
	readTimeout      = 10 * time.Second
)

// readSampler reads the accounts of some committed transfers, for the history. It has its own client, so
// only the tokens that it passes make a read reflect the transfer (S11).
type readSampler struct {
	ctx      context.Context
	client   *client.Client
	accounts *audit.AccountIndex
	history  *historyWriter
	limiter  *rate.Limiter
	reads    errgroup.Group
}

func newReadSampler(ctx context.Context, options *Options, accounts *audit.AccountIndex, history *historyWriter) (*readSampler, error) {
	reader, err := client.New(client.Options{Genesis: options.Cluster.Genesis})
	if err != nil {
		return nil, err
	}
	// Commits arrive a block at a time, so the burst holds one second of reads.
	limiter := rate.NewLimiter(rate.Limit(options.ReadRate), int(math.Ceil(options.ReadRate)))
	s := &readSampler{ctx: ctx, client: reader, accounts: accounts, history: history, limiter: limiter}
	s.reads.SetLimit(maxParallelReads)
	return s, nil
}

// offerTransfer starts a read of the payer (even rows) or payee of a committed entry, if the limits allow.
// It never blocks.
func (s *readSampler) offerTransfer(row int, entry Entry, tokens []protocol.Token) {
	if s.limiter.Burst() == 0 || !s.limiter.Allow() {
		return
	}
	s.reads.TryGo(func() error {
		s.readBalance(row, [...]uint32{entry.Payer, entry.Payee}[row%2], tokens)
		return nil
	})
}

func (s *readSampler) readBalance(row int, account uint32, tokens []protocol.Token) {
	ctx, cancel := context.WithTimeout(s.ctx, readTimeout)
	defer cancel()
	_, _ = recordRead(ctx, s.client, s.history, s.accounts.GetAddress(account), &Record{Row: row, Tokens: tokens, Account: uint64(account)})
}

// recordRead reads address with the tokens of record, and writes record with the result.
func recordRead(ctx context.Context, reader *client.Client, history *historyWriter, address protocol.Address, record *Record) (client.Balance, error) {
	record.Type, record.StartMicros = RecordRead, history.getMicros(time.Now())
	balance, err := reader.GetBalance(ctx, address, record.Tokens...)
	record.Balance, record.Held, record.Confirmed, record.Error = balance.Amount+balance.Held, balance.Held, balance.Confirmed, formatError(err)
	record.Shard, record.Height, record.RootHeight = balance.Shard, balance.Height, balance.RootHeight
	history.writeRecord(record)
	return balance, err
}

// close waits for the reads in flight.
func (s *readSampler) close() {
	_ = s.reads.Wait() // Failures are part of the history.
	s.client.Close()
}
