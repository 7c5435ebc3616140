package protocol

import (
	"context"
	"encoding/binary"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/edbulk"
	"github.com/salvora/salvora/internal/platform/parallel"
)

const (
	// DevelopmentBalance is the genesis balance of each development account.
	DevelopmentBalance = 1_000_000
	// derivationBatchSize is the number of public keys that share one field inversion.
	derivationBatchSize = 256
)

// DeriveDevelopmentKey returns the key of a development account. It is the same on every network and
// anyone can derive it, so it must never hold real funds.
func DeriveDevelopmentKey(index uint64) *SigningKey {
	return NewSigningKey(deriveDevelopmentSeed(index))
}

// DeriveDevelopmentAddresses calls visit for each of the first count development accounts, concurrently on
// all cores. Its only error is that of ctx.
func DeriveDevelopmentAddresses(ctx context.Context, count int, visit func(index int, address Address)) error {
	return parallel.RunBatches(ctx, count, derivationBatchSize, func(start, end int) {
		seeds := make([][32]byte, end-start)
		for offset := range seeds {
			seeds[offset] = deriveDevelopmentSeed(uint64(start + offset))
		}
		for offset, key := range edbulk.DerivePublicKeys(seeds) {
			visit(start+offset, key)
		}
	})
}

// SignDevelopmentTransfers signs each transfer, whose Payer must be the development account at the same
// position of payerIndices. It gives the signatures of Transfer.Sign in less time.
func SignDevelopmentTransfers(transfers []*Transfer, payerIndices []uint64) {
	requests := make([]edbulk.Request, len(transfers))
	for index, transfer := range transfers {
		requests[index] = edbulk.Request{Seed: deriveDevelopmentSeed(payerIndices[index]), PublicKey: transfer.Payer, Message: transfer.BodyHash()}
	}
	for index, signature := range edbulk.SignRequests(requests) {
		transfers[index].Signature = signature
	}
}

func deriveDevelopmentSeed(index uint64) [32]byte {
	return crypto.Sum(crypto.DomainDevelopmentKey, binary.BigEndian.AppendUint64(nil, index))
}
