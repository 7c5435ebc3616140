package genesis_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/genesis"
	"github.com/salvora/salvora/protocol"
)

func TestReadAccounts(t *testing.T) {
	address := protocol.Address(protocol.DeriveDevelopmentKey(0).Public())
	readAccounts := func(text string) ([]protocol.Payment, error) {
		return genesis.ReadAccounts(strings.NewReader(strings.ReplaceAll(text, "@", address.String())))
	}
	for _, text := range []string{"@,500", "address,balance\n@,500\n", "Opening balances\r\n\r\nBalance;Address\r\n500;@\r\n"} {
		accounts, err := readAccounts(text)
		require.NoError(t, err, text)
		require.Equal(t, []protocol.Payment{{Payee: address, Amount: 500}}, accounts)
	}
	for text, expectedError := range map[string]string{
		"address,balance\n":           "lists no account",
		"address,balance\n@,1,500\n":  "line 2",
		"address,balance\n@,1.500\n":  "not an unsigned integer",
		"address,balance\nsal1qq,5\n": "invalid address",
	} {
		_, err := readAccounts(text)
		require.ErrorContains(t, err, expectedError, text)
	}
}
