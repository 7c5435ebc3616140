// Package apimessage converts between protocol values and the API messages that validators and gateways both serve.
package apimessage

import (
	"cmp"
	"fmt"

	"github.com/salvora/salvora/internal/core/receipt"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// ParseHoldHash returns the hash of the hold that request names, or zero.
func ParseHoldHash(request *salvorav1.GetBalanceRequest) (protocol.Hash, error) {
	if request.GetHold() == "" {
		return protocol.Hash{}, nil
	}
	hold, err := protocol.ParseHold(request.GetHold())
	if err != nil {
		return protocol.Hash{}, err
	}
	if address, _ := protocol.ParseAddress(request.GetAddress()); address != hold.Payer { // The caller reports an invalid address.
		return protocol.Hash{}, fmt.Errorf("address is %.80q, expected the hold's payer %s", request.GetAddress(), hold.Payer)
	}
	return hold.Hash(), nil
}

// NewBalanceResponse returns the answer with the balance that proof shows.
func NewBalanceResponse(balance *receipt.Balance, proof []byte) *salvorav1.GetBalanceResponse {
	response := &salvorav1.GetBalanceResponse{
		Balance: balance.Amount.String(), Held: balance.Held.String(), Exists: balance.Exists, Shard: uint32(balance.Shard), Height: uint64(balance.Height),
		RootHeight: uint64(balance.RootHeight), AsOfMs: uint64(balance.Timestamp), Token: balance.GetToken().String(), Proof: proof,
	}
	if hold := balance.Hold; balance.HoldHash != (protocol.Hash{}) {
		response.Hold = &salvorav1.HoldState{
			IsOpen: hold.IsOpen(), Remaining: hold.Remaining.String(), ChargeReserve: hold.ChargeReserve.String(), Deposit: hold.Deposit.String(),
		}
	}
	return response
}

// EncodeHoldAction returns nil for a nil action.
func EncodeHoldAction(action *protocol.HoldAction) *salvorav1.HoldAction {
	if action == nil {
		return nil
	}
	message := &salvorav1.HoldAction{Kind: action.Kind.String(), Id: action.Terms.String(), IsFinal: action.IsFinal}
	if action.Kind == protocol.KindCapture {
		message.MaxCaptured = action.MaxCaptured.String()
	}
	if action.Voucher != nil {
		message.Voucher = action.Voucher.String()
	}
	return message
}

// ParseHoldAction is the inverse of EncodeHoldAction.
func ParseHoldAction(message *salvorav1.HoldAction) (*protocol.HoldAction, error) {
	action := &protocol.HoldAction{Kind: protocol.KindOpen, IsFinal: message.GetIsFinal()}
	for action.Kind.String() != message.GetKind() {
		if action.Kind++; action.Kind > protocol.KindVoid {
			return nil, fmt.Errorf("kind is %.20q, expected open, capture or void", message.GetKind())
		}
	}
	err := action.Terms.UnmarshalText([]byte(message.GetId()))
	if action.Kind == protocol.KindCapture || message.GetMaxCaptured() != "" {
		if amountErr := action.MaxCaptured.UnmarshalText([]byte(message.GetMaxCaptured())); amountErr != nil {
			err = cmp.Or(err, fmt.Errorf("max_captured: %w", amountErr))
		}
	}
	if message.GetVoucher() != "" {
		action.Voucher = new(protocol.Voucher)
		err = cmp.Or(err, action.Voucher.UnmarshalText([]byte(message.GetVoucher())))
	}
	return action, err
}
