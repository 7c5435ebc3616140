package codec

import "sync"

// scratchEncoders recycles encoding buffers. It carries no state from one use to the next.
var scratchEncoders = sync.Pool{New: func() any { return new(Codec) }}

// WithEncoding runs code as an encoding pass and calls use with the result, which is valid only
// until use returns. In steady state it does not allocate.
func WithEncoding(code func(*Codec), use func(encoding []byte)) {
	c := scratchEncoders.Get().(*Codec)
	c.buffer = c.buffer[:0]
	code(c)
	use(c.buffer)
	scratchEncoders.Put(c)
}

// WithEncodings is WithEncoding for each index below count, with one buffer for all.
func WithEncodings(count int, code func(c *Codec, index int), use func(encoding []byte, index int)) {
	WithEncoding(func(c *Codec) {
		for index := range count {
			c.buffer = c.buffer[:0]
			code(c, index)
			use(c.buffer, index)
		}
	}, func([]byte) {})
}

// MeasureSize returns the length of value's encoding.
func MeasureSize(value Value) (size int) {
	WithEncoding(value.Code, func(encoding []byte) { size = len(encoding) })
	return size
}
