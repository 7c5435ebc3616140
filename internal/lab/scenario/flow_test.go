package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

const flowScenario = `
cluster = { validators = 8, committees = 2, accounts = 100 }
[workload]
rate = 10
duration = "10s"
[[workload.flows]]
`

func TestFlowAddsLoadOnChosenAccounts(t *testing.T) {
	s, err := parseScenario([]byte(flowScenario + `rate = 50
from = "4s"
payers = { committee = 1, skip = 2, count = 3 }
payees = { committee = 0, count = 1 }`))
	require.NoError(t, err)
	schedule, err := generateSchedule(s)
	require.NoError(t, err)
	require.Len(t, schedule, 100+300)
	payers := make(map[uint32]bool)
	for _, entry := range schedule[100:] {
		payers[entry.Payer] = true
		require.EqualValues(t, 1, entry.Flow)
		require.Greater(t, entry.Offset, 4*time.Second)
		require.Equal(t, schedule[100].Payee, entry.Payee)
		require.EqualValues(t, 1, protocol.NewSlotTable(2).GetOwner(protocol.DeriveDevelopmentKey(uint64(entry.Payer)).Public()))
	}
	require.Len(t, payers, 3)
}

func TestInvalidFlowIsRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"rate = 0":                 "workload.flows[0].rate is 0",
		"rate = 1\nfrom = \"10s\"": "workload.flows[0].from is 10s",
		"rate = 1\npayers = { committee = 2, count = 1 }":  "workload.flows[0].payers.committee is 2",
		"rate = 1\npayees = { committee = 1, count = 99 }": "skip and count need 99 accounts",
	} {
		s, err := parseScenario([]byte(flowScenario + keys))
		if err == nil {
			_, err = generateSchedule(s)
		}
		require.ErrorContains(t, err, expected)
	}
}
