package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

// The examples give each field a distinct value, so that the test vectors detect a reordered field.

func getExampleNetwork() protocol.NetworkID { return protocol.NetworkID{0xaa, 15: 0xbb} }

func newExampleTransfer() *protocol.Transfer {
	key := protocol.DeriveDevelopmentKey(0)
	transfer := &protocol.Transfer{
		Network: getExampleNetwork(), Payer: key.Public(), ID: protocol.TransferID{7},
		AnchorTime: 1_700_000_000_000, MaxCharge: 2002, Reference: []byte("order 42"),
		Payments: []protocol.Payment{{Payee: protocol.DeriveDevelopmentKey(1).Public(), Amount: 300}},
	}
	transfer.Sign(key)
	return transfer
}

func newExampleOutcome() *protocol.Outcome {
	transfer := newExampleTransfer()
	return &protocol.Outcome{Key: transfer.Key(), BodyHash: transfer.BodyHash(), Timestamp: transfer.AnchorTime + 250, AnchorTime: transfer.AnchorTime, DebitIndex: 300, DestinationMask: 0b100}
}

func newExampleShardBlock() *protocol.ShardBlock {
	body := protocol.ShardBody{
		Deliveries: []*protocol.Delivery{{
			Source: 2, Height: 3, Start: 4,
			Batches:      [][]protocol.Payment{{{Payee: protocol.Address{5}, Amount: 6}}, {{Payee: protocol.Address{7}, Amount: 8}}},
			LaterBatches: []protocol.Hash{{9}}, Path: merkle.Path{Index: 1, Count: 3, Siblings: []protocol.Hash{{10}, {11}}},
		}},
		Transfers: []*protocol.Transfer{newExampleTransfer()}, Debits: []protocol.Debit{{Result: protocol.ResultInsufficientFunds, Index: 300, Fee: 2, AccountPrice: 1000}},
		Acknowledged: []protocol.Position{12, 0, 13},
	}
	header := protocol.ShardHeader{
		Network: getExampleNetwork(), Shard: 1, Epoch: 2, Term: 3, Height: 4, Parent: protocol.Hash{5}, RootHeight: 6, RootID: protocol.RootID{11},
		Timestamp: 1_700_000_000_000, Closing: true, TransferCount: 1,
		OutcomeRoot: protocol.Hash{7}, StateRoot: protocol.Hash{8}, OutboxRoot: protocol.Hash{9}, Fees: 10,
		Sent: []protocol.Position{20, 0, 300}, Cursors: []protocol.Position{40, 0, 6},
	}
	header.PayloadRoot, header.PayloadSize = body.ComputeHashAndSize()
	return &protocol.ShardBlock{Header: header, Body: body}
}

func newExampleRootBlock() *protocol.RootBlock {
	header := newExampleShardBlock().Header
	certificate := protocol.Certificate{Signers: protocol.Bitmap{0b0111}, Signature: crypto.BLSSignature{1}}
	body := protocol.RootBody{
		Headers: []*protocol.CertifiedHeader{{Header: header, Certificate: certificate}},
		Reports: []*protocol.VoteReport{{
			Block: header.Reference(), Votes: certificate, Delays: []uint16{1, 20, 300, 0}, LeaderSignature: crypto.BLSSignature{4},
		}},
		Ready: []*protocol.ReadyCertificate{{Epoch: 5, Shard: 6, Certificate: certificate}},
		Seed:  &crypto.BLSSignature{7},
	}
	return &protocol.RootBlock{Body: body, Header: protocol.RootHeader{
		Network: getExampleNetwork(), Epoch: 2, View: 9, Height: 7, Parent: protocol.Hash{1}, ParentView: 8,
		Timestamp: 1_700_000_000_250, Kind: protocol.RootClosing, BodyHash: body.Hash(), HeadersRoot: newExampleHeadersTree().Root(),
		NextCommittee: newCommittee(4, 2).Hash(), StateHash: protocol.Hash{3},
		ProtocolVersion: 4, ParametersHash: protocol.Hash{4}, AncestorsRoot: newExampleAncestors().Root(), Opening: protocol.Hash{5},
	}}
}

// newExampleAncestors is the tree of the blocks before the example root block.
func newExampleAncestors() *merkle.Tree {
	return merkle.NewTree([]protocol.Hash{{10}, {11}, {12}, {13}, {14}, {15}, {1}})
}

// newExampleHeadersTree has the example shard header as the head of shard 1 of 3.
func newExampleHeadersTree() *merkle.Tree {
	return merkle.NewTree([]protocol.Hash{{1}, newExampleShardBlock().Header.Hash(), {2}})
}

// newExampleHeaderProof proves the example shard header through a filler that newCommittee(0, 4) finalized.
func newExampleHeaderProof(t testing.TB) *protocol.HeaderProof {
	closing := newExampleRootBlock().Header
	filler := protocol.RootHeader{
		Network: closing.Network, Epoch: closing.Epoch, View: closing.View + 1, Height: closing.Height + 1,
		Parent: closing.Hash(), ParentView: closing.View, Timestamp: closing.Timestamp + 1, Kind: protocol.RootFiller,
	}
	return &protocol.HeaderProof{
		Header: newExampleShardBlock().Header,
		Path:   newExampleHeadersTree().Prove(1),
		Root: protocol.RootProof{
			Header: closing, Descendants: []protocol.RootHeader{filler}, Certificate: signRootVote(t, protocol.RootFinalize, &filler, 3),
		},
	}
}

func newExampleTransition(t testing.TB) *protocol.EpochTransition {
	return &protocol.EpochTransition{Proof: newExampleHeaderProof(t).Root, Next: *newCommittee(4, 2)}
}

func newExampleGenesis() *protocol.Genesis {
	genesis := &protocol.Genesis{
		Version: protocol.GenesisVersion, Timestamp: 1_700_000_000_000, Parameters: protocol.DefaultParameters(3, 2, 30*time.Second),
		Supply: 5 * protocol.DevelopmentBalance, DevelopmentAccountCount: 5,
		Shards: []protocol.GenesisShard{
			{StateRoot: protocol.Hash{1}, OutboxRoot: protocol.Hash{2}}, {StateRoot: protocol.Hash{3}, OutboxRoot: protocol.Hash{4}},
		},
	}
	genesis.Parameters.Development = true
	for id := range protocol.ValidatorID(3) {
		key := deriveVotingKey(id)
		genesis.Validators = append(genesis.Validators, protocol.ValidatorInfo{
			Identity: protocol.Address{byte(id)}, VotingKey: key.Public(), Possession: key.ProvePossession(),
			PeerAddress: fmt.Sprintf("node%d.test:7000", id), APIURL: fmt.Sprintf("https://node%d.test", id),
		})
	}
	return genesis
}

func deriveVotingKey(id protocol.ValidatorID) *crypto.BLSSecretKey {
	return crypto.NewBLSSecretKey([32]byte{byte(id)})
}

func newCommittee(firstID protocol.ValidatorID, seatCount int) *protocol.Committee {
	committee := new(protocol.Committee)
	for id := firstID; committee.Size() < seatCount; id++ {
		committee.Members, committee.Keys = append(committee.Members, id), append(committee.Keys, deriveVotingKey(id).Public())
	}
	return committee
}

// signCertificate returns the certificate of the first signerCount seats of committee.
func signCertificate(t testing.TB, committee *protocol.Committee, message []byte, signerCount int) protocol.Certificate {
	t.Helper()
	signers := protocol.NewBitmap(committee.Size())
	var signatures []crypto.BLSSignature
	for seat, id := range committee.Members[:signerCount] {
		signers.Set(seat)
		signatures = append(signatures, deriveVotingKey(id).Sign(message))
	}
	signature, err := crypto.NewBLS().Aggregate(signatures)
	require.NoError(t, err)
	return protocol.Certificate{Signers: signers, Signature: signature}
}

func signRootVote(t testing.TB, kind protocol.RootVoteKind, header *protocol.RootHeader, signerCount int) protocol.Certificate {
	t.Helper()
	return signCertificate(t, newCommittee(0, 4), header.GetStatement(kind).GetMessage(header.Network, header.Epoch), signerCount)
}
