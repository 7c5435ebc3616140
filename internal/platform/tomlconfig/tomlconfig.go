// Package tomlconfig decodes the TOML files that people write. Its errors show the line and the key.
package tomlconfig

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const byteOrderMark = "\uFEFF"

// Decode decodes data into the struct that value points to, and refuses unknown keys.
func Decode(data []byte, value any) error {
	decoder := toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte(byteOrderMark))))
	err := decoder.DisallowUnknownFields().Decode(value)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		return fmt.Errorf("invalid TOML:\n%s", invalid.String())
	}
	return err
}
