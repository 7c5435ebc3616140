package node

import (
	"os"
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const minimalConfig = "genesis_file = '../genesis.json'\r\nkey_file = '/keys/validator.json'\r\ndata_directory = 'data'\r\n"

func TestParseConfigResolvesRelativePaths(t *testing.T) {
	config, err := parseConfig([]byte("\uFEFF"+minimalConfig), "/srv/validator")
	require.NoError(t, err)
	require.Equal(t, &Config{GenesisFile: "/srv/genesis.json", KeyFile: "/keys/validator.json", DataDirectory: "/srv/validator/data"}, config)
}

func TestExampleConfigIsValidAndHasEveryKey(t *testing.T) {
	example, err := os.ReadFile("../../../deploy/config.toml")
	require.NoError(t, err)
	_, err = parseConfig(example, ".")
	require.NoError(t, err)
	config, err := parseConfig(regexp.MustCompile(`(?m)^# (\w+ = )`).ReplaceAll(example, []byte("$1")), ".")
	require.NoError(t, err)
	for field, value := range reflect.ValueOf(*config).Fields() {
		require.False(t, value.IsZero(), "deploy/config.toml lacks %s", field.Name)
	}
}

func TestParseConfigErrorsNameTheKey(t *testing.T) {
	for _, test := range []struct{ text, expectedError string }{
		{"", "genesis_file is required"},
		{minimalConfig + "api_address = ':80'", `line 4: unknown key "api_address"`},
		{minimalConfig + "api_listen_address = 80", "api_listen_address"},
		{minimalConfig + "api_listen_address = localhost:80", "api_listen_address"},
		{minimalConfig + "key_file = 'other'", "key_file"},
		{minimalConfig + "peer_listen_address = 'localhost'", `peer_listen_address is "localhost"`},
		{minimalConfig + "peer_listen_address = ':65536'", `peer_listen_address is ":65536"`},
		{minimalConfig + "admin_listen_address = ':6060'", `admin_listen_address is ":6060", expected a loopback address`},
		{minimalConfig + "log_level = 'verbose'", `log_level is "verbose"`},
	} {
		_, err := parseConfig([]byte(test.text), ".")
		require.ErrorContains(t, err, test.expectedError)
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(minimalConfig))
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := parseConfig(data, ".")
		require.Equal(t, err == nil, config != nil)
	})
}
