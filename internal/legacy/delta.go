package legacy

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/klauspost/compress/s2"
)

const deltaWindowSize = 32 << 10

// deltaDecoder reads, in log order, records that are compressed against the previous ones of their group. Each starts
// with the checksum of that window.
type deltaDecoder struct{ window []byte }

// decodeRecord returns the data of record. It reports false if an earlier record of the group is missing.
func (c *deltaDecoder) decodeRecord(record []byte) (data []byte, isDecoded bool) {
	if len(record) < crc32.Size {
		return nil, false
	}
	if checksum := binary.LittleEndian.Uint32(record); checksum != crc32.ChecksumIEEE(c.window) {
		if c.window = c.window[:0]; checksum != 0 {
			return nil, false
		}
	}
	decode := s2.Decode
	if dictionary := s2.MakeDict(c.window, nil); dictionary != nil {
		decode = dictionary.Decode
	}
	data, err := decode(nil, record[crc32.Size:])
	c.extendWindow(data)
	return data, err == nil
}

func (c *deltaDecoder) extendWindow(data []byte) {
	c.window = append(c.window, data[max(len(data)-deltaWindowSize, 0):]...)
	c.window = c.window[:copy(c.window, c.window[max(len(c.window)-deltaWindowSize, 0):])]
}
