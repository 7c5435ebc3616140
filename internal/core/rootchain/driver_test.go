package rootchain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	epochDuration = 16 * time.Second
	maxStepCount  = 5000
)

// driver simulates the shard committees of a chain. It checks that each block has valid signatures, gives
// a follower the same state as its builder, and leaves the parent state unchanged.
type driver struct {
	*rootchaintest.Chain
	t testing.TB

	IsDown         map[protocol.ValidatorID]bool
	isDisconnected map[protocol.ShardID]bool
	isSeedWithheld bool
	transferCount  uint32 // Of each header.
	// getDelay returns the delay that leader reports for voter. 0 omits the vote.
	getDelay func(leader, voter protocol.ValidatorID) uint16
}

func newNetwork(validatorCount, shardCount int) *rootchaintest.Network {
	return rootchaintest.NewNetwork(1, validatorCount, protocol.DefaultParameters(validatorCount, shardCount, epochDuration))
}

func newDriver(t testing.TB, network *rootchaintest.Network) *driver {
	require.NoError(t, network.Genesis.Validate())
	return &driver{
		Chain: rootchaintest.NewChain(network), t: t,
		IsDown:         map[protocol.ValidatorID]bool{},
		isDisconnected: map[protocol.ShardID]bool{},
		getDelay:       func(_, _ protocol.ValidatorID) uint16 { return 10 },
	}
}

func (d *driver) commit(candidates *protocol.RootBody) *rootchain.Update {
	parent, parentHash := d.State, d.State.Hash()
	update := d.Commit(candidates)
	var received protocol.RootBlock
	require.NoError(d.t, codec.Decode(codec.Encode(update.Block), &received))
	require.NoError(d.t, parent.VerifySignatures(d.BLS, d.State.SelectSignedItems(received.Body)))
	applied, err := parent.Apply(&received)
	require.NoError(d.t, err)
	require.Equal(d.t, d.State.Hash(), applied.Hash())
	require.Equal(d.t, received.Header.Hash(), applied.BlockHash)
	require.Equal(d.t, parentHash, parent.Hash(), "the parent state was modified")
	received.Body.Headers = applied.ListRecordedHeaders(&received.Body)
	require.Empty(d.t, d.State.Filter(&received.Body))
	return update
}

// finishRun finalizes empty blocks, interval apart, until the next block is the first of a root leader.
func (d *driver) finishRun(interval time.Duration) {
	for d.Updates[len(d.Updates)-1].Block.Header.View%protocol.RootRunLength != 0 {
		d.CommitAt(d.State.Timestamp.Add(interval), &protocol.RootBody{})
	}
}

// requireRefused checks that Build omits the last item of body, and that Apply names cause.
func (d *driver) requireRefused(body *protocol.RootBody, cause string) {
	d.t.Helper()
	hash := d.State.Hash()
	block, _ := d.State.Build(1, 0, d.State.Timestamp, body)
	require.NotEqual(d.t, body.Hash(), block.Header.BodyHash)
	block.Body, block.Header.BodyHash = *body, body.Hash()
	_, err := d.State.Apply(block)
	require.ErrorContains(d.t, err, cause)
	require.Equal(d.t, hash, d.State.Hash())
}

func newHeaderBody(headers ...*protocol.CertifiedHeader) *protocol.RootBody {
	return &protocol.RootBody{Headers: headers}
}

// takeOver finalizes the first block of the successor of shard 0, as after a timeout quorum.
func (d *driver) takeOver() { d.commit(newHeaderBody(d.Certify(d.NewTakeoverHeader(0)))) }

func (d *driver) newNextHeader(shard protocol.ShardID) *protocol.ShardHeader {
	return d.NewHeader(d.State.GetHead(shard))
}

func (d *driver) listOnlineMembers(committee *protocol.Committee) []protocol.ValidatorID {
	return slices.DeleteFunc(slices.Clone(committee.Members), func(id protocol.ValidatorID) bool { return d.IsDown[id] })
}

// listFollowers returns the members of shard 0 other than its leader.
func (d *driver) listFollowers() []protocol.ValidatorID {
	term := d.State.Shards[0].Term
	return slices.DeleteFunc(slices.Clone(term.Committee.Members), func(id protocol.ValidatorID) bool { return id == term.Leader })
}

func (d *driver) collectCandidates() *protocol.RootBody {
	body := new(protocol.RootBody)
	if d.State.NextAssignment == nil && !d.isSeedWithheld {
		body.Seed = d.SignSeed(d.State.Epoch + 1)
	}
	for _, record := range d.State.ListOpenShards() {
		shard := record.Head.Shard
		if d.isDisconnected[shard] {
			continue
		}
		d.addHeader(body, record)
		for index := range record.Samples {
			d.addReport(body, &record.Samples[index])
		}
		if next := d.State.NextAssignment; next != nil {
			body.Ready = append(body.Ready, d.SignReady(shard, d.listOnlineMembers(next.Shards[shard])...))
		}
	}
	return body
}

// addHeader lets the first online successor take over from a leader that is down.
func (d *driver) addHeader(body *protocol.RootBody, record *rootchain.ShardRecord) {
	terms := append([]rootchain.Term{record.Term}, record.Successors...)
	index := slices.IndexFunc(terms, func(term rootchain.Term) bool { return !d.IsDown[term.Leader] })
	if index < 0 {
		return
	}
	term, header := terms[index], d.NewHeader(record.Head)
	header.Term, header.Epoch, header.Closing, header.TransferCount = term.Number, term.Epoch, record.MustClose(term.GetIndex()), d.transferCount
	if online, quorum := d.listOnlineMembers(term.Committee), protocol.ShardQuorum(term.Committee.Size()); len(online) >= quorum {
		body.Headers = append(body.Headers, d.Certify(header, online[:quorum]...))
	}
}

// addReport adds the leader's report first, and in later blocks the members' own.
func (d *driver) addReport(body *protocol.RootBody, sample *rootchain.Sample) {
	voters := d.listOnlineMembers(sample.Committee)
	var delays []uint16
	if !sample.HasDelays && !d.IsDown[sample.Leader] {
		voters, delays = nil, make([]uint16, sample.Committee.Size())
		for seat, id := range sample.Committee.Members {
			if delay := d.getDelay(sample.Leader, id); delay > 0 && !d.IsDown[id] {
				voters, delays[seat] = append(voters, id), delay
			}
		}
	}
	body.Reports = append(body.Reports, d.SignReport(sample, delays, voters...))
}

func (d *driver) runUntil(condition func() bool) {
	d.t.Helper()
	for stepCount := 0; !condition(); stepCount++ {
		require.Less(d.t, stepCount, maxStepCount, "the condition was not reached")
		d.commit(d.collectCandidates())
	}
}

func (d *driver) runFor(duration time.Duration) {
	end := d.State.Timestamp.Add(duration)
	d.runUntil(func() bool { return d.State.Timestamp >= end })
}

func (d *driver) runEpochs(count protocol.Epoch) {
	end := d.State.Epoch + count
	d.runUntil(func() bool { return d.State.Epoch == end })
}

func (d *driver) runUntilSuccessor() *rootchain.Term {
	d.runUntil(func() bool { return d.State.Shards[0].IsHandoverDue })
	return d.State.Shards[0].GetNewestTerm()
}
