package rootnode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/knownbug"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/internal/service/restart"
	"github.com/salvora/salvora/protocol"
)

// The silent member looks like an honest holder of a later block whose other signers are wiped or faulty.
func TestRootResumesWithASilentMemberAndAThirdWiped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.runEpochs(1)
	silent := c.findValidator(true)
	c.stopAtHead(silent)
	members := slices.DeleteFunc(c.listOthers(silent), func(v *testValidator) bool { return !c.head.Assignment.Root.HasMember(v.id) })
	wiped := members[:len(members)/3]
	for _, v := range wiped {
		v.fs, v.isRestored = storagetest.NewMemoryFS(), true
	}
	c.startValidators(c.listOthers(silent)...)
	c.world.RunFor(time.Minute)
	knownbug.Expect(t, "lead-4", knownbug.Checks{
		Fixed: func(t testing.TB) { require.NotZero(t, wiped[0].last.SyncedHeight) },
		Bound: func(t testing.TB) {
			for _, v := range wiped {
				require.Contains(t, v.wait, "salvora validator resume")
			}
		},
	})

	for _, v := range wiped {
		require.NoError(t, restart.PermitResume(v.getData(), &restart.ResumePermit{Height: c.head.Height, Excluded: []protocol.ValidatorID{silent.id}}))
	}
	c.waitUntilSynced(30 * time.Second)
}
