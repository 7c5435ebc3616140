package main

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/crypto/edbulk"
	"github.com/salvora/salvora/internal/platform/parallel"
)

// Offsets in a transfer. A transaction is a concatenation of transfers.
const (
	payeeOffset     = 32
	amountOffset    = 64
	idOffset        = 72
	expiryOffset    = 88
	signatureOffset = 96
	transferSize    = 160
)

// cryptoBatchSize is the number of keys or signatures that one core processes at a time.
const cryptoBatchSize = 1024

var errInvalidSignature = errors.New("invalid transfer signature")

type transfer []byte

func (t transfer) getPayer() []byte  { return t[:payeeOffset] }
func (t transfer) getPayee() []byte  { return t[payeeOffset:amountOffset] }
func (t transfer) getAmount() uint64 { return binary.LittleEndian.Uint64(t[amountOffset:]) }
func (t transfer) getExpiry() int64  { return int64(binary.LittleEndian.Uint64(t[expiryOffset:])) }
func (t transfer) getHash() [32]byte { return sha256.Sum256(t[:signatureOffset]) }

func isWellFormed(transaction []byte) bool {
	return len(transaction) > 0 && len(transaction)%transferSize == 0
}

func listTransfers(transactions [][]byte) (transfers []transfer) {
	for _, transaction := range transactions {
		transfers = slices.AppendSeq(transfers, slices.Chunk(transfer(transaction), transferSize))
	}
	return transfers
}

// verifyTransactions checks all signatures in batches, on all cores.
func verifyTransactions(ctx context.Context, transactions [][]byte) error {
	transfers := listTransfers(transactions)
	var isInvalid atomic.Bool
	err := parallel.RunBatches(ctx, len(transfers), cryptoBatchSize, func(start, end int) {
		entries := make([]crypto.SignedHash, end-start)
		for index, t := range transfers[start:end] {
			entries[index] = crypto.SignedHash{PublicKey: [32]byte(t.getPayer()), Message: t.getHash(), Signature: [64]byte(t[signatureOffset:])}
		}
		if len(crypto.VerifyBatch(entries)) > 0 {
			isInvalid.Store(true)
		}
	})
	if isInvalid.Load() {
		return errInvalidSignature
	}
	return err
}

func deriveSeed(account int) (seed [32]byte) {
	binary.LittleEndian.PutUint64(seed[:], uint64(account))
	return seed
}

func deriveAddresses(ctx context.Context, accountCount int) ([][32]byte, error) {
	addresses := make([][32]byte, accountCount)
	return addresses, parallel.RunBatches(ctx, accountCount, cryptoBatchSize, func(start, end int) {
		seeds := make([][32]byte, end-start)
		for index := range seeds {
			seeds[index] = deriveSeed(start + index)
		}
		copy(addresses[start:], edbulk.DerivePublicKeys(seeds))
	})
}
