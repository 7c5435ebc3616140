package csvtable

import (
	"strconv"
	"strings"
)

// QuoteText returns a Go string literal, which a spreadsheet takes for neither a formula, a number nor a
// date. It has no semicolon, at which a spreadsheet may start a new cell.
func QuoteText(text string) string {
	return strings.ReplaceAll(strconv.Quote(text), ";", `\x3b`)
}
