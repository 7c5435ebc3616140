// Command goepochs serves the root chain of a network too large to run in a test: VALIDATORS, with a root of ROOT_SIZE, after
// EPOCHS. It holds every key and signs the headers itself. The transitions pass through the product's handler. It prints
// its URL, an account and the checkpoint of epoch 0.
package main

import (
	"context"
	"encoding/json"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/salvora/salvora/internal/core/ledger/ledgertest"
	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/internal/service/api"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/proto/salvora/v1/salvorav1connect"
	"github.com/salvora/salvora/protocol"
)

const epochDuration, epochHeights = 30 * time.Minute, 3600

func getValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

type chain struct {
	network    protocol.NetworkID
	secretKeys []*crypto.BLSSecretKey
	committees []protocol.Committee // By epoch.
	opening    protocol.Hash        // The latest closing block.
}

// signHeader returns a proof with a random quorum.
func (c *chain) signHeader(header protocol.RootHeader) protocol.RootProof {
	header.Network, header.View, header.Height = c.network, epochHeights, protocol.RootHeight(header.Epoch+1)*epochHeights
	if header.Opening = c.opening; header.Kind == protocol.RootClosing {
		c.opening = header.Hash()
	}
	members := c.committees[header.Epoch].Members
	proof := protocol.RootProof{Header: header, Certificate: protocol.Certificate{Signers: protocol.NewBitmap(len(members))}}
	var keys []*crypto.BLSSecretKey
	for _, seat := range rand.Perm(len(members))[:protocol.RootQuorum(len(members))] {
		proof.Certificate.Signers.Set(seat)
		keys = append(keys, c.secretKeys[members[seat]])
	}
	proof.Certificate.Signature = crypto.SumShares(keys).Sign(header.GetStatement(protocol.RootFinalize).GetMessage(c.network, header.Epoch))
	return proof
}

func main() {
	validatorCount, rootSize, epochCount := getValue(strconv.Atoi(os.Args[1])), getValue(strconv.Atoi(os.Args[2])), getValue(strconv.Atoi(os.Args[3]))
	ledger := ledgertest.NewNetwork(1, 1, 0)
	c := &chain{network: ledger.Config.Network, committees: make([]protocol.Committee, epochCount+1)}
	var publicKeys []crypto.BLSPublicKey
	for id := range validatorCount {
		key := crypto.NewBLSSecretKey([32]byte{byte(id), byte(id >> 8)})
		c.secretKeys, publicKeys = append(c.secretKeys, key), append(publicKeys, key.Public())
	}
	for epoch := range c.committees {
		committee := &c.committees[epoch]
		for _, id := range slices.Sorted(slices.Values(rand.Perm(validatorCount)[:rootSize])) {
			committee.Members, committee.Keys = append(committee.Members, protocol.ValidatorID(id)), append(committee.Keys, publicKeys[id])
		}
	}
	transitions := make([]*protocol.EpochTransition, epochCount)
	for epoch := range transitions {
		next, closeTime := c.committees[epoch+1], protocol.NewTimestamp(time.Now().Add(time.Duration(epoch-epochCount)*epochDuration))
		header := protocol.RootHeader{Epoch: protocol.Epoch(epoch), Kind: protocol.RootClosing, Timestamp: closeTime, NextCommittee: next.Hash()}
		transitions[epoch] = &protocol.EpochTransition{Proof: c.signHeader(header), Next: next}
	}

	mux, state, address := http.NewServeMux(), ledger.States[0], ledger.Accounts[0][0].Address
	mux.Handle("/", api.NewHandler(api.Config{Genesis: ledger.Genesis, GetTransitions: func(from protocol.Epoch, limit int) []*protocol.EpochTransition {
		return transitions[min(int(from), epochCount):min(int(from)+limit, epochCount)]
	}}))
	const procedure = salvorav1connect.LedgerServiceGetBalanceProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(context.Context, *salvorav1.GetBalanceRequest) (*salvorav1.GetBalanceResponse, error) {
		final := &protocol.HeaderProof{Header: *state.Header()}
		final.Header.Timestamp = 0
		tree := merkle.NewTree([]protocol.Hash{final.Header.Hash()})
		final.Path = tree.Prove(0)
		final.Root = c.signHeader(protocol.RootHeader{Epoch: protocol.Epoch(epochCount), Timestamp: protocol.NewTimestamp(time.Now()), HeadersRoot: tree.Root()})
		return &salvorav1.GetBalanceResponse{Proof: codec.Encode(getValue(receipt.NewBalanceProof(final, state, address)))}, nil
	}))
	checkpoint := receipt.Checkpoint{Network: c.network, Committee: c.committees[0]}
	getValue(0, json.NewEncoder(os.Stdout).Encode(map[string]any{"url": httptest.NewServer(api.AllowAnyOrigin(mux)).URL, "address": address, "checkpoint": checkpoint}))
	getValue(os.Stdin.Read(make([]byte, 1)))
}
