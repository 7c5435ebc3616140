package protocol_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/merkle"
	"github.com/salvora/salvora/protocol"
)

var updateVectors = flag.Bool("update", false, "rewrite testdata/vectors.json after an intended format change")

// readVectors returns a file of test vectors. A change to one breaks stored data and clients.
func readVectors(t *testing.T, path string) (vectors map[string]string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &vectors))
	return vectors
}

func TestStateProofVectors(t *testing.T) {
	var (
		header                                 protocol.ShardHeader
		transfer                               protocol.Transfer
		absentAddress                          protocol.Address
		payerProof, absenceProof, outcomeProof protocol.StateProof
	)
	vectors := readVectors(t, "testdata/state_vectors.json")
	for name, value := range map[string]codec.Value{
		"header": &header, "transfer": &transfer, "absent_address": &absentAddress,
		"payer_balance_proof": &payerProof, "absent_balance_proof": &absenceProof, "outcome_proof": &outcomeProof,
	} {
		data, err := hex.DecodeString(vectors[name])
		require.NoError(t, err, name)
		require.NoError(t, codec.Decode(data, value), name)
	}

	account, _, err := payerProof.VerifyAccount(&header, transfer.Payer)
	require.NoError(t, err)
	require.Equal(t, protocol.Account{Balance: 999_700, DebitCount: 1}, account)

	_, exists, err := absenceProof.VerifyAccount(&header, absentAddress)
	require.NoError(t, err)
	require.False(t, exists)

	outcome, _, err := outcomeProof.VerifyOutcome(&header, transfer.Payer, transfer.Key())
	require.NoError(t, err)
	require.Equal(t, &protocol.Outcome{
		Key: transfer.Key(), BodyHash: transfer.BodyHash(), Timestamp: header.Timestamp, AnchorTime: transfer.AnchorTime, DebitIndex: 1, DestinationMask: 0b10,
	}, outcome)
}

func TestEncodingVectors(t *testing.T) {
	encode := func(value codec.Value) string { return hex.EncodeToString(codec.Encode(value)) }
	network, transfer, outcome := getExampleNetwork(), newExampleTransfer(), newExampleOutcome()
	shardBlock, rootBlock, genesis := newExampleShardBlock(), newExampleRootBlock(), newExampleGenesis()
	reference := shardBlock.Header.Reference()
	provedBody := protocol.ShardBody{
		Debits: shardBlock.Body.Debits, Payouts: transfer.Payments[:1],
		SlotImport: new(protocol.SlotImport), WitnessHash: &protocol.Hash{7},
	}
	actual := map[string]string{
		"address":                transfer.Payer.String(),
		"address_hash":           transfer.Payer.Hash().String(),
		"transfer":               encode(transfer),
		"transfer_key":           transfer.Key().String(),
		"transfer_body_hash":     transfer.BodyHash().String(),
		"ancestor_proof":         encode(&protocol.AncestorProof{Hash: protocol.Hash{12}, Path: newExampleAncestors().Prove(2)}),
		"outcome":                encode(outcome),
		"outcome_hash":           outcome.Hash().String(),
		"empty_list_root":        merkle.NewTree(nil).Root().String(),
		"body_proof":             encode(&protocol.BodyProof{Body: provedBody, Path: merkle.NewTree(provedBody.ComputePayloadLeaves()).Prove(0)}),
		"body_payload_root":      provedBody.Hash().String(),
		"shard_block":            encode(shardBlock),
		"shard_body_hash":        shardBlock.Body.Hash().String(),
		"shard_header_hash":      reference.Hash.String(),
		"root_block":             encode(rootBlock),
		"root_header_hash":       rootBlock.Header.Hash().String(),
		"root_committee":         encode(newCommittee(0, 4)),
		"header_proof":           encode(newExampleHeaderProof(t)),
		"epoch_transition":       encode(newExampleTransition(t)),
		"genesis":                encode(genesis),
		"genesis_network_id":     genesis.NetworkID().String(),
		"genesis_shard_1_header": encode(genesis.GetShardHeader(1)),
		"shard_proposal_message": hex.EncodeToString(network.ShardProposalMessage(reference)),
		"shard_vote_message":     hex.EncodeToString(network.ShardVoteMessage(reference)),
		"timeout_message":        hex.EncodeToString(network.TimeoutMessage(protocol.Timeout{Shard: 1, Term: 3})),
		"delay_report_message":   hex.EncodeToString(network.DelayReportMessage(reference, []uint16{1, 20, 300, 0})),
		"beacon_message":         hex.EncodeToString(network.BeaconMessage(2)),
		"ready_message":          hex.EncodeToString(network.ReadyMessage(2, 1)),
		"root_nullify_message":   hex.EncodeToString(protocol.RootStatement{Kind: protocol.RootNullify, View: 9}.GetMessage(network, 2)),
	}
	codectest.RequireVectors(t, "testdata/vectors.json", actual, *updateVectors)
}

func FuzzTransfer(f *testing.F)        { codectest.Fuzz(f, newExampleTransfer()) }
func FuzzOutcome(f *testing.F)         { codectest.Fuzz(f, newExampleOutcome()) }
func FuzzShardBlock(f *testing.F)      { codectest.Fuzz(f, newExampleShardBlock()) }
func FuzzRootBlock(f *testing.F)       { codectest.Fuzz(f, newExampleRootBlock()) }
func FuzzHeaderProof(f *testing.F)     { codectest.Fuzz(f, newExampleHeaderProof(f)) }
func FuzzEpochTransition(f *testing.F) { codectest.Fuzz(f, newExampleTransition(f)) }
func FuzzGenesis(f *testing.F)         { codectest.Fuzz(f, newExampleGenesis()) }
func FuzzSlotTable(f *testing.F)       { codectest.Fuzz(f, protocol.NewSlotTable(3)) }
func FuzzToken(f *testing.F) {
	codectest.Fuzz(f, &protocol.Token{RootHeight: 1, Source: 2, Position: 3})
}
