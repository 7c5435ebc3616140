// Package jsonfile owns the encoding of the JSON files that people read and edit.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

const byteOrderMark = "\uFEFF"

// Decode decodes data into the struct that value points to. It refuses unknown fields and trailing data.
func Decode(data []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte(byteOrderMark))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("trailing data after the object")
	}
	return nil
}

// Encode returns value as indented JSON with a final newline.
func Encode(value any) ([]byte, error) {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return nil, err
	}
	return append(data, '\n'), nil
}
