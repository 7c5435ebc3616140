// Package csvtable quotes text for spreadsheets, and reads CSV files as people and spreadsheets save them: with any common delimiter, line
// ending and column order, with titles and with empty rows. Its errors name the line.
//
// It accepts UTF-8, or UTF-16 with a byte order mark; a comma, semicolon, tab or | as the delimiter; headers in any letter
// case; extra columns; repeated headers; comments that start with "# "; and the amounts 25.0 and 25.00. It refuses thousands
// separators, fractions, exponents, units, empty amounts, and rows that have two readings.
package csvtable

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxPreambleLines bounds the lines above the header.
	maxPreambleLines = 100
	delimiters       = ",;\t|"
	// commentPrefix includes the space, so that a spreadsheet error such as #REF! is not a comment.
	commentPrefix = "# "
)

// Schema describes one kind of file, whose rows are payments.
type Schema struct {
	// Columns holds the normalized names. The last OptionalCount of them may be absent, and the amount precedes those.
	Columns       []string
	OptionalCount int
	// Synonyms, if set, matches the names that are refused, not ignored, in a file without the last column.
	Synonyms *regexp.Regexp
	// IsHeaderOptional accepts a file that holds only rows, with the columns in their order.
	IsHeaderOptional bool
	// IsRow tells a payment from a title, so that no payment above the header is skipped.
	IsRow func(fields []string) bool
	// MaxBytes bounds the text, which is read into memory.
	MaxBytes int
}

// RowVisitor gets the cells of one row in the order of Schema.Columns. It must not keep the slice.
type RowVisitor func(lineNumber int, cells []string) error

// layout describes how one file stores the columns.
type layout struct {
	*Schema
	delimiter rune
	header    []string // Normalized names of all the file's columns.
	indices   []int    // Into header, by column of the schema; -1 for an absent one.
}

// ReadRows passes each row to visit, and stops at the first error, which may concern a row already visited.
func (s *Schema) ReadRows(reader io.Reader, visit RowVisitor) error {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), int64(s.MaxBytes)+1))
	if err != nil {
		return err
	}
	if len(text) > s.MaxBytes {
		return fmt.Errorf("the file exceeds the limit of %d bytes", s.MaxBytes)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	header := strings.Join(s.Columns[:s.countRequiredColumns()], ",")
	skippedLineCount, hasTitle := 0, false
	for line := range bytes.Lines(text) {
		switch detected, isHeader := s.detectLayout(line); {
		case detected != nil && !isHeader && (hasTitle || !s.IsHeaderOptional):
			// The skipped text could be a damaged payment, or a header with another column order.
			return fmt.Errorf("line %d holds a payment, but no line above it is the header %s", skippedLineCount+1, header)
		case detected != nil:
			return detected.parseRows(text, skippedLineCount, visit)
		case skippedLineCount == maxPreambleLines:
			return fmt.Errorf("the header %s is not in the first %d lines", header, maxPreambleLines)
		}
		hasTitle = hasTitle || len(bytes.Trim(line, delimiters+" \n")) > 0
		text = text[len(line):]
		skippedLineCount++
	}
	return fmt.Errorf("the file has no header %s", header)
}

func (s *Schema) countRequiredColumns() int { return len(s.Columns) - s.OptionalCount }

// detectLayout returns a layout if line is a header, or a row of a file without one.
func (s *Schema) detectLayout(line []byte) (detected *layout, isHeader bool) {
	line, isComment := bytes.CutPrefix(line, []byte(commentPrefix))
	for _, delimiter := range delimiters {
		fields, err := newReader(line, delimiter).Read()
		if err != nil {
			continue
		}
		fields = trimFields(fields)
		detected = &layout{Schema: s, delimiter: delimiter, header: normalizeNames(fields)}
		isRow := !isComment && s.IsRow(fields)
		if isRow {
			detected.header = s.Columns
		}
		for _, name := range s.Columns {
			detected.indices = append(detected.indices, slices.Index(detected.header, name))
		}
		if !slices.Contains(detected.indices[:s.countRequiredColumns()], -1) {
			return detected, !isRow
		}
	}
	return nil, false
}

func newReader(text []byte, delimiter rune) *csv.Reader {
	reader := csv.NewReader(bytes.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = delimiter, -1, true
	reader.TrimLeadingSpace = delimiter != '\t' // With tabs, trimming would drop empty fields.
	return reader
}

// trimFields removes the space around each field, and the empty fields at the end.
func trimFields(fields []string) []string {
	fieldCount := 0
	for index, field := range fields {
		if fields[index] = strings.TrimSpace(field); fields[index] != "" {
			fieldCount = index + 1
		}
	}
	return fields[:fieldCount]
}

func normalizeNames(fields []string) []string {
	names := make([]string, len(fields))
	for index, field := range fields {
		words := strings.FieldsFunc(strings.ToLower(field), func(character rune) bool { return strings.ContainsRune(" _-()", character) })
		names[index] = strings.Join(words, "_")
	}
	return names
}

func (l *layout) checkHeader() error {
	for column, index := range l.indices {
		if slices.Contains(l.header[index+1:], l.Columns[column]) {
			return fmt.Errorf("the header has two columns named %s", l.Columns[column])
		}
	}
	if last := len(l.Columns) - 1; l.Synonyms != nil && l.indices[last] < 0 {
		if index := slices.IndexFunc(l.header, l.Synonyms.MatchString); index >= 0 {
			return fmt.Errorf("column %.40q may be meant as %[2]s; name it %[2]s to use it, or note to ignore it", l.header[index], l.Columns[last])
		}
	}
	return nil
}

func (l *layout) parseRows(text []byte, skippedLineCount int, visit RowVisitor) error {
	if err := l.checkHeader(); err != nil {
		return fmt.Errorf("line %d: %w", skippedLineCount+1, err)
	}
	checker := rowChecker{layout: l, headerFieldCount: len(l.header), minFieldCount: math.MaxInt}
	cells := make([]string, len(l.Columns))
	for reader := newReader(text, l.delimiter); ; {
		offset := reader.InputOffset()
		fields, err := reader.Read()
		if syntaxError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", skippedLineCount+syntaxError.StartLine, syntaxError.Err)
		} else if err != nil { // A bytes.Reader has no error but io.EOF.
			return nil
		}
		lineNumber, _ := reader.FieldPos(0)
		lineNumber += skippedLineCount
		if err := checker.checkRow(lineNumber, text[offset:reader.InputOffset()], fields); err != nil {
			return err
		}
		if fields = trimFields(fields); l.isIgnored(fields) {
			continue
		}
		if err = l.selectCells(cells, fields); err == nil {
			err = visit(lineNumber, cells)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}

// isIgnored reports an empty row, a comment, or the header, which concatenated files repeat.
func (l *layout) isIgnored(fields []string) bool {
	return len(fields) == 0 ||
		!l.IsRow(fields) && (strings.HasPrefix(fields[0], commentPrefix) || slices.Equal(normalizeNames(fields), l.header))
}

func (l *layout) selectCells(cells, fields []string) error {
	if strings.HasPrefix(fields[0], commentPrefix) {
		return fmt.Errorf("%.40q may start a comment or a payment; remove the line or the %q", fields[0], commentPrefix)
	}
	if len(fields) > len(l.header) {
		return fmt.Errorf("%d fields, expected %d, ending in %.80q; write numbers without separators, and put other cells that contain %q in quotes",
			len(fields), len(l.header), strings.Join(fields[l.getAmountIndex():], string(l.delimiter)), string(l.delimiter))
	}
	clear(cells)
	for column, index := range l.indices {
		if index >= 0 && index < len(fields) {
			cells[column] = fields[index]
		} else if column < l.countRequiredColumns() {
			return fmt.Errorf("column %s is missing", l.Columns[column])
		}
	}
	return nil
}

// ParseInteger also accepts a fraction of one or two zeros. Three zeros could be a thousands group.
func ParseInteger(cell string) (uint64, error) {
	digits := cell
	if index := strings.IndexAny(cell, ".,"); index >= 0 && (cell[index+1:] == "0" || cell[index+1:] == "00") {
		digits = cell[:index]
	}
	value, err := strconv.ParseUint(digits, 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("%.40q overflows 64 bits", cell)
	} else if err != nil {
		return 0, fmt.Errorf("%.40q is not an unsigned integer; write every digit, without separators, units or an exponent", cell)
	}
	return value, nil
}
