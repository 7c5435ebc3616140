package rootchain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/rootchain/rootchaintest"
	"github.com/salvora/salvora/protocol"
)

// newDependentHeaders returns a header of shard 1 that sends a credit, and one of shard 0 that applies it.
func (d *driver) newDependentHeaders() (debit, credit *protocol.ShardHeader) {
	debit, credit = d.newNextHeader(1), d.newNextHeader(0)
	debit.Sent[0], debit.OutboxRoot = 1, protocol.Hash{1}
	credit.Cursors[1], credit.EarlySources = 1, []protocol.CreditSource{{Shard: 1, Height: debit.Height, OutboxRoot: debit.OutboxRoot}}
	return debit, credit
}

func TestS9EarlyCreditIsFinalOnlyAfterItsSource(t *testing.T) {
	parameters := protocol.DefaultParameters(8, 2, epochDuration)
	parameters.EarlyCredits = true
	d := newDriver(t, rootchaintest.NewNetwork(1, 8, parameters))
	debit, credit := d.newDependentHeaders()
	otherDebit := *debit
	otherDebit.OutboxRoot = protocol.Hash{2}

	d.requireRefused(newHeaderBody(d.Certify(credit)), "is not recorded")
	d.requireRefused(newHeaderBody(d.Certify(credit), d.Certify(debit)), "is not recorded")
	d.requireRefused(newHeaderBody(d.Certify(&otherDebit), d.Certify(credit)), "is not recorded")
	d.commit(newHeaderBody(d.Certify(credit), d.Certify(debit)))
	require.Equal(t, credit, d.State.GetHead(0))
}

func TestS9EarlyCreditIsRefusedByDefault(t *testing.T) {
	d := newDriver(t, newNetwork(8, 2))
	debit, credit := d.newDependentHeaders()
	d.requireRefused(newHeaderBody(d.Certify(debit), d.Certify(credit)), "early source count 1 exceeds 0")
}
