package rootchain_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/assignment"
	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

const testBond protocol.Amount = 1000

// operatorKeys are the secret keys of one validator.
type operatorKeys struct {
	identity *crypto.SigningKey
	voting   *crypto.BLSSecretKey
}

func newOperatorKeys(index int) operatorKeys {
	seed := [32]byte{0xee, byte(index), byte(index >> 8)}
	return operatorKeys{crypto.NewSigningKey(seed), crypto.NewBLSSecretKey(seed)}
}

func (k operatorKeys) buildInfo() protocol.ValidatorInfo {
	return protocol.ValidatorInfo{
		Identity: k.identity.Public(), VotingKey: k.voting.Public(), Possession: k.voting.ProvePossession(), PeerAddress: "peer.invalid:7000",
	}
}

// membershipDriver runs a network with bonds and short epochs. Validator id has newOperatorKeys(id).
type membershipDriver struct{ *driver }

func newMembershipDriver(t *testing.T, validatorCount, shardCount int, edits ...func(*protocol.Parameters)) membershipDriver {
	parameters := protocol.DefaultParameters(validatorCount, shardCount, 2*time.Second)
	parameters.Bond, parameters.WindowEpochs, parameters.SampleInterval = testBond, 4, time.Second
	parameters.LeaderTimeout = time.Second
	for _, edit := range edits {
		edit(&parameters)
	}
	network := rootchaintest.NewNetwork(1, validatorCount, parameters)
	network.Genesis.Supply = 1_000_000
	for id := range network.Genesis.Validators {
		keys := newOperatorKeys(id)
		network.Genesis.Validators[id], network.VotingKeys[id] = keys.buildInfo(), keys.voting
	}
	return membershipDriver{newDriver(t, network)}
}

// withVersion4 returns a new chain of the same network that starts at protocol version 4.
func (d membershipDriver) withVersion4() membershipDriver {
	d.Genesis.ProtocolVersion = 0
	return membershipDriver{newDriver(d.t, d.Network)}
}

// activateNextVersion upgrades the validators that run.
func (d membershipDriver) activateNextVersion() {
	u := upgradeDriver{membershipDriver: d, next: d.State.GetRuleSet()}
	u.next.Version++
	d.closeEpoch()
	u.commitSignals(u.next, d.listOnlineMembers(d.State.Assignment.Root)...)
	d.Advance(d.State.Parameters.UpgradeNotice)
	d.closeEpoch()
	d.Advance(d.State.Parameters.UpgradeNotice)
	u.awaitActivation()
}

// newRequest returns the next request of newOperatorKeys(index), signed after edit.
func (d membershipDriver) newRequest(index int, edit func(*protocol.MembershipRequest)) protocol.MembershipRequest {
	keys := newOperatorKeys(index)
	request := protocol.MembershipRequest{Info: keys.buildInfo()}
	if id, isRegistered := d.State.FindIdentity(request.Info.Identity); isRegistered {
		request.Sequence = d.getMembership(id).RequestCount
	}
	if edit != nil {
		edit(&request)
	}
	request.Sign(d.State.Network, keys.identity, keys.voting)
	return request
}

func (d membershipDriver) newActionBody(action rootchain.Action) *protocol.RootBody {
	sender := slices.IndexFunc(d.State.Validators, func(v rootchain.Validator) bool {
		return v.Membership.Status == rootchain.Seated && !v.Penalty.IsBanned
	})
	return &protocol.RootBody{Operations: []*protocol.Operation{signOperation(d.State, action, protocol.ValidatorID(sender), newOperatorKeys(sender).identity)}}
}

func (d membershipDriver) newHeartbeat(id protocol.ValidatorID) *rootchain.HeartbeatAction {
	action := &rootchain.HeartbeatAction{Heartbeat: protocol.Heartbeat{Validator: id, Timestamp: d.State.Timestamp}}
	action.Sign(d.State.Network, newOperatorKeys(int(id)).identity)
	return action
}

func (d membershipDriver) commitAction(action rootchain.Action) {
	body := d.collectCandidates()
	body.Operations = d.newActionBody(action).Operations
	require.Len(d.t, d.commit(body).Block.Body.Operations, 1)
}

func (d membershipDriver) commitRequest(id protocol.ValidatorID, edit func(*protocol.MembershipRequest)) {
	d.commitAction(&rootchain.MembershipAction{MembershipRequest: d.newRequest(int(id), edit)})
}

func (d membershipDriver) getMembership(id protocol.ValidatorID) rootchain.Membership {
	return d.State.Validators[id].Membership
}

func (d membershipDriver) hasSeat(id protocol.ValidatorID) bool {
	_, isMember := d.State.Assignment.FindShard(id)
	return isMember
}

func (d membershipDriver) commitDeposit(payer protocol.Address) protocol.ShardID {
	shard := d.State.Slots.GetOwner(payer)
	header := d.newNextHeader(shard)
	header.Treasury = header.Treasury.AddBlock([]protocol.Address{payer}, testBond, nil)
	d.CommitHeaders(header)
	return shard
}

func (d membershipDriver) joinValidator() protocol.ValidatorID {
	id := protocol.ValidatorID(len(d.State.Validators))
	keys := newOperatorKeys(int(id))
	d.VotingKeys = append(d.VotingKeys, keys.voting)
	d.commitDeposit(keys.identity.Public())
	d.commitRequest(id, nil)
	return id
}

func setExit(request *protocol.MembershipRequest) { request.IsExit = true }

func (d membershipDriver) banValidator(id protocol.ValidatorID) {
	header, transfers := newForgedBlock(d.State.Epoch, 9)
	d.commitAction(&rootchain.Forgery{Offender: id, Header: header, Signature: d.signProposal(id, header.Reference()).Signature, Transfers: transfers})
}

func (d membershipDriver) signProposal(id protocol.ValidatorID, block protocol.BlockReference) rootchain.SignedBlock {
	signature := newOperatorKeys(int(id)).identity.Sign(d.State.Network.ShardProposalMessage(block))
	return rootchain.SignedBlock{Block: block, Signature: signature[:]}
}

// closeEpoch checks the invariants of an epoch change, and returns the payouts that are then queued.
func (d membershipDriver) closeEpoch() map[protocol.Address]protocol.Amount {
	previous := d.State.Assignment
	d.runEpochs(1)
	s, payouts := d.State, map[protocol.Address]protocol.Amount{}
	var heads []*protocol.ShardHeader
	for shard, record := range s.Shards {
		require.NotEmpty(d.t, s.Assignment.Shards[shard].Members)
		heads = append(heads, record.Head)
		for _, payout := range s.GetPayouts(record.Head.Shard, record.Head.Treasury.PayoutCursor) {
			require.Equal(d.t, record.Head.Shard, s.Slots.GetOwner(payout.Payee))
			payouts[payout.Payee] += payout.Amount
		}
	}
	require.Equal(d.t, d.Genesis.ComputeTreasury(heads), s.SumTreasury())
	for id := range protocol.ValidatorID(len(s.Validators)) {
		oldShard, hadSeat := previous.FindShard(id)
		if shard, hasSeat := s.Assignment.FindShard(id); shard != oldShard || hasSeat != hadSeat {
			require.EqualValues(d.t, s.Epoch%4, s.Validators[id].Cohort, "validator %d changed seats outside its cohort's move", id)
		}
	}
	decoded, err := schedule.DecodeState(s.Encode(), &d.Updates[s.Height].Block.Header)
	require.NoError(d.t, err)
	d.State = decoded // Whatever the encoding omits is then missing in the next epoch.
	return payouts
}

func (d membershipDriver) closeEpochsUntil(condition func() bool) {
	d.t.Helper()
	for end := d.State.Epoch + 16; !condition(); d.closeEpoch() {
		require.Less(d.t, d.State.Epoch, end)
	}
}

func TestS13JoinerEarnsTrustExitsAndGetsItsBondBack(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	id := d.joinValidator()
	d.closeEpoch()
	require.False(t, d.hasSeat(id), "the registry was frozen before the join (S12)")
	d.closeEpochsUntil(func() bool { return d.hasSeat(id) })
	require.Equal(t, reputation.MaxTrust/2, d.State.Validators[id].Trust, "waiting earns no trust")
	d.closeEpochsUntil(func() bool { return d.State.Validators[id].Trust == reputation.MaxTrust })

	d.commitRequest(id, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(id) })
	require.NotContains(t, d.State.Assignment.Root.Members, id)
	for range d.State.Parameters.CohortCount + d.State.Parameters.WindowEpochs {
		require.Empty(t, d.closeEpoch())
	}
	require.Equal(t, map[protocol.Address]protocol.Amount{d.State.Validators[id].Identity: testBond}, d.closeEpoch())
	require.Empty(t, d.closeEpoch())
	require.Equal(t, id+1, d.joinValidator(), "IDs are never reused")
}

func TestS13JoinersEnterOneInEachEpoch(t *testing.T) {
	d := newMembershipDriver(t, 9, 2)
	joiners := []protocol.ValidatorID{d.joinValidator(), d.joinValidator(), d.joinValidator()}
	d.closeEpochsUntil(func() bool { return d.hasSeat(joiners[2]) })
	var cohorts []int
	for index, id := range joiners {
		if index > 0 {
			require.Equal(t, d.getMembership(id-1).SeatEpoch+1, d.getMembership(id).SeatEpoch)
		}
		cohorts = append(cohorts, d.State.Validators[id].Cohort)
		require.Equal(t, assignment.GetMovingCohort(d.getMembership(id).SeatEpoch, d.State.Parameters.CohortCount), cohorts[index])
	}
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(cohorts))), len(joiners))
}

func TestS13BanForfeitsTheBondEvenAfterAnExit(t *testing.T) {
	d := newMembershipDriver(t, 12, 2)
	d.commitRequest(2, setExit)
	d.closeEpochsUntil(func() bool { return !d.hasSeat(2) })
	d.banValidator(1)
	d.banValidator(2)
	payouts := d.closeEpoch()
	require.Len(t, payouts, 10)
	for _, amount := range payouts {
		require.Equal(t, 2*testBond/10, amount)
	}
	require.True(t, d.hasSeat(1), "a banned seat counts until its cohort moves (S2)")
	for range 12 {
		require.Empty(t, d.closeEpoch())
	}
	require.False(t, d.hasSeat(1))
}

func TestS13ExitsNeverEmptyACommittee(t *testing.T) {
	d := newMembershipDriver(t, 4, 4)
	d.commitRequest(1, setExit)
	d.banValidator(2)
	for range 6 {
		d.closeEpoch()
	}
	require.True(t, d.hasSeat(1) && d.hasSeat(2))
}

func TestS13ExitsWaitAtTheMinimumSeatCount(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	for id := range protocol.ValidatorID(8) {
		d.commitRequest(id, setExit)
	}
	for range 6 {
		d.closeEpoch()
	}
	require.Len(t, d.State.Assignment.Root.Members, 6)
	id := d.joinValidator()
	d.closeEpochsUntil(func() bool { return d.hasSeat(id) && d.State.Assignment.Root.Size() == 6 })
}

func TestS13ChurnKeepsCommitteeSizesAndTheTreasury(t *testing.T) {
	longtest.SkipIfShort(t)
	d, random := newMembershipDriver(t, 11, 5), rand.New(rand.NewPCG(1, 2))
	for range 40 {
		id := protocol.ValidatorID(random.IntN(len(d.State.Validators)))
		if random.IntN(3) == 0 {
			d.joinValidator()
		} else if !d.getMembership(id).IsExitRequested {
			d.commitRequest(id, setExit)
		}
		d.closeEpoch()
		var sizes []int
		for _, committee := range d.State.Assignment.Shards {
			sizes = append(sizes, committee.Size())
		}
		require.LessOrEqual(t, slices.Max(sizes)-slices.Min(sizes), 2, "%v", sizes)
	}
}

func TestS15AbsenteesAreReleasedWithinTenPercentAndMayReturn(t *testing.T) {
	d := newMembershipDriver(t, 20, 1)
	absentees := []protocol.ValidatorID{1, 2, 3}
	d.IsDown[1], d.IsDown[2], d.IsDown[3] = true, true, true
	listUnseated := func() []protocol.ValidatorID { return slices.DeleteFunc(slices.Clone(absentees), d.hasSeat) }
	d.closeEpochsUntil(func() bool { return len(listUnseated()) > 0 })
	require.Greater(t, int(d.State.Epoch), d.State.Parameters.WindowEpochs)
	for range 6 {
		require.Empty(t, d.closeEpoch())
	}
	released := listUnseated()
	require.Len(t, released, 2, "a third absentee would exceed 10% of the registry")
	require.Equal(t, rootchain.Released, d.getMembership(released[1]).Status)

	returning := released[0]
	d.IsDown[returning] = false
	d.commitAction(d.newHeartbeat(returning))
	d.closeEpochsUntil(func() bool { return d.hasSeat(returning) && len(listUnseated()) == 2 })
	require.Equal(t, testBond, d.getMembership(returning).Bond)
}

func TestS15SlownessAndStallsCostNoSeat(t *testing.T) {
	d := newMembershipDriver(t, 20, 2)
	for epoch := range 24 {
		d.IsDown[1] = epoch >= 3 // Every vote is too late, but heartbeats arrive.
		d.isDisconnected[0], d.isDisconnected[1] = epoch >= 16, epoch >= 16
		if rootchain.IsHeartbeatDue(d.State, 1, protocol.RuleSet{}) {
			d.commitAction(d.newHeartbeat(1))
		}
		d.closeEpoch()
		require.Equal(t, 20, d.State.CountValidators(rootchain.Seated))
	}
}

func TestS15InvalidHeartbeatsAreRefused(t *testing.T) {
	d := newMembershipDriver(t, 10, 1)
	d.runEpochs(3)
	d.IsDown[1] = true
	isDue := func() bool { return rootchain.IsHeartbeatDue(d.State, 1, protocol.RuleSet{}) }
	d.closeEpochsUntil(isDue)
	replayed := d.newHeartbeat(1)
	d.commitAction(replayed)
	for _, id := range []protocol.ValidatorID{1, 2, 10} { // Just recorded, voting and unregistered.
		d.requireRefused(d.newActionBody(d.newHeartbeat(id)), "is due")
	}
	d.closeEpochsUntil(isDue)
	d.requireRefused(d.newActionBody(replayed), "heartbeat timestamp")
	replayed.Timestamp++
	require.ErrorIs(t, d.State.VerifySignatures(d.BLS, d.newActionBody(replayed)), protocol.ErrInvalidSignature)
}

func TestS13InvalidMembershipRequestsAreRefused(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	d.commitDeposit(newOperatorKeys(8).identity.Public())
	d.banValidator(1)
	d.commitRequest(2, setExit)
	replayed := d.newRequest(3, func(r *protocol.MembershipRequest) { r.Info.PeerAddress = "new.invalid:1" })
	d.commitAction(&rootchain.MembershipAction{MembershipRequest: replayed})
	require.Equal(t, "new.invalid:1", d.State.Validators[3].PeerAddress)

	copyVotingKey := func(index int) func(*protocol.MembershipRequest) {
		info := newOperatorKeys(index).buildInfo()
		return func(r *protocol.MembershipRequest) {
			r.Info.VotingKey, r.Info.Possession = info.VotingKey, info.Possession
		}
	}
	for cause, request := range map[string]protocol.MembershipRequest{
		"no bond is deposited":   d.newRequest(9, nil),
		"the same voting key":    d.newRequest(8, copyVotingKey(2)),
		"another voting key":     d.newRequest(4, copyVotingKey(9)),
		"no validator has":       d.newRequest(8, setExit),
		"is banned":              d.newRequest(1, setExit),
		"has requested its exit": d.newRequest(2, nil),
		"already recorded":       replayed,
		"too recent":             d.newRequest(3, nil),
		"is 1, expected 0":       d.newRequest(4, func(r *protocol.MembershipRequest) { r.Sequence++ }),
	} {
		d.requireRefused(d.newActionBody(&rootchain.MembershipAction{MembershipRequest: request}), cause)
	}
	altered := d.newRequest(4, nil)
	altered.IsExit = true
	for cause, request := range map[string]protocol.MembershipRequest{
		"not signed by sal1":           altered,
		"not signed by its voting key": d.newRequest(8, copyVotingKey(9)),
		"signature":                    d.newRequest(8, func(r *protocol.MembershipRequest) { r.Info.Possession = altered.Info.Possession }),
		"printable ASCII":              d.newRequest(8, func(r *protocol.MembershipRequest) { r.Info.PeerAddress = "a\n:1" }),
	} {
		body := d.newActionBody(&rootchain.MembershipAction{MembershipRequest: request})
		require.ErrorContains(t, d.State.VerifySignatures(d.BLS, body), cause)
	}
}

func TestRootGrowsWhenValidatorsJoin(t *testing.T) {
	d := newMembershipDriver(t, 8, 2)
	id := d.joinValidator()
	d.closeEpochsUntil(func() bool { return d.hasSeat(id) })
	require.NotContains(t, d.State.Assignment.Root.Members, id)
	d.closeEpochsUntil(func() bool { return d.State.Assignment.Root.Size() == 9 })
}

func TestS13ExitsWaitAtTheCommitteeBound(t *testing.T) {
	// After an exit, a committee of 10 would need 6 votes, and 31 validators include 6 attackers.
	d := newMembershipDriver(t, 32, 3)
	d.State.Parameters.Development = false
	d.commitRequest(1, setExit)
	for range 6 {
		d.closeEpoch()
	}
	require.True(t, d.hasSeat(1))
}
