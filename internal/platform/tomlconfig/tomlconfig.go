// Package tomlconfig decodes the TOML files that people write. Its errors name the line and the key, and quote no
// line, because the file may hold secrets.
package tomlconfig

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const byteOrderMark = "\uFEFF"

// Decode decodes data into the struct that value points to, and refuses unknown keys.
func Decode(data []byte, value any) error {
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	decoder := toml.NewDecoder(bytes.NewReader(data))
	err := decoder.DisallowUnknownFields().Decode(value)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		return fmt.Errorf("invalid TOML at line %d, column %d, key %q: %w", line, column, findKey(data, line, column), invalid)
	}
	return err
}

var keyPattern = regexp.MustCompile(`(?:^|[\s{,])([a-z_]+)\s*=`)

// findKey returns the last key that the line assigns before column. The library names none for a syntax error.
func findKey(data []byte, line, column int) (key string) {
	lines := strings.Split(string(data), "\n")
	text := lines[min(line, len(lines))-1]
	for _, match := range keyPattern.FindAllStringSubmatch(text[:min(column, len(text))], -1) {
		key = match[1]
	}
	return key
}
