package bench

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/salvora/salvora/protocol"
)

const (
	// MaxTraceBytes bounds the text of a trace, which is read into memory.
	MaxTraceBytes = 1 << 30
	// maxPreambleLines bounds the lines above a trace's header.
	maxPreambleLines = 100
	traceHeader      = "time_us,from,to,amount"
	traceDelimiters  = ",;\t|"
	// commentPrefix includes the space, so that a spreadsheet error such as #REF! is not a comment.
	commentPrefix = "# "
)

// Indices of the columns of traceHeader.
const (
	columnTime = iota
	columnFrom
	columnTo
	columnAmount
	columnCount
)

// traceLayout describes how one file stores the columns.
type traceLayout struct {
	delimiter rune
	header    []string         // Normalized names of all the file's columns.
	indices   [columnCount]int // Into header.
}

// ReadTrace parses CSV with the columns time_us, from, to and amount; docs/cli.md lists the accepted
// forms. Rows keep the file's order, and the earliest one gets offset 0.
func ReadTrace(reader io.Reader, accountCount uint64) (Schedule, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), MaxTraceBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxTraceBytes {
		return nil, fmt.Errorf("the trace exceeds the limit of %d bytes", MaxTraceBytes)
	}
	text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	skippedLineCount, hasTitle := 0, false
	for line := range bytes.Lines(text) {
		switch layout, isHeader := detectLayout(line); {
		case layout != nil && !isHeader && hasTitle:
			// The skipped text could be a damaged payment, or a header with another column order.
			return nil, fmt.Errorf("line %d holds a payment, but no line above it is the header %s", skippedLineCount+1, traceHeader)
		case layout != nil:
			return layout.parseRows(text, skippedLineCount, accountCount)
		case skippedLineCount == maxPreambleLines:
			return nil, fmt.Errorf("the header %s is not in the first %d lines", traceHeader, maxPreambleLines)
		}
		hasTitle = hasTitle || len(bytes.Trim(line, traceDelimiters+" \n")) > 0
		text = text[len(line):]
		skippedLineCount++
	}
	return nil, fmt.Errorf("the trace has no header %s", traceHeader)
}

// detectLayout returns a layout if line is a header, or a payment of a file without one.
func detectLayout(line []byte) (layout *traceLayout, isHeader bool) {
	names := strings.Split(traceHeader, ",")
	for _, delimiter := range traceDelimiters {
		fields, err := newCSVReader(bytes.TrimPrefix(line, []byte(commentPrefix)), delimiter).Read()
		if err != nil {
			continue
		}
		fields = trimFields(fields)
		layout = &traceLayout{delimiter: delimiter, header: normalizeNames(fields)}
		isPayment := !bytes.HasPrefix(line, []byte(commentPrefix)) && len(fields) == columnCount && !slices.ContainsFunc(fields, func(field string) bool {
			_, err := parseInteger(field)
			return err != nil
		})
		if isPayment {
			layout.header = names
		}
		for column, name := range names {
			layout.indices[column] = slices.Index(layout.header, name)
		}
		if !slices.Contains(layout.indices[:], -1) {
			return layout, !isPayment
		}
	}
	return nil, false
}

func newCSVReader(text []byte, delimiter rune) *csv.Reader {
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

func (l *traceLayout) parseRows(text []byte, skippedLineCount int, accountCount uint64) (Schedule, error) {
	for _, index := range l.indices {
		if slices.Contains(l.header[index+1:], l.header[index]) {
			return nil, fmt.Errorf("line %d: the header has two columns named %s", skippedLineCount+1, l.header[index])
		}
	}
	var schedule Schedule
	var times []uint64
	for reader := newCSVReader(text, l.delimiter); ; {
		fields, err := reader.Read()
		if syntaxError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", skippedLineCount+syntaxError.StartLine, syntaxError.Err)
		} else if err != nil { // A bytes.Reader has no error but io.EOF.
			return schedule, setOffsets(schedule, times)
		}
		if fields = trimFields(fields); len(fields) == 0 || strings.HasPrefix(fields[0], commentPrefix) {
			continue
		}
		if values, err := l.parseRow(fields, accountCount); err == nil {
			entry := Entry{Payer: uint32(values[columnFrom]), Payee: uint32(values[columnTo]), Amount: protocol.Amount(values[columnAmount])}
			schedule, times = append(schedule, entry), append(times, values[columnTime])
		} else if !slices.Equal(normalizeNames(fields), l.header) { // Concatenated files repeat the header.
			lineNumber, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", skippedLineCount+lineNumber, err)
		}
	}
}

func (l *traceLayout) parseRow(fields []string, accountCount uint64) (values [columnCount]uint64, err error) {
	if len(fields) > len(l.header) {
		return values, fmt.Errorf("%d fields, expected %d", len(fields), len(l.header))
	}
	for column, index := range l.indices {
		if index >= len(fields) {
			return values, fmt.Errorf("column %s is missing", l.header[index])
		}
		switch values[column], err = parseInteger(fields[index]); {
		case err != nil:
		case column == columnFrom || column == columnTo:
			err = checkAccountIndex(values[column], accountCount)
		case column == columnAmount && values[column] == 0:
			err = protocol.ErrZeroAmount
		}
		if err != nil {
			return values, fmt.Errorf("column %s: %w", l.header[index], err)
		}
	}
	return values, nil
}

// parseInteger also accepts a fraction of one or two zeros. Three zeros could be a thousands group.
func parseInteger(field string) (uint64, error) {
	digits := field
	if index := strings.IndexAny(field, ".,"); index >= 0 && (field[index+1:] == "0" || field[index+1:] == "00") {
		digits = field[:index]
	}
	value, err := strconv.ParseUint(digits, 10, 64)
	if errors.Is(err, strconv.ErrRange) {
		return 0, fmt.Errorf("%.40q overflows 64 bits", field)
	} else if err != nil {
		return 0, fmt.Errorf("%.40q is not an unsigned integer; write every digit, without separators, units or an exponent", field)
	}
	return value, nil
}

// setOffsets sets each entry's offset from times, which are in microseconds.
func setOffsets(schedule Schedule, times []uint64) error {
	if len(times) == 0 {
		return errors.New("the trace has no payments")
	}
	earliest, latest := slices.Min(times), slices.Max(times)
	if latest-earliest > uint64(MaxDuration.Microseconds()) {
		return fmt.Errorf("time_us runs from %d to %d, which exceeds the limit of %v", earliest, latest, MaxDuration)
	}
	for row := range schedule {
		schedule[row].Offset = time.Duration(times[row]-earliest) * time.Microsecond
	}
	return nil
}
