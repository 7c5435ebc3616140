package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestHighLoadSelectsStrongLeadersUntilTwoFail(t *testing.T) {
	const validatorCount, strongCount, termCount = 40, 8, 6
	for name, test := range map[string]struct {
		transferCount      uint32
		isTimedOut         bool
		expectsOtherLeader bool
	}{
		"low load":        {transferCount: 1, expectsOtherLeader: true},
		"high load":       {transferCount: protocol.MaxBlockPayments},
		"failing leaders": {transferCount: protocol.MaxBlockPayments, isTimedOut: true, expectsOtherLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, newNetwork(validatorCount, 1))
			d.getDelay = func(_, voter protocol.ValidatorID) uint16 { return uint16(30 + 20*min(voter/strongCount, 1)) }
			d.runEpochs(3)
			hasOtherLeader := false
			for firstTerm := d.State.Shards[0].Term.Number + 2; d.State.Shards[0].Term.Number < firstTerm+termCount; {
				header := d.newNextHeader(0)
				header.TransferCount, header.Closing = test.transferCount, d.State.Shards[0].Successor != nil
				d.commit(newHeaderBody(d.Certify(header)))
				if test.isTimedOut {
					d.commit(newTimeoutBody(d.SignTimeout(0, d.listFollowers()...)))
				}
				term := d.State.Shards[0].Term
				hasOtherLeader = hasOtherLeader || term.Number >= firstTerm && term.Leader >= strongCount
			}
			require.Equal(t, test.expectsOtherLeader, hasOtherLeader)
		})
	}
}

func TestRisingLoadEndsTheTermOfAnOrdinaryLeader(t *testing.T) {
	const strongCount = 8
	d := newDriver(t, newNetwork(40, 1))
	d.getDelay = func(_, voter protocol.ValidatorID) uint16 { return uint16(30 + 20*min(voter/strongCount, 1)) }
	d.runEpochs(3)
	d.runUntil(func() bool { return d.State.Shards[0].Term.Leader >= strongCount && d.State.Shards[0].Head.Closing })
	for start := d.State.Timestamp; d.State.Shards[0].Successor == nil; {
		require.Less(t, d.State.Timestamp.Sub(start), d.State.Parameters.LeaderTimeout)
		header := d.newNextHeader(0)
		header.Load.QueuedPayments = protocol.MaxBlockPayments
		d.commit(newHeaderBody(d.Certify(header)))
	}
	require.Less(t, int(d.State.Shards[0].Successor.Leader), strongCount)
}

func TestSlowMajorityDoesNotLead(t *testing.T) {
	const validatorCount, fastCount = 25, 10
	d := newDriver(t, newNetwork(validatorCount, 1))
	d.getDelay = func(_, voter protocol.ValidatorID) uint16 { return uint16(30 + 90*min(voter/fastCount, 1)) }
	d.runEpochs(3)
	for range 20 {
		d.runEpochs(1)
		require.Less(t, int(d.State.Shards[0].Term.Leader), fastCount)
	}
}
