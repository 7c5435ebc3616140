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
