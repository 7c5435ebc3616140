package csvtable

import (
	"fmt"
	"regexp"
	"strings"
)

// groupedNumber matches the start of a number with thousands separators, which is two cells to a CSV parser.
var groupedNumber = regexp.MustCompile(`^[1-9]\d{0,2},\d{3}(\.\d+)?$`)

// rowChecker refuses rows that are valid CSV, but that their author may have meant differently.
type rowChecker struct {
	*layout
	minFieldCount int
	// numberErr describes the row with the most fields, numberFieldCount, of those that match groupedNumber.
	numberErr        error
	numberFieldCount int
}

// checkRow takes the untrimmed fields of each line, the header included.
func (c *rowChecker) checkRow(lineNumber int, fields []string) error {
	for _, field := range fields {
		_, laterLines, _ := strings.Cut(field, "\n")
		for line := range strings.Lines(laterLines) {
			if cells := trimFields(strings.Split(line, string(c.delimiter))); len(cells) > 0 && c.IsRow(cells) {
				return fmt.Errorf("line %d: a quotation mark starts a cell that encloses a later row; remove it", lineNumber)
			}
		}
	}
	cells := trimFields(fields)
	if c.delimiter != ',' || len(cells) == 0 || strings.HasPrefix(cells[0], commentPrefix) {
		return nil
	}
	// A thousands separator shows only by making its row longer than another.
	if index := c.indices[c.countRequiredColumns()-1]; index+1 < len(cells) && len(fields) > c.numberFieldCount {
		if text := cells[index] + "," + cells[index+1]; groupedNumber.MatchString(text) {
			c.numberFieldCount = len(fields)
			c.numberErr = fmt.Errorf("line %d: %q may be one number or two cells; write every digit without separators, or give all rows the same number of fields", lineNumber, text)
		}
	}
	if c.minFieldCount = min(c.minFieldCount, len(fields)); c.numberFieldCount > c.minFieldCount && len(cells) <= len(c.header) {
		return c.numberErr
	}
	return nil
}
