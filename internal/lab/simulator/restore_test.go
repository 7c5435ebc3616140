package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
)

// Seven of ten validators are wiped or rolled back. A fifth offers them an old head, and the only current one is absent.
func TestS6WipedAndRolledBackQuorumsStartNoSecondChain(t *testing.T) {
	longtest.SkipIfShort(t)
	const epochDuration = 12 * time.Second
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world := hosttest.NewWorld(seed)
			s := &simulation{
				configuration: configuration{shape: shape{10, 1, 7}, epochDuration: epochDuration, creditBacklog: 2, linkDelay: time.Millisecond},
				world:         world, random: world.Random(), logger: newLogger(world, nil), isHealing: true,
			}
			require.NoError(t, s.startNetwork(seed))
			runRandomDuration := func() {
				s.runUntil(func() bool { return false }, drawDuration(s.random, 3*time.Second, epochDuration))
			}
			machines := slices.Clone(s.machines)
			s.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
			survivor, outdated, restored := machines[0], machines[1:3], machines[3:]
			stopMachines := applyToEach((*machine).stopProcess)

			runRandomDuration()
			startOutdated := stopMachines(s, outdated)
			keyBackups := map[*machine]*storagetest.MemoryFS{}
			for _, m := range restored {
				if m.backup, keyBackups[m] = m.disk.Clone(), m.keyDisk; s.random.Uint64N(3) < seed%4 {
					m.backup, keyBackups[m] = storagetest.NewMemoryFS(), m.keyDisk.Clone()
				}
			}
			s.workload.submitCanaries()
			runRandomDuration()
			startRestored := stopMachines(s, restored)
			runRandomDuration()
			startSurvivor, height := survivor.stopProcess(), s.chain.GetLatest().Height
			for _, m := range restored {
				m.disk, m.keyDisk = m.backup, keyBackups[m]
				m.signer.ObserveDataLoss()
			}
			startOutdated()
			startRestored()
			runRandomDuration()
			require.Equal(t, height, s.chain.GetLatest().Height)
			startSurvivor()
			runHealingPhase(s)
			require.NoError(t, s.violation)
			require.NoError(t, s.workload.checkAnswers())
		})
	}
}
