// Package legacy reads what formats 1 to 3 have stored: the data of stopped validators, archives, gateway stores,
// transfers and payment proofs. It holds frozen decoders and the least replay that verifies that data against its
// root certificates and state roots, and it never writes to it.
//
// It uses no encoding of package protocol, only its types as plain values, the slot of an address and the root's
// size. The fixtures in legacytest guard those and its other imports.
package legacy

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// Format is the genesis version of a released format.
type Format uint8

// The formats that this package reads.
const (
	Format1 = 1 // Release v0.1.0, commit b4ee068.
	Format2 = 2 // Commit b671b9f.
	Format3 = 3 // Commit eb550a5.
)

// reader decodes one format. After an error, it returns zero values and empty lists.
type reader struct {
	format Format
	data   []byte
	err    error
}

func (r *reader) failf(format string, arguments ...any) {
	if r.data = nil; r.err == nil {
		r.err = fmt.Errorf("%w of format %d: %s", codec.ErrMalformed, r.format, fmt.Sprintf(format, arguments...))
	}
}

// decodeAll returns the result of decode, which must consume exactly data.
func decodeAll[T any](format Format, data []byte, decode func(*reader) T) (T, error) {
	r := &reader{format: format, data: data}
	value := decode(r)
	if len(r.data) > 0 {
		r.failf("%d bytes follow the value", len(r.data))
	}
	return value, r.err
}

// decodeVersioned is decodeAll for an encoding that starts with the number of its format.
func decodeVersioned[T any](format Format, data []byte, decode func(*reader) T) (T, error) {
	return decodeAll(format, data, func(r *reader) T {
		r.readVersion(uint64(format))
		return decode(r)
	})
}

func (r *reader) readVersion(expected uint64) {
	if version := r.readUint(); version != expected {
		r.failf("version is %d, expected %d", version, expected)
	}
}

func (r *reader) readUint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.failf("an integer is truncated or overflows")
		return 0
	}
	r.data = r.data[size:]
	return value
}

// readIndex reads an integer below limit.
func (r *reader) readIndex(limit int) int {
	value := r.readUint()
	if value >= uint64(limit) {
		r.failf("value %d is not below %d", value, limit)
		return 0
	}
	return int(value)
}

func (r *reader) readFixed(size int) (field []byte) {
	if size > len(r.data) {
		r.failf("a field of %d bytes is truncated", size)
		return make([]byte, size)
	}
	field, r.data = r.data[:size:size], r.data[size:]
	return field
}

func (r *reader) readBytes() []byte             { return r.readFixed(r.readIndex(len(r.data))) }
func (r *reader) readHash() protocol.Hash       { return protocol.Hash(r.readFixed(32)) }
func (r *reader) readAddress() protocol.Address { return protocol.Address(r.readFixed(32)) }
func (r *reader) readAmount() protocol.Amount   { return protocol.Amount(r.readUint()) }

// readRemainder decodes all remaining bytes into a value of a platform package.
func (r *reader) readRemainder(value codec.Value) {
	if err := codec.DecodeShared(r.readFixed(len(r.data)), value); err != nil {
		r.failf("%v", err)
	}
}

// readElements reads a count, and iterates that often. An optional value is a list of at most one element.
func (r *reader) readElements() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range r.readIndex(len(r.data)) {
			if r.err != nil || !yield(index) {
				return
			}
		}
	}
}

func readList[T any](r *reader, decode func(*reader) T) (list []T) {
	for range r.readElements() {
		list = append(list, decode(r))
	}
	return list
}

// getConsumed returns the bytes that were read since r.data was start.
func (r *reader) getConsumed(start []byte) []byte { return start[:len(start)-len(r.data)] }

// skipFields passes over fields that a migration does not need. In schema, u is an integer or a boolean, b a
// byte string, h 32 bytes, s a BLS signature, k a BLS key, and [...] a list or an optional value.
func (r *reader) skipFields(schema string) {
	for index := 0; index < len(schema); index++ {
		switch schema[index] {
		case 'u':
			r.readUint()
		case 'b':
			r.readBytes()
		case 'h':
			r.readHash()
		case 's':
			r.readFixed(blsSignatureSize)
		case 'k':
			r.readFixed(blsKeySize)
		case '[':
			end := findClosingBracket(schema, index)
			for range r.readElements() {
				r.skipFields(schema[index+1 : end])
			}
			index = end
		}
	}
}

// skipByFormat is skipFields with one schema for each format. The last one also applies to the later formats.
func (r *reader) skipByFormat(schemas ...string) {
	r.skipFields(schemas[min(int(r.format), len(schemas))-Format1])
}

// encoder is a codec.Value that only encodes.
type encoder func(*codec.Codec)

// Code implements codec.Value.
func (e encoder) Code(c *codec.Codec) { e(c) }

func findClosingBracket(schema string, index int) int {
	for index++; schema[index] != ']'; index++ {
		if schema[index] == '[' {
			index = findClosingBracket(schema, index)
		}
	}
	return index
}
