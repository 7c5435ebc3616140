package api

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/salvora/internal/apimessage"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/service/ancestry"
	"github.com/salvora/salvora/internal/service/query"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

// jsonCodec differs from Connect's in three ways. It keeps the field names of the .proto file. It emits
// zero values, such as shard 0. It refuses unknown fields, so a misspelled `after` cannot cause a stale read.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

func newInvalidArgument(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }

// convertError gives an error of the query loop its code. Connect itself converts context errors.
func convertError(err error) error {
	switch {
	case connect.CodeOf(err) != connect.CodeUnknown:
	case errors.Is(err, query.ErrBusy):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, query.ErrPruned):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, protocol.ErrForked):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, query.ErrOutOfRange), errors.Is(err, receipt.ErrBeyondHorizon):
		return connect.NewError(connect.CodeOutOfRange, err)
	case errors.Is(err, query.ErrUnavailable), errors.Is(err, ancestry.ErrUnavailable), errors.Is(err, receipt.ErrBehind):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}

// transferRequest is the common part of SubmitRequest and AwaitStatusRequest.
type transferRequest interface {
	GetTransfer() *salvorav1.Transfer
	GetEncodedTransfer() []byte
	GetWaitFor() salvorav1.Status
	GetTimeoutMs() uint32
}

func parseTransfer(request transferRequest) (*protocol.Transfer, error) {
	message, transfer := request.GetTransfer(), new(protocol.Transfer)
	if encoded := request.GetEncodedTransfer(); len(encoded) > 0 {
		return transfer, codec.Decode(encoded, transfer)
	}
	if message == nil {
		return nil, errors.New("transfer or encoded_transfer is required")
	}
	if message.GetAnchorTimeMs() == 0 {
		return nil, errors.New("anchor_time_ms is required")
	}
	transfer.AnchorTime, transfer.Reference = protocol.Timestamp(message.GetAnchorTimeMs()), message.GetReference()
	err := cmp.Or(
		transfer.Network.UnmarshalText([]byte(message.GetNetworkId())),
		wrapFieldError("payer", transfer.Payer.UnmarshalText([]byte(message.GetPayer()))),
		transfer.ID.UnmarshalText([]byte(message.GetId())),
		wrapFieldError("max_charge", transfer.MaxCharge.UnmarshalText([]byte(message.GetMaxCharge()))),
	)
	if signature := message.GetSignature(); signature != "" {
		err = cmp.Or(err, crypto.DecodeHex(transfer.Signature[:], []byte(signature), "signature"))
	}
	if message.GetHold() != nil {
		var holdErr error
		transfer.Hold, holdErr = apimessage.ParseHoldAction(message.GetHold())
		err = cmp.Or(err, wrapFieldError("hold", holdErr))
	}
	transfer.Payments = make([]protocol.Payment, len(message.GetPayments()))
	for index, payment := range message.GetPayments() {
		parsed := &transfer.Payments[index]
		paymentErr := cmp.Or(parsed.Payee.UnmarshalText([]byte(payment.GetPayee())), parsed.Amount.UnmarshalText([]byte(payment.GetAmount())))
		if paymentErr != nil {
			return nil, cmp.Or(err, fmt.Errorf("payment %d: %w", index, paymentErr))
		}
	}
	return transfer, err
}

func wrapFieldError(field string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", field, err)
}

func parseTokens(texts []string, shardCount int) ([]protocol.Token, error) {
	var tokens []protocol.Token
	for _, text := range texts {
		token, err := protocol.ParseToken(text)
		if err != nil {
			return nil, wrapFieldError("after", err)
		}
		tokens = append(tokens, token)
	}
	return tokens, wrapFieldError("after", receipt.ValidateTokens(tokens, shardCount))
}

func parseTimeout(milliseconds uint32) (time.Duration, error) {
	timeout := cmp.Or(time.Duration(milliseconds)*time.Millisecond, query.DefaultTimeout)
	if timeout > query.MaxTimeout {
		return 0, fmt.Errorf("timeout_ms %d exceeds the limit of %d", milliseconds, query.MaxTimeout.Milliseconds())
	}
	return timeout, nil
}

func parseWaitFor(status salvorav1.Status) (receipt.Status, error) {
	switch status {
	case salvorav1.Status_STATUS_UNSPECIFIED:
		return receipt.StatusPending, nil
	case salvorav1.Status_STATUS_PENDING, salvorav1.Status_STATUS_COMMITTED, salvorav1.Status_STATUS_SETTLED:
		return receipt.Status(status), nil
	}
	return 0, fmt.Errorf("wait_for is %s, expected STATUS_PENDING, STATUS_COMMITTED or STATUS_SETTLED", status)
}

func parseShard(shard uint32, shardCount int) (protocol.ShardID, error) {
	if shard >= uint32(shardCount) {
		return 0, fmt.Errorf("shard %d is not one of the %d shards", shard, shardCount)
	}
	return protocol.ShardID(shard), nil
}

// encodeOptional returns the encoding of value in one allocation, or nil for a nil value.
func encodeOptional[T any, P codec.Pointer[T]](value *T) (data []byte) {
	if value != nil {
		codec.WithEncoding(P(value).Code, func(encoding []byte) { data = append(data, encoding...) })
	}
	return data
}

func encodeHeads(proofs []*protocol.HeaderProof) []*salvorav1.ShardHead {
	heads := make([]*salvorav1.ShardHead, len(proofs))
	for index, proof := range proofs {
		heads[index] = encodeHead(proof)
	}
	return heads
}

func encodeHead(proof *protocol.HeaderProof) *salvorav1.ShardHead {
	return &salvorav1.ShardHead{Shard: uint32(proof.Header.Shard), Height: uint64(proof.Header.Height), Proof: encodeOptional(proof)}
}
