// Package codec owns the canonical binary encoding of every wire and disk format.
//
// A type lists its fields once, in a Code method that serves both directions. Integers are minimal
// unsigned LEB128, and variable-length fields carry a count with a stated limit, so each value has
// exactly one encoding and a decoder allocates in proportion to its input.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// maxPreallocatedElements bounds the allocation that an unverified element count can cause.
const maxPreallocatedElements = 256

// listGrowthFactor bounds the further capacity of a longer list, as a multiple of its decoded elements.
const listGrowthFactor = 7

// Value is a type with a canonical encoding. Code must not write to the value while encoding.
type Value interface {
	Code(c *Codec)
}

// Pointer constrains P to *T where *T is a Value.
type Pointer[T any] interface {
	*T
	Value
}

// Codec is the state of one encoding or decoding pass. After an error, decoding calls do nothing.
type Codec struct {
	buffer    []byte
	decoding  bool
	isSharing bool
	err       error
}

// Encode returns the encoding of value.
func Encode(value Value) []byte { return Append(nil, value) }

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte {
	// Growing buffer field by field would allocate about five times the size of a large encoding.
	WithEncoding(value.Code, func(encoding []byte) { buffer = append(buffer, encoding...) })
	return buffer
}

// Decode fills value from data, which must hold exactly one encoding. value does not alias data.
func Decode(data []byte, value Value) error { return decodeValue(data, value, false) }

// DecodeShared is Decode, but the byte strings and strings of value alias data, which must not change meanwhile.
func DecodeShared(data []byte, value Value) error { return decodeValue(data, value, true) }

func decodeValue(data []byte, value Value, isSharing bool) error {
	c := Codec{buffer: data, decoding: true, isSharing: isSharing}
	value.Code(&c)
	if len(c.buffer) > 0 {
		c.Failf("%d trailing bytes", len(c.buffer))
	}
	if c.err != nil {
		return fmt.Errorf("decode %T: %w", value, c.err)
	}
	return nil
}

// Clone returns a deep copy of value through its encoding. It panics if that encoding does not decode.
func Clone[T any, P Pointer[T]](value P) P {
	clone := P(new(T))
	if err := Decode(Encode(value), clone); err != nil {
		panic(fmt.Sprintf("codec: clone: %v", err))
	}
	return clone
}

// IsDecoding reports the direction of the pass.
func (c *Codec) IsDecoding() bool { return c.decoding }

// IsValid reports whether no error has occurred, so that the values decoded so far are complete.
func (c *Codec) IsValid() bool { return c.err == nil }

// Failf records a decoding error. The first error stands.
func (c *Codec) Failf(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// Fixed codes a byte array of known length, passed as array[:].
func (c *Codec) Fixed(value []byte) {
	switch {
	case !c.decoding:
		c.buffer = append(c.buffer, value...)
	case len(c.buffer) < len(value):
		c.Failf("input ends inside a field of %d bytes", len(value))
	default:
		c.buffer = c.buffer[copy(value, c.buffer):]
	}
}

// Bytes codes a byte string of at most limit bytes. An empty string decodes to nil.
func (c *Codec) Bytes(value *[]byte, limit int) {
	length := c.codeCount(len(*value), limit)
	if c.decoding {
		*value = c.takeBytes(length)
		return
	}
	c.Fixed(*value)
}

// Text codes a string of at most limit bytes.
func (c *Codec) Text(value *string, limit int) {
	length := c.codeCount(len(*value), limit)
	if c.decoding {
		data := c.takeBytes(length)
		*value = unsafe.String(unsafe.SliceData(data), length)
		return
	}
	c.buffer = append(c.buffer, *value...)
}

func (c *Codec) takeBytes(length int) (data []byte) {
	data, c.buffer = c.buffer[:length:length], c.buffer[length:]
	if c.isSharing && length > 0 {
		return data
	}
	return append([]byte(nil), data...)
}

// CodeSpan codes value. In a pass of DecodeShared, it sets span to the bytes that value was decoded from.
func (c *Codec) CodeSpan(value Value, span *[]byte) {
	input := c.buffer
	if value.Code(c); c.isSharing && c.err == nil {
		size := len(input) - len(c.buffer)
		*span = input[:size:size]
	}
}

// HasTrailer reports whether to code an optional field that ends the whole encoding, and takes no byte if it is absent. It
// returns isPresent in an encoding pass, and otherwise whether input remains.
func (c *Codec) HasTrailer(isPresent bool) bool {
	if c.decoding {
		return len(c.buffer) > 0
	}
	return isPresent
}

// Bool codes a boolean as 0 or 1.
func (c *Codec) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Enum(c, &number, 1)
	if c.decoding {
		*value = number == 1
	}
}

// Version codes the version of the named format. Decoding fails on any other than supported.
func (c *Codec) Version(format string, supported uint8) {
	version := supported
	Uint(c, &version)
	if version != supported {
		c.Failf("%s version is %d, expected %d", format, version, supported)
	}
}

// codeCount codes the length of a list whose elements take at least one byte each.
func (c *Codec) codeCount(count, limit int) int {
	number := uint64(count)
	Uint(c, &number)
	switch {
	case !c.decoding:
		return count
	case number > uint64(limit):
		c.Failf("length %d exceeds the limit of %d", number, limit)
	case number > uint64(len(c.buffer)):
		c.Failf("length %d exceeds the remaining %d bytes", number, len(c.buffer))
	default:
		return int(number)
	}
	return 0
}

// Integer is the set of types that Uint codes. Values of signed types must not be negative.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// Uint codes a non-negative integer.
func Uint[T Integer](c *Codec, value *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 { // Most integers have one byte.
		*value, c.buffer = T(c.buffer[0]), c.buffer[1:]
		return
	}
	number, length := binary.Uvarint(c.buffer)
	switch {
	case length <= 0:
		c.Failf("integer is truncated or exceeds 64 bits")
	case length > 1 && c.buffer[length-1] == 0:
		c.Failf("integer %d is not minimally encoded", number)
	case uint64(T(number)) != number || T(number) < 0:
		c.Failf("integer %d overflows %T", number, *value)
	default:
		*value, c.buffer = T(number), c.buffer[length:]
	}
}

// Enum codes an integer in the range [0, maximum].
func Enum[T Integer](c *Codec, value *T, maximum T) {
	Uint(c, value)
	if *value > maximum {
		c.Failf("%T value %d exceeds the maximum of %d", maximum, uint64(*value), uint64(maximum))
	}
}

// ListFunc codes at most limit elements with codeElement. An empty list decodes to nil.
func ListFunc[S ~[]T, T any](c *Codec, list *S, limit int, codeElement func(*Codec, *T)) {
	ListInto(c, list, nil, limit, codeElement)
}

// ListInto is ListFunc, except that it decodes into storage if that is long enough.
func ListInto[S ~[]T, T any](c *Codec, list *S, storage S, limit int, codeElement func(*Codec, *T)) {
	count := c.codeCount(len(*list), limit)
	switch {
	case !c.decoding:
	case count == 0:
		*list = nil
	case count <= len(storage):
		*list = storage[:0:count]
	default:
		*list = make(S, 0, min(count, maxPreallocatedElements))
	}
	for index := 0; index < count && c.err == nil; index++ {
		if c.decoding {
			if index == cap(*list) { // The elements so far justify the memory, and append would grow by only a quarter.
				*list = slices.Grow(*list, min(count-index, listGrowthFactor*index))
			}
			var zero T
			*list = append(*list, zero)
		}
		codeElement(c, &(*list)[index])
	}
}

// List codes at most limit values.
func List[S ~[]T, T any, P Pointer[T]](c *Codec, list *S, limit int) {
	ListFunc(c, list, limit, func(c *Codec, element *T) { P(element).Code(c) })
}

// PointerList codes at most limit non-nil pointers to values.
func PointerList[T any, P Pointer[T]](c *Codec, list *[]*T, limit int) {
	ListFunc(c, list, limit, Required[T, P])
}

// UintList codes at most limit integers.
func UintList[S ~[]T, T Integer](c *Codec, list *S, limit int) {
	if c.decoding {
		ListFunc(c, list, limit, Uint[T])
		return
	}
	buffer := binary.AppendUvarint(c.buffer, uint64(len(*list))) // A local slice stays in registers.
	for _, value := range *list {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	c.buffer = buffer
}

// Required codes a non-nil pointer as the value that it points to.
func Required[T any, P Pointer[T]](c *Codec, pointer **T) {
	if c.decoding {
		*pointer = new(T)
	}
	P(*pointer).Code(c)
}

// Optional codes a presence flag and, for a non-nil pointer, its value.
func Optional[T any, P Pointer[T]](c *Codec, pointer **T) {
	present := *pointer != nil
	c.Bool(&present)
	if present {
		Required[T, P](c, pointer)
	} else if c.decoding {
		*pointer = nil
	}
}
