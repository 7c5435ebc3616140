package protocol_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

func marshalExampleGenesis(t testing.TB) string {
	t.Helper()
	data, err := newExampleGenesis().Marshal()
	require.NoError(t, err)
	return string(data)
}

func TestReadGenesisIgnoresByteOrderMarkAndLineEndings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "genesis.json")
	_, err := protocol.ReadGenesis(path)
	require.ErrorIs(t, err, fs.ErrNotExist)

	text := marshalExampleGenesis(t)
	for _, contents := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n")} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		genesis, err := protocol.ReadGenesis(path)
		require.NoError(t, err)
		require.Equal(t, newExampleGenesis(), genesis)
	}
}

func TestParseGenesisNamesCause(t *testing.T) {
	text := marshalExampleGenesis(t)
	for expected, contents := range map[string]string{
		"unexpected EOF":                    text[:100],
		"trailing data":                     text + "{}",
		`unknown field "fees"`:              strings.Replace(text, `"fee"`, `"fees"`, 1),
		`amount "0.5"`:                      strings.Replace(text, `"fee": "0"`, `"fee": "0.5"`, 1),
		"BLS public key has 193 characters": strings.Replace(text, `"voting_key": "`, `"voting_key": "0`, 1),
		"genesis version is 0, expected 4":  "{}",
	} {
		_, err := protocol.ParseGenesis([]byte(contents))
		require.ErrorContains(t, err, expected)
	}
}

func TestGenesisValidationNamesCause(t *testing.T) {
	for expected, alter := range map[string]func(*protocol.Genesis){
		"shard count 0 is outside":               func(g *protocol.Genesis) { g.Parameters.ShardCount = 0 },
		"cohort count -1 is outside":             func(g *protocol.Genesis) { g.Parameters.CohortCount = -1 },
		"fee 18446744073709551615 is outside":    func(g *protocol.Genesis) { g.Parameters.Fee = protocol.MaxAmount },
		"sample interval 1ns is outside":         func(g *protocol.Genesis) { g.Parameters.SampleInterval = 1 },
		"does not exceed root interval 1s":       func(g *protocol.Genesis) { g.Parameters.RootInterval = time.Second },
		"does not exceed block interval 1m0s":    func(g *protocol.Genesis) { g.Parameters.IdleBlockInterval = time.Minute },
		"root size 4 is outside":                 func(g *protocol.Genesis) { g.Parameters.RootSize = 4 },
		"1 shard states for a shard count of 2":  func(g *protocol.Genesis) { g.Shards = g.Shards[:1] },
		"validator count 0 is outside":           func(g *protocol.Genesis) { g.Validators = nil },
		"development account count 5 is outside": func(g *protocol.Genesis) { g.Supply-- },
		"0 and 2 have the same identity":         func(g *protocol.Genesis) { g.Validators[2].Identity = g.Validators[0].Identity },
		"2 of 3 validators would have no peer": func(g *protocol.Genesis) {
			g.Validators[0].PeerAddress, g.Validators[1].PeerAddress, g.Validators[2].PeerAddress = "", "", "a:1"
		},
		"validator 1 exceeds 512 bytes": func(g *protocol.Genesis) { g.Validators[1].APIURL = strings.Repeat("a", 513) },
		"has 5 development accounts":    func(g *protocol.Genesis) { g.Parameters.Development = false },
		"committees are too small":      func(g *protocol.Genesis) { g.Parameters.Development, g.DevelopmentAccountCount = false, 0 },
	} {
		genesis := newExampleGenesis()
		alter(genesis)
		require.ErrorContains(t, genesis.Validate(), expected)
	}
}

func TestS2GenesisKeysAreUniqueAndPossessed(t *testing.T) {
	genesis := newExampleGenesis()
	require.NoError(t, genesis.VerifyKeys())

	genesis.Validators[2].Possession = genesis.Validators[0].Possession
	require.ErrorContains(t, genesis.VerifyKeys(), "voting key of validator 2: proof of possession")

	genesis.Validators[2].VotingKey = genesis.Validators[0].VotingKey
	require.ErrorContains(t, genesis.Validate(), "validators 0 and 2 have the same voting key")
}

func TestS28OwnerIsTheAddressOfAnAccountKey(t *testing.T) {
	smallOrderKey := protocol.Address{1}
	for _, owner := range []protocol.Address{protocol.GetBondAddress(), smallOrderKey} {
		genesis := newExampleGenesis()
		genesis.Validators[1].Owner = owner
		require.ErrorContains(t, genesis.Validate(), "expected the address of an account key")
		require.ErrorContains(t, genesis.Validators[1].Verify(), "expected the address of an account key")
	}
}

// The expected risks come from exact rational arithmetic.
func TestComputeEpochRisk(t *testing.T) {
	for _, test := range []struct {
		validatorCount, shardCount, expectedRootSize int
		expectedRisk                                 float64
	}{
		{4000, 40, 600, 1.3191e-12},
		{1000, 10, 400, 4.0135e-13},
		{1000, 40, 400, 1.4762e-02},
		{100, 4, 100, 1.4762e-03},
		{102, 4, 102, 1.4762e-03},
	} {
		parameters := protocol.DefaultParameters(test.validatorCount, test.shardCount, time.Minute)
		require.NoError(t, parameters.Validate())
		require.Equal(t, test.expectedRootSize, parameters.GetRootSize(test.validatorCount))
		require.InEpsilon(t, test.expectedRisk, parameters.ComputeEpochRisk(test.validatorCount), 0.001)
	}
}

func FuzzParseGenesis(f *testing.F) {
	f.Add([]byte(marshalExampleGenesis(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := protocol.ParseGenesis(data); err == nil {
			decoded := new(protocol.Genesis)
			require.NoError(t, codec.Decode(codec.Encode(genesis), decoded))
			require.Equal(t, genesis, decoded)
		}
	})
}
