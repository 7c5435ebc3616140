package storage

import (
	"fmt"
	"strconv"
	"strings"
)

// FormatNumberedName returns a file name whose lexical order is the order of number.
func FormatNumberedName(number uint64, suffix string) string {
	return fmt.Sprintf("%020d%s", number, suffix)
}

// ListNumberedFiles returns, in ascending order, the numbers of the entries of directory that
// FormatNumberedName named with suffix. It ignores every other entry.
func ListNumberedFiles(filesystem FS, directory, suffix string) ([]uint64, error) {
	names, err := filesystem.List(directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if err == nil && name == FormatNumberedName(number, suffix) {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}
