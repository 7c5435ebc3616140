package genesis

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/platform/csvtable"
	"github.com/salvora/salvora/protocol"
)

// maxAccountsFileBytes suffices for 50 million accounts.
const maxAccountsFileBytes = 4 << 30

// ReadAccounts parses initial balances from a CSV file with the columns address and balance.
func ReadAccounts(reader io.Reader) (accounts []protocol.Payment, err error) {
	schema := csvtable.Schema{
		Columns: []string{"address", "balance"}, IsHeaderOptional: true, MaxBytes: maxAccountsFileBytes,
		IsRow: func(fields []string) bool {
			return slices.ContainsFunc(fields, func(field string) bool { return strings.HasPrefix(strings.ToLower(field), "sal1") })
		},
	}
	err = schema.ReadRows(reader, func(_ int, cells []string) error {
		address, addressErr := protocol.ParseAddress(cells[0])
		balance, balanceErr := csvtable.ParseInteger(cells[1])
		accounts = append(accounts, protocol.Payment{Payee: address, Amount: protocol.Amount(balance)})
		return errors.Join(addressErr, balanceErr)
	})
	if err == nil && len(accounts) == 0 {
		err = errors.New("the file lists no account")
	}
	return accounts, err
}
