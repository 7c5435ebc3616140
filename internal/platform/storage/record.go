package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"syscall"
)

// MaxRecordSize bounds the data of one log record or chunk.
const MaxRecordSize = 1 << 30

const (
	formatVersion = 1
	// A record is: CRC-32C of the rest (4 bytes), data length (4), key (8), data. Integers are little-endian.
	checksumSize     = 4
	keyOffset        = 8
	recordHeaderSize = 16
)

// record is the unit of framing in every file.
type record struct {
	key  uint64
	data []byte
}

func (r record) getSize() int64 { return recordHeaderSize + int64(len(r.data)) }

func (r record) checkSize() error {
	if len(r.data) > MaxRecordSize {
		return fmt.Errorf("record of %d bytes exceeds the limit of %d", len(r.data), MaxRecordSize)
	}
	return nil
}

func (r record) appendTo(buffer []byte) []byte {
	var header [recordHeaderSize]byte
	binary.LittleEndian.PutUint32(header[checksumSize:], uint32(len(r.data)))
	binary.LittleEndian.PutUint64(header[keyOffset:], r.key)
	binary.LittleEndian.PutUint32(header[:], computeChecksum(header[:], r.data))
	return append(append(buffer, header[:]...), r.data...)
}

// writeBuffers recycles the buffers of writeRecords.
var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeRecords appends records to file with one write.
func writeRecords(file File, records ...record) (int, error) {
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for _, added := range records {
		*buffer = added.appendTo(*buffer)
	}
	return file.Write(*buffer)
}

func computeChecksum(header, data []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return crc32.Update(crc32.Checksum(header[checksumSize:], table), table, data)
}

func getDataLength(header []byte) int64 {
	return int64(binary.LittleEndian.Uint32(header[checksumSize:]))
}

// readRecord reads the record at offset, which must lie before end. A damaged length therefore
// cannot cause an allocation larger than the file.
func readRecord(file File, offset, end int64) (record, error) {
	return readRecordInto(nil, file, offset, end)
}

func readRecordInto(buffer []byte, file File, offset, end int64) (record, error) {
	if offset < 0 || offset > end-recordHeaderSize {
		return record{}, fmt.Errorf("%w: no record fits at offset %d of %d bytes", ErrCorrupt, offset, end)
	}
	header, err := readRange(nil, file, offset, recordHeaderSize)
	if err != nil {
		return record{}, err
	}
	length := getDataLength(header)
	if length > end-offset-recordHeaderSize {
		return record{}, fmt.Errorf("%w: record of %d bytes at offset %d is truncated", ErrCorrupt, length, offset)
	}
	data, err := readRange(buffer, file, offset+recordHeaderSize, length)
	if err != nil {
		return record{}, err
	}
	if binary.LittleEndian.Uint32(header) != computeChecksum(header, data) {
		return record{}, fmt.Errorf("%w: checksum mismatch at offset %d", ErrCorrupt, offset)
	}
	return record{key: binary.LittleEndian.Uint64(header[keyOffset:]), data: data}, nil
}

func readRange(buffer []byte, file File, offset, length int64) ([]byte, error) {
	if buffer == nil || int64(cap(buffer)) < length {
		buffer = make([]byte, length)
	}
	data := buffer[:length]
	count, err := file.ReadAt(data, offset)
	switch {
	case count == len(data):
		return data, nil
	case errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: file ends within %d bytes of offset %d", ErrCorrupt, length, offset)
	case isMediumError(err):
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	default:
		return nil, err
	}
}

// isMediumError reports whether a read met a bad sector, or data that fails the filesystem's own checksum.
func isMediumError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// newFileHeader returns the first record of a file: its key is the version and its data the format name.
func newFileHeader(format string) record { return record{key: formatVersion, data: []byte(format)} }

// readFileHeader checks the first record of a file of size bytes and returns the offset of the second.
func readFileHeader(file File, size int64, format string) (int64, error) {
	header, err := readRecord(file, 0, size)
	switch {
	case err != nil:
		return 0, err
	case string(header.data) != format:
		return 0, fmt.Errorf("%w: file header does not name the format %q", ErrCorrupt, format)
	case header.key != formatVersion:
		return 0, fmt.Errorf("%w %d, expected %d", ErrUnsupportedVersion, header.key, formatVersion)
	}
	return header.getSize(), nil
}

// scanRecords calls visit for each record after the header of a file of size bytes.
func scanRecords(file File, size int64, format string, visit func(offset int64, scanned record) error) error {
	offset, err := readFileHeader(file, size, format)
	for err == nil && offset < size {
		var scanned record
		if scanned, err = readRecord(file, offset, size); err == nil {
			err = visit(offset, scanned)
			offset += scanned.getSize()
		}
	}
	return err
}
