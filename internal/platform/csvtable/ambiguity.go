package csvtable

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// groupedNumber matches cells, joined by commas, that start with a number with thousands separators. Any text may
	// follow as its unit, unless that text continues the last group as an identifier with more digits, such as 100-2027.
	groupedNumber = regexp.MustCompile(`^([1-9]\d{0,2}(?:,\d\d)*(?:,\d{3})+(?:\.\d*)?)[^\d\s\pZ,]*(?:[\s\pZ,]|$)`)
	// decimalPrice matches such cells that start with a number with a decimal comma. With over two decimals it needs a unit. No list of
	// units is complete, so a unit is any text after a space or a currency symbol. After up to two decimals, it is also any word without digits.
	decimalPrice = regexp.MustCompile(`^(\d+,\d+)[\s\pZ\p{Sc}]|^(\d+,\d\d?)[^\d\s\pZ,]*(?:[\s\pZ,]|$)`)
	// codedPrice matches such cells with any number of decimals before a code, such as BTC or EUR/m2.
	codedPrice      = regexp.MustCompile(`^(\d+,\d+)\pL{3,5}(?:[/\s\pZ,]|$)`)
	hexadecimalCell = regexp.MustCompile(`^[\da-f]+$`)
	numberPrefix    = regexp.MustCompile(`^\p{Sc}?\d`)
)

// rowChecker refuses rows that are valid CSV, but that their author may have meant differently.
type rowChecker struct {
	*layout
	headerFieldCount, minFieldCount int // Both include empty fields at the end.
	// shiftErr describes the row with the most fields, shiftFieldCount, of those that are ambiguous beside a shorter row.
	shiftErr        error
	shiftFieldCount int
}

// checkRow takes the text and the untrimmed fields of each row, the header included.
func (c *rowChecker) checkRow(lineNumber int, text []byte, fields []string) error {
	for _, field := range fields {
		_, laterLines, _ := strings.Cut(field, "\n")
		for line := range strings.Lines(laterLines) {
			if cells := trimFields(strings.Split(line, string(c.delimiter))); len(cells) > 0 && c.IsRow(cells) {
				return fmt.Errorf("line %d: a quotation mark starts a cell that encloses a later row; remove it", lineNumber)
			}
		}
	}
	cells := trimFields(fields)
	switch {
	case len(cells) == 0:
		return nil
	case c.isIgnored(cells):
		return c.checkRepeatedHeader(lineNumber, cells, len(fields))
	case c.getAmountIndex() >= len(cells) || len(cells) > len(c.header):
		return nil // selectCells refuses the row.
	}
	if number := c.findSplitNumber(text, cells); number != "" {
		return fmt.Errorf(`line %d: %q may be one number or two cells; write every digit without separators, or put the %s in quotes, as in "%s"`,
			lineNumber, number, c.header[c.getAmountIndex()], cells[c.getAmountIndex()])
	}
	return c.checkFieldCount(lineNumber, cells, len(fields))
}

func (l *layout) getAmountIndex() int { return l.indices[l.countRequiredColumns()-1] }

func (l *layout) isRequiredIndex(index int) bool {
	return slices.Contains(l.indices[:l.countRequiredColumns()], index)
}

// checkRepeatedHeader refuses a comment that may be the header of an appended file with other columns.
func (c *rowChecker) checkRepeatedHeader(lineNumber int, cells []string, fieldCount int) error {
	names := normalizeNames(append([]string{strings.TrimPrefix(cells[0], commentPrefix)}, cells[1:]...))
	if slices.Equal(names, c.header) {
		c.headerFieldCount = fieldCount
	} else if len(names) >= c.countRequiredColumns() && slices.Contains(names, c.header[c.getAmountIndex()]) {
		return fmt.Errorf("line %d: %.80q may be a comment or a header with other columns; give all rows the columns of the first header, and remove the line",
			lineNumber, strings.Join(cells, string(c.delimiter)))
	}
	return nil
}

// findSplitNumber returns the number that the amount and the next cells form, unless quotes or spaces separate them.
func (c *rowChecker) findSplitNumber(text []byte, cells []string) string {
	index := c.getAmountIndex()
	// If every column is required, the parts of a number make the row longer than the header.
	if len(c.header) == c.countRequiredColumns() || c.delimiter != ',' || index+1 == len(cells) ||
		!bytes.Contains(text, []byte(cells[index]+","+cells[index+1])) {
		return ""
	}
	joined := strings.Join(cells[index:], ",")
	if match := groupedNumber.FindStringSubmatch(joined); match != nil {
		return match[1]
	}
	if match := decimalPrice.FindStringSubmatch(joined); match != nil {
		return match[1] + match[2]
	}
	if match := codedPrice.FindStringSubmatch(joined); match != nil && !hexadecimalCell.MatchString(cells[index+1]) {
		return match[1]
	}
	return ""
}

// checkFieldCount refuses a row in which an unquoted delimiter may have split a cell, and so shifted the later ones.
// That shows only by making the row longer than the header or than another row.
func (c *rowChecker) checkFieldCount(lineNumber int, cells []string, fieldCount int) error {
	index, nextCell := c.getAmountIndex(), ""
	if index+1 < len(cells) && !c.isRequiredIndex(index+1) {
		nextCell = cells[index+1]
	}
	newError := func(other string) error {
		return fmt.Errorf("line %d: the %s may not be %.40q, because the row has more fields (%d) than %s; put cells that contain %q in quotes, and give every row as many fields as the header",
			lineNumber, c.header[index], cells[index], fieldCount, other, string(c.delimiter))
	}
	if fieldCount > c.headerFieldCount && c.hasInnerTextColumn() {
		return newError("the header")
	}
	followsText := index > 0 && !c.isRequiredIndex(index-1)
	if fieldCount > c.shiftFieldCount && followsText && numberPrefix.MatchString(nextCell) {
		c.shiftErr, c.shiftFieldCount = newError("another row"), fieldCount
	}
	if c.minFieldCount = min(c.minFieldCount, fieldCount); c.shiftFieldCount > c.minFieldCount {
		return c.shiftErr
	}
	return nil
}

// hasInnerTextColumn reports whether a column that can hold any text precedes one that is read.
func (l *layout) hasInnerTextColumn() bool {
	for index := range slices.Max(l.indices) {
		if !l.isRequiredIndex(index) {
			return true
		}
	}
	return false
}
