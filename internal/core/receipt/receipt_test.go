package receipt_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/platform/crypto/cryptotest"
	"github.com/salvora/salvora/internal/service/query/querytest"
	"github.com/salvora/salvora/protocol"
)

// The fixture's transfer executes in shard 0 at commitHeight, and shard 1 applies its credit one block later.
const commitHeight = 2

type fixture struct {
	*querytest.Network
	t            testing.TB
	payer, payee *protocol.SigningKey
	transfer     *protocol.Transfer
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{Network: querytest.NewNetwork(t, querytest.Options{}), t: t}
	f.payer, f.payee = f.GetAccount(0, 0), f.GetAccount(1, 0)
	f.transfer = f.NewTransfer(f.payer, f.payee, 5)
	f.RunRounds(commitHeight - 1)
	require.NoError(t, f.Shards[0].QueueTransfer(f.transfer))
	require.NoError(t, f.Shards[0].QueueTransfer(f.NewTransfer(f.GetAccount(0, 1), f.GetAccount(0, 2), 1)))
	f.RunRounds(3)
	return f
}

func (f *fixture) proveHeader(shard protocol.ShardID, height protocol.Height) *protocol.HeaderProof {
	proof, found := f.Chain.Updates[height].ProveHeader(shard, height)
	require.True(f.t, found)
	return proof
}

func (f *fixture) proveInclusion() *receipt.TransferProof {
	execution := f.Shards[0].Executions[commitHeight]
	return &receipt.TransferProof{Outcome: execution.Outcomes[0], Path: execution.OutcomeTree.Prove(0)}
}

func (f *fixture) proveLookup(shard protocol.ShardID, height protocol.Height, payer *protocol.SigningKey, key protocol.TransferKey) *receipt.TransferProof {
	proof, err := f.Shards[shard].Executions[height].State.ProveOutcome(payer.Public(), key)
	require.NoError(f.t, err)
	return &receipt.TransferProof{State: proof}
}

func (f *fixture) provePayeeBalance(height protocol.Height) *receipt.BalanceProof {
	proof, err := receipt.NewBalanceProof(f.proveHeader(1, height), f.Shards[1].Executions[height].State, f.payee.Public())
	require.NoError(f.t, err)
	return proof
}

func (f *fixture) newLightClient() *receipt.LightClient {
	return receipt.NewLightClient(f.Chain.BLS, receipt.NewGenesisCheckpoint(f.Chain.Genesis))
}

func TestUnknownReportedAsFailedByLyingNode(t *testing.T) {
	f := newFixture(t)
	f.RunRounds(250)
	last, key := f.Chain.State.GetHead(0).Height, f.transfer.Key()
	require.Greater(t, f.Chain.State.GetHead(0).Timestamp, f.transfer.GetValidUntil())
	other := f.Shards[0].Executions[commitHeight]
	for name, test := range map[string]struct {
		final *protocol.HeaderProof
		proof *receipt.TransferProof
	}{
		"absence before the commit":    {f.proveHeader(0, 1), f.proveLookup(0, 1, f.payer, key)},
		"old absence with new header":  {f.proveHeader(0, last), f.proveLookup(0, 1, f.payer, key)},
		"absence from another shard":   {f.proveHeader(1, last), f.proveLookup(1, last, f.payee, key)},
		"outcome of another transfer":  {f.proveHeader(0, commitHeight), &receipt.TransferProof{Outcome: other.Outcomes[1], Path: other.OutcomeTree.Prove(1)}},
		"outcome under another header": {f.proveHeader(0, last), f.proveInclusion()},
	} {
		_, err := test.proof.Verify(test.final, new(receipt.NewSubject(f.transfer)))
		require.ErrorIs(t, err, protocol.ErrInvalidProof, name)
	}
}

// visitAlterations calls visit with each value that differs from original in one bit of its encoding.
func visitAlterations[T any, P codec.Pointer[T]](original *T, visit func(*T)) {
	data := codec.Encode(P(original))
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		if altered := new(T); codec.Decode(data, P(altered)) == nil {
			visit(altered)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

func TestS10NoAlteredProofVerifies(t *testing.T) {
	longtest.SkipIfShort(t)
	f := newFixture(t)
	final, subject := f.proveHeader(0, commitHeight), receipt.NewSubject(f.transfer)
	for _, proof := range []*receipt.TransferProof{f.proveInclusion(), f.proveLookup(0, commitHeight, f.payer, subject.Key)} {
		result, err := proof.Verify(final, &subject)
		require.NoError(t, err)
		require.Equal(t, receipt.StatusCommitted, result.Status)
		visitAlterations(proof, func(altered *receipt.TransferProof) {
			_, err := altered.Verify(final, &subject)
			require.ErrorIs(t, err, protocol.ErrInvalidProof)
		})
	}
	checkpoint := receipt.NewGenesisCheckpoint(f.Chain.Genesis)
	visitAlterations(f.provePayeeBalance(3), func(altered *receipt.BalanceProof) {
		err := receipt.NewLightClient(f.Chain.BLS, checkpoint).VerifyHeader(&altered.Final)
		if err == nil {
			_, err = altered.Verify(f.payee.Public(), nil)
		}
		require.Error(t, err)
	})
}

func TestS10EachRootCertificateIsVerifiedOnce(t *testing.T) {
	f := newFixture(t)
	bls := &cryptotest.CountingBLS{BLS: f.Chain.BLS}
	light := receipt.NewLightClient(bls, receipt.NewGenesisCheckpoint(f.Chain.Genesis))
	require.NoError(t, light.VerifyHeader(f.proveHeader(0, 2)))
	require.NoError(t, light.VerifyHeader(f.proveHeader(1, 2)))
	require.Equal(t, 1, bls.VerifyCount)

	forged := f.proveHeader(0, 2)
	forged.Root.Header.Timestamp++
	require.ErrorIs(t, light.VerifyHeader(forged), protocol.ErrInvalidProof)
}

func TestS10LightClientFollowsEpochs(t *testing.T) {
	f := newFixture(t)
	f.IsReshuffling = true
	f.RunRounds(100)
	light, newest := f.newLightClient(), f.proveHeader(0, 100)
	require.ErrorIs(t, light.VerifyHeader(newest), receipt.ErrFutureEpoch)
	require.ErrorIs(t, light.ApplyTransition(f.Transitions[1]), protocol.ErrInvalidProof)
	visitAlterations(f.Transitions[0], func(altered *protocol.EpochTransition) { require.Error(t, light.ApplyTransition(altered)) })
	for _, transition := range f.Transitions {
		require.NoError(t, light.ApplyTransition(transition))
	}
	require.NoError(t, light.VerifyHeader(newest))
	require.ErrorIs(t, light.VerifyHeader(f.proveHeader(0, 1)), receipt.ErrRetiredEpoch)

	light.ConfirmHeader(&newest.Root.Header)
	data, err := json.Marshal(light.GetCheckpoint())
	require.NoError(t, err)
	var checkpoint receipt.Checkpoint
	require.NoError(t, json.Unmarshal(data, &checkpoint))
	require.NoError(t, checkpoint.Validate(f.Chain.State.Network))
	require.ErrorIs(t, checkpoint.Validate(protocol.NetworkID{}), protocol.ErrWrongNetwork)
	require.NoError(t, receipt.NewLightClient(f.Chain.BLS, checkpoint).VerifyHeader(newest))
}

// Both chains of a fork can have the same committee, so the certificate is valid.
func TestS10HeaderAfterAnotherTransitionIsRefused(t *testing.T) {
	f := newFixture(t)
	f.IsReshuffling = true
	f.RunRounds(100)
	light, proof := f.newLightClient(), *f.proveHeader(0, 100)
	header := &proof.Root.Header
	for _, transition := range f.Transitions[:header.Epoch] {
		require.NoError(t, light.ApplyTransition(transition))
	}
	verifyWithOpening := func(opening protocol.Hash) error {
		header.Opening = opening
		message := header.GetStatement(protocol.RootFinalize).GetMessage(header.Network, header.Epoch)
		proof.Root.Certificate = f.Chain.Sign(&f.Transitions[header.Epoch-1].Next, message)
		return light.VerifyHeader(&proof)
	}
	require.NoError(t, verifyWithOpening(header.Opening))
	require.ErrorIs(t, verifyWithOpening(protocol.Hash{1}), protocol.ErrInvalidProof)
}

func TestS11OmittedCreditIsDetected(t *testing.T) {
	f := newFixture(t)
	result, err := f.proveInclusion().Verify(f.proveHeader(0, commitHeight), new(receipt.NewSubject(f.transfer)))
	require.NoError(t, err)
	session := receipt.NewSession(2)
	session.AddTokens(result.Tokens)

	_, err = f.provePayeeBalance(commitHeight).Verify(f.payee.Public(), session.GetTokens(1))
	require.ErrorIs(t, err, receipt.ErrBehind)
	balance, err := f.provePayeeBalance(commitHeight+1).Verify(f.payee.Public(), session.GetTokens(1))
	require.NoError(t, err)
	require.EqualValues(t, protocol.DevelopmentBalance+5, balance.Amount)
}

func TestStateRunsBackwardsBetweenConcurrentReads(t *testing.T) {
	session := receipt.NewSession(2)
	require.NoError(t, session.AcceptRead(protocol.Address{}, receipt.Balance{Shard: 1, Height: 4, RootHeight: 7}))
	require.ErrorIs(t, session.AcceptRead(protocol.Address{}, receipt.Balance{Shard: 1, Height: 4, RootHeight: 6}), receipt.ErrBehind)
	require.NoError(t, session.AcceptRead(protocol.Address{}, receipt.Balance{Shard: 0, Height: 3}))

	credit := protocol.Token{Source: 0, Destination: 1, Position: 9}
	tokens := session.GetTokens(1, credit, receipt.NewHeightToken(0, 1, 2), receipt.NewHeightToken(0, 0, 50))
	require.Equal(t, []protocol.Token{credit, receipt.NewHeightToken(7, 1, 4)}, tokens)
	require.Len(t, session.GetTokens(1), 1, "an unverified token entered the session")
}

func TestSanitizeReason(t *testing.T) {
	require.Equal(t, "[2Jqueue is full", receipt.SanitizeReason("\x1b[2Jqueue is\xff full\n"))
	require.Equal(t, strings.Repeat("€", 85), receipt.SanitizeReason(strings.Repeat("€", 100)))
}

func FuzzTransferProof(f *testing.F) {
	network := newFixture(f)
	codectest.Fuzz(f, network.proveInclusion(), network.proveLookup(0, 3, network.payer, network.transfer.Key()))
}

func FuzzBalanceProof(f *testing.F) { codectest.Fuzz(f, newFixture(f).provePayeeBalance(3)) }

func TestCertificateOfAKnownRootBlockIsVerified(t *testing.T) {
	f := newFixture(t)
	light, proof := f.newLightClient(), *f.proveHeader(0, commitHeight)
	require.NoError(t, light.VerifyHeader(&proof))
	proof.Root.Certificate.Signature[5] ^= 1
	require.Error(t, light.VerifyHeader(&proof))
}

func TestS11RootHeightOfOneShardBindsAReadOfAnother(t *testing.T) {
	f := newFixture(t)
	token, session := receipt.NewHeightToken(commitHeight+1, 0, 1), receipt.NewSession(2)
	session.AddTokens([]protocol.Token{token})
	for _, read := range []*receipt.Read{receipt.NewRead(session, f.payee.Public()), receipt.NewRead(receipt.NewSession(2), f.payee.Public(), token)} {
		_, err := read.AcceptProof(f.provePayeeBalance(commitHeight))
		require.ErrorIs(t, err, receipt.ErrBehind)
		_, err = read.AcceptProof(f.provePayeeBalance(commitHeight + 1))
		require.NoError(t, err)
	}
}

func TestS11RootHeightOfATokenBindsAReadOfAnotherShard(t *testing.T) {
	final, tokens := new(protocol.HeaderProof), []protocol.Token{receipt.NewHeightToken(5, 1, 1)}
	final.Root.Header.Height = 4
	require.ErrorIs(t, receipt.CheckReadable(final, protocol.Address{}, tokens), receipt.ErrBehind)
	final.Root.Header.Height = 5
	require.NoError(t, receipt.CheckReadable(final, protocol.Address{}, tokens))
}
