package storage

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/klauspost/compress/s2"
)

const (
	// deltaGroupKeys is the number of consecutive log keys whose records depend on each other.
	deltaGroupKeys = 32
	// deltaWindowSize covers one header of each of 40 shards.
	deltaWindowSize = 32 << 10
)

// GetDeltaGroupStart returns the lowest key whose record is needed to decode that of key.
func GetDeltaGroupStart(key uint64) uint64 { return key - key%deltaGroupKeys }

// DeltaCoder compresses each record of a log against the previous ones of its group. One coder either encodes
// or decodes, in log order. The zero value starts a group.
type DeltaCoder struct {
	window     []byte
	groupStart uint64
}

// Encode returns the checksum of the window, followed by the compressed data.
func (c *DeltaCoder) Encode(key uint64, data []byte) []byte {
	if start := GetDeltaGroupStart(key); start != c.groupStart {
		c.window, c.groupStart = c.window[:0], start
	}
	record := binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(c.window))
	encode := s2.Encode
	if dictionary := s2.MakeDict(c.window, nil); dictionary != nil {
		encode = dictionary.Encode
	}
	record = append(record, encode(nil, data)...)
	c.extendWindow(data)
	return record
}

// Decode returns the data of record. It reports false if an earlier record of the group is missing.
func (c *DeltaCoder) Decode(record []byte) (data []byte, isDecoded bool) {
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

func (c *DeltaCoder) extendWindow(data []byte) {
	c.window = append(c.window, data[max(len(data)-deltaWindowSize, 0):]...)
	c.window = c.window[:copy(c.window, c.window[max(len(c.window)-deltaWindowSize, 0):])]
}
