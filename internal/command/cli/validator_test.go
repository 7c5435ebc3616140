package cli

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/service/node"
)

func TestStoredNewNetworkFlagHasNoEffect(t *testing.T) {
	for value, expected := range map[string]bool{"": false, "=" + strconv.Itoa(os.Getpid()): false, "=" + strconv.Itoa(os.Getppid()): true} {
		var options node.Options
		require.NoError(t, NewValidatorCommand(&options).ParseFlags([]string{"--new-network" + value}))
		require.Equal(t, expected, options.IsNewNetwork, value)
	}
}
