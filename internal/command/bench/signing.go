package bench

import (
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/salvora/protocol"
)

// signAhead fills l.signatures on all cores, in the order of sending, until ctx ends.
func (l *load) signAhead(ctx context.Context) {
	var signers errgroup.Group
	signers.SetLimit(runtime.GOMAXPROCS(0))
	for rows := range slices.Chunk(l.rows, signingBatchSize) {
		if ctx.Err() != nil {
			break
		}
		signatures := make([][64]byte, len(rows))
		l.signatures = append(l.signatures, signatures)
		signers.Go(func() error {
			for index, transfer := range l.signTransfers(rows, 0) {
				signatures[index] = transfer.Signature
			}
			return nil
		})
	}
	_ = signers.Wait() // No signer fails.
}

// prepareBatch returns the signed transfers of the batch that begins at l.rows[start].
func (l *load) prepareBatch(start int) []*protocol.Transfer {
	rows, batch := l.rows[start:min(start+signingBatchSize, len(l.rows))], start/signingBatchSize
	if batch >= len(l.signatures) {
		return l.signTransfers(rows, protocol.NewTimestamp(time.Now()))
	}
	transfers := l.buildTransfers(rows, 0)
	for index, transfer := range transfers {
		transfer.Signature = l.signatures[batch][index]
	}
	l.signatures[batch] = nil
	return transfers
}

// buildTransfers returns unsigned transfers whose validity starts at their scheduled time, or at minTime if that is later.
func (l *load) buildTransfers(rows []int, minTime protocol.Timestamp) []*protocol.Transfer {
	transfers, maxCharge := make([]*protocol.Transfer, len(rows)), l.initialFee
	if minTime > 0 { // It is signed now, and not ahead.
		maxCharge = l.client.GetFees(1)
	}
	for index, row := range rows {
		entry := l.options.Schedule[row]
		transfers[index] = &protocol.Transfer{
			Network: l.client.GetNetworkID(), Payer: l.accounts.GetAddress(entry.Payer), ID: l.runID,
			AnchorTime: protocol.GetAnchorTime(max(minTime, protocol.NewTimestamp(l.getScheduledTime(row))).Add(l.options.Validity)),
			MaxCharge:  maxCharge,
			Payments:   []protocol.Payment{{Payee: l.accounts.GetAddress(entry.Payee), Amount: entry.Amount}},
		}
		binary.BigEndian.PutUint64(transfers[index].ID[8:], uint64(row))
	}
	return transfers
}

func (l *load) signTransfers(rows []int, minTime protocol.Timestamp) []*protocol.Transfer {
	transfers, payers := l.buildTransfers(rows, minTime), make([]uint64, len(rows))
	for index, row := range rows {
		payers[index] = uint64(l.options.Schedule[row].Payer)
	}
	protocol.SignDevelopmentTransfers(transfers, payers)
	return transfers
}
