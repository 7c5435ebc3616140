package cli

import (
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestHeapStaysBelowTheContainerLimit(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	require.NoError(t, limitHeap(func() (uint64, error) { return 0, memlimit.ErrCgroupsNotSupported }))
	require.NoError(t, limitHeap(memlimit.Limit(10<<30)))
	require.EqualValues(t, 9<<30, debug.SetMemoryLimit(-1))
}
