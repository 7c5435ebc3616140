package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/command/cli/clitest"
	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/internal/platform/jsonfile"
)

func TestProductionGenesisOf65FoundersNeedsABond(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeFile := func(name string, data []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		return filepath.Join(directory, name)
	}
	accountsPath := writeFile("accounts.csv", []byte("address,balance\n"+getFixturePayee()+",7\n"))
	arguments := []string{"genesis", "--out", filepath.Join(directory, "network"), "--committees", "1", "--accounts", accountsPath}
	for index := range 65 {
		registration, err := jsonfile.Encode(genesis.DeriveValidatorKeys(1, index).BuildInfo("127.0.0.1:1", ""))
		require.NoError(t, err)
		arguments = append(arguments, writeFile(fmt.Sprint(index), registration))
	}
	clitest.RequireFailure(t, "a production network needs --bond", arguments...)
	require.Equal(t, "6507", clitest.RunJSONCommand[map[string]string](t, append(arguments, "--bond", "100")...)["supply"])
}
