package simulator

import (
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/blockrecord"
	"github.com/salvora/salvora/internal/lab/checker"
	"github.com/salvora/salvora/protocol"
)

// history holds what the clients sent and accepted, for the independent history checker.
type history struct {
	simulation *simulation
	records    []checker.Record
}

func newHistory(s *simulation) *history {
	h := &history{simulation: s}
	h.addRecord(checker.Record{
		Type: checker.TypeStart, Version: checker.HistoryVersion,
		ShardCount: s.genesis.Genesis.Parameters.ShardCount, InitialShardCount: s.genesis.Genesis.Parameters.InitialShardCount,
		Fee: uint64(s.fee), Supply: uint64(s.genesis.Genesis.Supply),
		AccountCount: accountCount, AccountPrice: uint64(s.accountPrice),
	})
	return h
}

func (h *history) addRecord(record checker.Record) {
	record.TimeMicros = h.simulation.world.Elapsed().Microseconds()
	h.records = append(h.records, record)
}

func (h *history) recordSend(sent *submission) {
	record := checker.Record{Type: checker.TypeSend, Row: sent.row, ID: blockrecord.FormatID(sent.transfer), ValidUntilMillis: uint64(sent.ValidUntil), From: sent.payer.index}
	if sent.transfer.Hold != nil {
		record.Kind = sent.transfer.GetKind().String()
	}
	for index, payee := range sent.payees {
		if amount := uint64(sent.transfer.Payments[index].Amount); index == 0 {
			record.To, record.Amount = payee.index, amount
		} else {
			record.MorePayments = append(record.MorePayments, checker.RecordPayment{To: payee.index, Amount: amount})
		}
	}
	h.addRecord(record)
}

func (h *history) recordStatus(sent *submission, status receipt.Status, provingHeader *protocol.ShardHeader) {
	h.simulation.logger.Info("a client verified a status", "transfer", sent.row, "status", status)
	h.addRecord(checker.Record{
		Type: checker.TypeStatus, Row: sent.row, Status: status.String(), Shard: int(provingHeader.Shard), Height: uint64(provingHeader.Height),
	})
}

// balanceRead is a read in progress.
type balanceRead struct {
	clientIndex int
	holder      *account
	startTime   time.Duration
	writes      []*submission // Those that the client had seen committed at startTime.
}

// recordRead adds one record for each write that the read must reflect.
func (h *history) recordRead(read balanceRead, balance receipt.Balance) {
	for _, write := range read.writes {
		if write.payer == read.holder || slices.Contains(write.payees, read.holder) {
			h.addRecord(checker.Record{
				Type: checker.TypeRead, Row: write.row, Client: read.clientIndex, StartMicros: read.startTime.Microseconds(),
				Account: read.holder.index, Shard: int(balance.Shard), Height: uint64(balance.Height), Balance: uint64(balance.Amount + balance.Held),
				Held: uint64(balance.Held), RootHeight: uint64(balance.RootHeight), Confirmed: blockrecord.ConvertIntegers[uint64](balance.Confirmed),
			})
		}
	}
}

// checkPromises ends the history, and checks it against the final blocks.
func (h *history) checkPromises(blocks []*protocol.ShardBlock) error {
	h.addRecord(checker.Record{Type: checker.TypeEnd})
	input := checker.Input{Records: h.records}
	for _, block := range blocks {
		input.Blocks = append(input.Blocks, blockrecord.ConvertBlock(block))
	}
	report, err := checker.Check(input)
	if err != nil {
		return err
	}
	return report.Err()
}
