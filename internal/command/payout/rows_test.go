package payout

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// parseText replaces each @ by an address.
func parseText(text string) ([]Row, error) {
	return ReadRows(strings.NewReader(strings.ReplaceAll(text, "@", protocol.Address{2, 1}.String())))
}

func TestReadRowsAcceptsEquivalentFiles(t *testing.T) {
	for _, text := range []string{
		"to,amount,reference\n@,9007199254740993,café 7\n@,5\n",
		"\ufeffMarch\r\n\r\nTo;Amount;Reference\r\n@;9007199254740993;café 7\r\n;;\r\n@;5,00;\r\n",
		"name\treference\tamount\tto\nAda\tcafé 7\t9007199254740993\t@\n# note\nBo\t\t5\t@",
	} {
		rows, err := parseText(text)
		require.NoError(t, err, text)
		require.Len(t, rows, 2)
		require.Equal(t, []Row{newRow(rows[0].LineNumber, 1, 1<<53+1, "café 7"), newRow(rows[1].LineNumber, 1, 5, "")}, rows)
	}
}

func TestReadRowsAcceptsNumericReferences(t *testing.T) {
	const header = "to,amount,reference\n"
	for text, expectedReference := range map[string]string{
		header + `@,"120",17`:                          "17",
		header + "@,120,2027,":                         "2027",
		header + `@,"120",101 Main St`:                 "101 Main St",
		header + `@,"120",17 Main St`:                  "17 Main St",
		header + "@,120,100-2027":                      "100-2027",
		header + `@,"120",101`:                         "101",
		header + `@,120,"101"`:                         "101",
		header + "@, 120, 101":                         "101",
		header + "@,120.00,101":                        "101",
		"to;amount;reference\n@;120;101":               "101",
		"name,to,amount,reference,,\nAda,@,120,1700,,": "1700",
		"# " + header + "# " + header + "# the amount is in cents, not euros\n@,120,1700": "1700",
	} {
		rows, err := parseText(text)
		require.NoError(t, err, text)
		require.Equal(t, []Row{newRow(rows[0].LineNumber, 1, 120, expectedReference)}, rows)
	}
}

func TestReadRowsNamesTheCauseOfAnError(t *testing.T) {
	longtest.SkipIfShort(t)
	const start = "to,amount,reference\n@,1\n"
	for text, expectedError := range map[string]string{
		"to,amount":                                                      "no payments",
		"@,5\nto,amount\n@,5":                                            "line 1 holds a payment, but no line above it is the header to,amount",
		"to,amount\n@,1,000":                                             "line 2: 3 fields, expected 2",
		"reference,to,amount\n# 7,@,5":                                   `line 2: "# 7" may start a comment or a payment`,
		"to,amount,reference\n@,1,250,":                                  `line 2: "1,250" may be one number`,
		start + "@,1,250":                                                `line 3: "1,250" may be one number`,
		"to,amount,note\n@,5,\"\n@,6,\"\n":                               "line 2: a quotation mark",
		"to,amount,reference\n@,1,000\n@,25,500":                         `line 2: "1,000" may be one number`,
		"to,amount,reference\n@,1,250.00 EUR":                            `line 2: "1,250.00" may be one number`,
		"to,amount,reference\n@,1,250 eur":                               `line 2: "1,250" may be one number`,
		"to,amount,reference\n@,1,250.-":                                 `line 2: "1,250." may be one number`,
		"to,amount,reference\n@,1,250\u00a0US dollars for 7":             `line 2: "1,250" may be one number`,
		"to,amount,reference\n@,25,50 eur":                               `line 2: "25,50" may be one number`,
		"to,amount,reference\n@,25,5€":                                   `line 2: "25,5" may be one number`,
		"to,amount,reference,note\n@,1,00,000":                           `line 2: "1,00,000" may be one number`,
		"to,name,hours,amount,note\n@,Smith, John,40,5000,":              `line 2: the amount may not be "40"`,
		"to;name;hours;amount;note\n@;Smith; John;40;5000\n@;Bo;40;4000": `line 2: the amount may not be "40"`,
		"to,amount,reference\n@,25,50,":                                  `line 2: "25,50" may be one number`,
		start + "@,25,50":                                                `line 3: "25,50" may be one number`,
		start + "# to,reference,amount\n@,20270,80":                      `line 3: "# to,reference,amount" may be a comment or a header`,
		"to,amount,Memo\n@,5,a":                                          `column "memo" may be meant as reference`,
		"to,amount,Payment Ref.\n@,5,a":                                  "may be meant as reference",
		start + "@x,5":                                                   "line 3: column to: invalid address",
		start + "Total,1":                                                "line 3: column to",
		start + "@,1.000":                                                `line 3: column amount: "1.000"`,
		start + "@,0":                                                    "amount is zero",
		start + "@,5,caf\xe9":                                            "is not UTF-8",
		start + "@,5," + strings.Repeat("x", 33):                         "line 3: reference is too long",
		start + protocol.Address{}.String() + ",5":                       "small-order",
		start + strings.Repeat("@,1\n", maxRows):                         "limit of 100000 payments",
	} {
		_, err := parseText(text)
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzReadRows(f *testing.F) {
	f.Add("title\nreference;amount;to\n\"a\";1,0;@\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := parseText(text)
		require.Equal(t, err == nil, len(rows) > 0)
	})
}

func TestDecimalCommaIsRefusedWithAnyUnit(t *testing.T) {
	const header = "to,amount,reference\n"
	for _, cell := range []string{"50", "5", "00", "50 Fr.", "50 US$", "50 lei", "50\u00a0руб.", "50 (net)", "50Fr.", "50R$", "5k", "50円", "50.-", "50 Ft for 7", "5000 BTC", "5000€", "5000BTC", "5000cad/h", "5000CAD", "50EUR/m2"} {
		_, err := parseText(header + "@,25," + cell)
		require.ErrorContains(t, err, "may be one number", cell)
		rows, err := parseText(header + `@,"25",` + cell)
		require.NoError(t, err)
		require.Equal(t, []Row{newRow(2, 1, 25, cell)}, rows)
	}
	for _, identifier := range []string{"12/2026", "17-2027", "3fa85f64", "1234567f", "12345abc", "01HZX3K9"} {
		_, err := parseText(header + "@,25," + identifier)
		require.NoError(t, err)
	}
}
