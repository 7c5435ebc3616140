package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/platform/csvtable"
	"github.com/salvora/salvora/protocol"
)

const (
	maxTraceBytes = 1 << 30
	traceHeader   = "time_us,from,to,amount"
)

// Indices of the columns of traceHeader.
const (
	columnTime = iota
	columnFrom
	columnTo
	columnAmount
	columnCount
)

// ReadTrace parses CSV with the columns time_us, from, to and amount; package csvtable lists the accepted
// forms. Rows keep the file's order, and the earliest one gets offset 0.
func ReadTrace(reader io.Reader, accountCount uint64) (Schedule, error) {
	schema := csvtable.Schema{Columns: strings.Split(traceHeader, ","), IsHeaderOptional: true, IsRow: isTraceRow, MaxBytes: maxTraceBytes}
	var schedule Schedule
	var times []uint64
	err := schema.ReadRows(reader, func(_ int, cells []string) (err error) {
		var values [columnCount]uint64
		for column, cell := range cells {
			if values[column], err = parseTraceCell(cell, column, accountCount); err != nil {
				return fmt.Errorf("column %s: %w", schema.Columns[column], err)
			}
		}
		entry := Entry{Payer: uint32(values[columnFrom]), Payee: uint32(values[columnTo]), Amount: protocol.Amount(values[columnAmount])}
		schedule, times = append(schedule, entry), append(times, values[columnTime])
		return nil
	})
	if err != nil {
		return nil, err
	}
	return schedule, setOffsets(schedule, times)
}

func isTraceRow(fields []string) bool {
	return len(fields) == columnCount && !slices.ContainsFunc(fields, func(field string) bool {
		_, err := csvtable.ParseInteger(field)
		return err != nil
	})
}

func parseTraceCell(cell string, column int, accountCount uint64) (value uint64, err error) {
	switch value, err = csvtable.ParseInteger(cell); {
	case err != nil:
	case column == columnFrom || column == columnTo:
		err = checkAccountIndex(value, accountCount)
	case column == columnAmount && value == 0:
		err = protocol.ErrZeroAmount
	}
	return value, err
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
