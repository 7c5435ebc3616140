package simulator

import (
	"encoding/binary"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	meanHoldInterval = 500 * time.Millisecond
	// recentHoldCount is the number of latest holds that get captures and voids.
	recentHoldCount = 4
)

// simulatedHold is a hold whose open has been sent.
type simulatedHold struct {
	terms                       protocol.Hold
	payer, merchant, voucherKey *account
	payees                      []*account
}

// submitHoldTransfer does not wait for outcomes, so captures race with the open, each other, a void and the expiry.
func (w *workload) submitHoldTransfer() {
	random := w.simulation.random
	if len(w.holds) == 0 || random.IntN(5) == 0 {
		w.submitOpen()
		return
	}
	h := drawElement(random, w.holds[max(len(w.holds)-recentHoldCount, 0):])
	if random.IntN(4) == 0 {
		h = drawElement(random, w.holds)
	}
	transfer := w.newHoldTransfer(h.payer, protocol.HoldAction{Kind: protocol.KindVoid, Terms: h.terms})
	var payees []*account
	if random.IntN(8) > 0 {
		drawPart := func(divisor int) protocol.Amount {
			return protocol.Amount(1 + random.IntN(int(h.terms.Amount)/divisor))
		}
		payees = drawSubset(random, h.payees, len(h.payees))
		for _, payee := range payees {
			transfer.Payments = append(transfer.Payments, protocol.Payment{Payee: payee.address, Amount: drawPart(4)})
		}
		action := transfer.Hold
		action.Kind, action.IsFinal, action.MaxCaptured = protocol.KindCapture, random.IntN(8) == 0, max(h.terms.Amount-drawPart(4)+1, transfer.Total())
		if h.terms.VoucherKey != nil {
			action.Voucher = protocol.SignVoucher(h.voucherKey.key, &h.terms, 1, action.MaxCaptured)
		}
		transfer.MaxCharge = w.getMaxFee() * protocol.Amount(len(payees))
	}
	transfer.Sign(h.merchant.key)
	w.submitSigned(transfer, h.payer, payees)
}

func (w *workload) submitOpen() {
	random := w.simulation.random
	h := &simulatedHold{payer: w.drawPayer(), merchant: drawElement(random, w.accounts), voucherKey: drawElement(random, w.accounts), payees: drawSubset(random, w.accounts, 3)}
	transfer := w.newHoldTransfer(h.payer, protocol.HoldAction{Kind: protocol.KindOpen})
	h.terms = protocol.Hold{
		Payer: transfer.Payer, OpenID: transfer.ID, OpenTime: transfer.AnchorTime, CaptureKey: h.merchant.address,
		Expiry:        w.simulation.world.Now().Add(drawElement(random, []time.Duration{time.Millisecond, time.Hour})),
		Amount:        protocol.Amount(4 + random.IntN(drawElement(random, []int{1000, protocol.DevelopmentBalance}))),
		ChargeReserve: protocol.Amount(random.IntN(10)),
	}
	for _, payee := range h.payees {
		h.terms.Payees = append(h.terms.Payees, payee.address)
	}
	if random.IntN(2) == 0 {
		h.terms.VoucherKey = &h.voucherKey.address
	}
	transfer.Hold.Terms, transfer.MaxCharge, w.holds = h.terms, w.getMaxFee(), append(w.holds, h)
	transfer.Sign(h.payer.key)
	w.submitSigned(transfer, h.payer, nil)
}

func (w *workload) newHoldTransfer(payer *account, action protocol.HoldAction) *protocol.Transfer {
	s := w.simulation
	validity := drawDuration(s.random, 2*time.Second, 30*time.Second)
	transfer := &protocol.Transfer{Network: s.chain.GetLatest().Network, Payer: payer.address, AnchorTime: protocol.GetAnchorTime(s.world.Now().Add(validity)), Hold: &action}
	binary.BigEndian.PutUint64(transfer.ID[8:], uint64(len(w.submissions))+1)
	return transfer
}
