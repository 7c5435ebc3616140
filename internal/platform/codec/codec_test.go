package codec_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
)

type element struct{ Number uint16 }

func (e *element) Code(c *codec.Codec) { codec.Uint(c, &e.Number) }

// record has one field for each codec function.
type record struct {
	Number   uint64
	Flag     bool
	Kind     uint8
	Array    [2]byte
	Data     []byte
	Text     string
	Numbers  []uint32
	Elements []element
	Pointers []*element
	Optional *element
}

func (r *record) Code(c *codec.Codec) {
	codec.Uint(c, &r.Number)
	c.Bool(&r.Flag)
	codec.Enum(c, &r.Kind, 2)
	c.Fixed(r.Array[:])
	c.Bytes(&r.Data, 4)
	c.Text(&r.Text, 4)
	codec.UintList(c, &r.Numbers, 4)
	codec.List(c, &r.Elements, 4)
	codec.PointerList(c, &r.Pointers, 4)
	codec.Optional(c, &r.Optional)
}

func newRecord() *record {
	return &record{
		Number: 300, Flag: true, Kind: 2, Array: [2]byte{0xaa, 0xbb}, Data: []byte{0xcc}, Text: "ab",
		Numbers: []uint32{1, 128}, Elements: []element{{5}}, Pointers: []*element{{6}}, Optional: &element{7},
	}
}

type codeFunc func(*codec.Codec)

func (f codeFunc) Code(c *codec.Codec) { f(c) }

func decodeHex(t *testing.T, text string) []byte {
	t.Helper()
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	require.NoError(t, err)
	return data
}

func TestEncodingVectors(t *testing.T) {
	for encoding, value := range map[string]*record{
		"00 00 00 0000 00 00 00 00 00 00":                     {},
		"ac02 01 02 aabb 01cc 026162 02018001 0105 0106 0107": newRecord(),
	} {
		data := decodeHex(t, encoding)
		require.Equal(t, data, codec.Encode(value))
		require.Equal(t, append([]byte{9}, data...), codec.Append([]byte{9}, value))
		codec.WithEncoding(value.Code, func(actual []byte) { require.Equal(t, data, actual) })

		decoded := newRecord()
		require.NoError(t, codec.Decode(data, decoded))
		clear(data)
		require.Equal(t, value, decoded, "decoding must overwrite every field and not alias its input")
	}
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	data := codec.Encode(newRecord())
	for length := range data {
		require.ErrorIs(t, codec.Decode(data[:length], new(record)), codec.ErrMalformed, "length %d", length)
	}
}

func TestDecodeErrorNamesCause(t *testing.T) {
	codeUint64 := func(c *codec.Codec) { codec.Uint(c, new(uint64)) }
	for _, test := range []struct {
		input    string
		code     codeFunc
		expected string
	}{
		{"01 00", codeUint64, "1 trailing bytes"},
		{"8100", codeUint64, "integer 1 is not minimally encoded"},
		{"80", codeUint64, "truncated"},
		{"ffffffffffffffffff02", codeUint64, "exceeds 64 bits"},
		{"808004", new(element).Code, "integer 65536 overflows uint16"},
		{"80808080808080808001", func(c *codec.Codec) { codec.Uint(c, new(int64)) }, "overflows int64"},
		{"02", func(c *codec.Codec) { c.Bool(new(bool)) }, "value 2 exceeds the maximum of 1"},
		{"aa", func(c *codec.Codec) { c.Fixed(make([]byte, 2)) }, "input ends inside a field of 2 bytes"},
		{"03 616263", func(c *codec.Codec) { c.Text(new(string), 2) }, "length 3 exceeds the limit of 2"},
		{"8080808004", func(c *codec.Codec) { codec.UintList(c, new([]uint64), 1<<30) }, "exceeds the remaining 0 bytes"},
	} {
		err := codec.Decode(decodeHex(t, test.input), test.code)
		require.ErrorIs(t, err, codec.ErrMalformed)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzRecord(f *testing.F) { codectest.Fuzz(f, new(record), newRecord()) }

func TestOnlyDecodeSharedAliasesItsInput(t *testing.T) {
	data := codec.Encode(newRecord())
	var copied, shared record
	require.NoError(t, codec.Decode(data, &copied))
	require.NoError(t, codec.DecodeShared(data, &shared))
	require.Equal(t, copied, shared)
	require.Len(t, shared.Data, cap(shared.Data))
	clear(data)
	require.Equal(t, *newRecord(), copied)
	require.Equal(t, make([]byte, len(copied.Data)), shared.Data)
}
