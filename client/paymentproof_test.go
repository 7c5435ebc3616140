package client_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/client"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/query/querytest"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

func TestS10PaymentProofShowsOnlyItsCommittedTransfer(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	checkpoint := c.GetCheckpoint()
	paid, err := c.Pay(f.ctx, f.payer, f.payee.Public(), 25)
	require.NoError(t, err)
	proof, err := c.ProvePayment(f.ctx, paid.Transfer)
	require.NoError(t, err)
	transfer, _, err := client.VerifyPayment(proof, checkpoint)
	require.NoError(t, err)
	require.Equal(t, paid.Transfer.BodyHash(), transfer.BodyHash())

	const stride = 7
	for _, field := range [][]byte{proof.Transfer, proof.HeaderProof, proof.TransferProof} {
		for index := 0; index < len(field); index += stride {
			field[index] ^= 1
			_, _, err := client.VerifyPayment(proof, checkpoint)
			require.Error(t, err, "byte %d of %d", index, len(field))
			field[index] ^= 1
		}
	}

	rejected, err := c.Pay(f.ctx, f.payer, f.payee.Public(), 2*initialBalance)
	require.ErrorIs(t, err, client.ErrRejected)
	_, err = c.ProvePayment(f.ctx, rejected.Transfer)
	require.ErrorContains(t, err, "is rejected")
	proof.Transfer = codec.Encode(rejected.Transfer)
	response, err := f.newHonestService().AwaitStatus(f.ctx, &salvorav1.AwaitStatusRequest{
		Form: &salvorav1.AwaitStatusRequest_EncodedTransfer{EncodedTransfer: proof.Transfer}, WaitFor: salvorav1.Status_STATUS_COMMITTED,
	})
	require.NoError(t, err)
	proof.HeaderProof, proof.TransferProof = response.GetResult().GetHeaderProof(), response.GetResult().GetTransferProof()
	_, _, err = client.VerifyPayment(proof, checkpoint)
	require.ErrorContains(t, err, "the transfer is rejected")
	proof.Version++
	_, _, err = client.VerifyPayment(proof, checkpoint)
	require.ErrorContains(t, err, "payment_proof_version is 5, expected 4")
}

func TestAwaitOutcomeDoesNotSendTheTransfer(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	c := f.newClient(client.Options{})
	transfer, err := c.NewTransfer(f.payer, nil, protocol.Payment{Payee: f.payee.Public(), Amount: 25})
	require.NoError(t, err)
	transfer.AnchorTime = protocol.GetAnchorTime(protocol.NewTimestamp(time.Now().Add(time.Second)))
	transfer.Sign(f.payer)
	_, err = c.AwaitOutcome(f.ctx, transfer)
	require.ErrorIs(t, err, client.ErrExpired)
}

func FuzzVerifyPayment(f *testing.F) {
	seed, err := json.Marshal(receipt.NewPaymentProof(new(protocol.Transfer), new(protocol.HeaderProof), new(receipt.TransferProof)))
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		proof, err := receipt.ReadPaymentProof(bytes.NewReader(text))
		if err == nil {
			_, _, err = client.VerifyPayment(proof, client.Checkpoint{})
		}
		require.Error(t, err)
	})
}
