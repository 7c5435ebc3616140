package cli

import (
	"fmt"
	"io"
	"os"
)

// parseFile passes the file at path to parse. Its errors name the path.
func parseFile[T any](path string, parse func(io.Reader) (T, error)) (value T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return value, err
	}
	defer file.Close()
	if value, err = parse(file); err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return value, err
}
