package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// addUpgrade doubles the fee from height 5 of both shards, in which localPayee pays itself.
func (f *fixture) addUpgrade() *Transfer {
	for index := range f.Blocks {
		block := &f.Blocks[index]
		if block.RootHeight = block.Height; block.Height == 5 {
			block.Upgrade = Upgrade{Version: 5, Fee: 2}
		}
	}
	const row = rowConflict + 1
	f.Records = append(f.Records, Record{Type: TypeSend, Row: row, ID: "u", From: f.localPayee, To: f.localPayee, Amount: 47, ValidUntilMillis: fixtureValidUntil})
	f.appendTransfer(5, row, true)
	block := f.getBlock(0, 5)
	block.Transfers[0].Fee, block.Transfers[0].MaxCharge, block.Fees = 2, 2, block.Fees+2
	f.getAccountRecord(f.localPayee).Balance -= 2
	return &block.Transfers[0]
}

func TestCorrectUpgradePasses(t *testing.T) {
	f := newFixture()
	f.addUpgrade()
	require.Equal(t, 1, requirePass(t, f).UpgradeCount)
}

func TestUpgradeViolationsAreDetected(t *testing.T) {
	withUpgrade := func(mutate func(*fixture, *Transfer)) func(*fixture) {
		return func(f *fixture) { mutate(f, f.addUpgrade()) }
	}
	setRules := func(height uint64, rules Upgrade) func(*fixture) {
		return withUpgrade(func(f *fixture, _ *Transfer) {
			f.getBlock(0, height).Upgrade, f.getBlock(1, height).Upgrade = rules, rules
		})
	}
	requireViolations(t, Conservation, []violationCase{
		{"old fee after the upgrade", withUpgrade(func(_ *fixture, transfer *Transfer) { transfer.Fee = 1 }), "fee of 1 .* expected 2"},
		{"new fee before the upgrade", withUpgrade(func(f *fixture, _ *Transfer) { f.getBlock(0, 4).Transfers[0].Fee = 2 }), "fee of 2 .* expected 1"},
		{"new fee above max_charge", withUpgrade(func(_ *fixture, transfer *Transfer) { transfer.MaxCharge = 1 }), "above its max_charge of 1"},
		{"one shard keeps the old rules", withUpgrade(func(f *fixture, _ *Transfer) { f.getBlock(1, 5).Upgrade = Upgrade{} }), "at root height 5, and .* at 5"},
		{"one shard upgrades early", withUpgrade(func(f *fixture, _ *Transfer) { f.getBlock(1, 4).Upgrade = f.getBlock(1, 5).Upgrade }), "at root height 4, and .* at 4"},
		{"shards differ in a price", withUpgrade(func(f *fixture, _ *Transfer) { f.getBlock(1, 5).Upgrade.Fee = 1 }), "at root height 5, and .* at 5"},
		{"price changes within a version", setRules(4, Upgrade{Version: 5, Fee: 1}), "at root height 5, and .* at 4"},
		{"rollback", setRules(3, Upgrade{Version: 5, Fee: 1}), "at root height 4, and .* at 3"},
		{"fee triples", setRules(5, Upgrade{Version: 5, Fee: 3}), "a factor of at most 2"},
		{"fee falls to zero", setRules(5, Upgrade{Version: 5}), "a factor of at most 2"},
		{"account price falls to zero", withUpgrade(func(f *fixture, _ *Transfer) { f.Records[0].AccountPrice = 1 }), "a factor of at most 2"},
	})
}
