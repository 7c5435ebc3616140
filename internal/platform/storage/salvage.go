package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
)

const (
	// searchPageSize is the unit in which a search reads, and in which a disk loses data.
	searchPageSize = 4 << 10
	// maxSalvagedKey exceeds every chunk index and byte count. It saves most checksums of a search.
	maxSalvagedKey = 1 << 48
	// maxSearchedLength exceeds every block and state chunk, and bounds the cost of one checksum.
	maxSearchedLength = 16 << 20
)

// salvageRecords calls visit for each intact record after the header of file, including those after damage. It returns
// the first damage after the last call. A record that it finds after damage may be part of the data of another one,
// so the caller must verify the contents.
func salvageRecords(file File, format string, visit func(offset int64, salvaged record)) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	_, damage := readFileHeader(file, size, format)
	if damage != nil && !errors.Is(damage, ErrCorrupt) {
		return damage
	}
	for offset := newFileHeader(format).getSize(); offset < size; {
		switch salvaged, err := readRecord(file, offset, size); {
		case err == nil:
			visit(offset, salvaged)
			offset += salvaged.getSize()
		case errors.Is(err, ErrCorrupt):
			damage, offset = cmp.Or(damage, err), findNextRecord(file, offset, size)
		default:
			return err
		}
	}
	return damage
}

// findNextRecord returns the offset of the first intact record after the damaged one at damagedOffset, or size.
func findNextRecord(file File, damagedOffset, size int64) int64 {
	var buffer []byte
	isIntact := func(offset int64) bool {
		_, err := readRecordInto(buffer, file, offset, size)
		return err == nil
	}
	if header, err := readRange(nil, file, damagedOffset, recordHeaderSize); err == nil { // Its length is normally intact.
		if end := damagedOffset + recordHeaderSize + getDataLength(header); end == size || isIntact(end) {
			return end
		}
	}
	for start := damagedOffset + 1; start < size; start += searchPageSize - start%searchPageSize {
		page, _ := readRange(nil, file, start, min(searchPageSize-start%searchPageSize+recordHeaderSize-1, size-start))
		for index := 0; index+recordHeaderSize <= len(page); index++ {
			offset, length := start+int64(index), getDataLength(page[index:])
			if length == 0 || length > min(size-offset, maxSearchedLength) || binary.LittleEndian.Uint64(page[index+keyOffset:]) >= maxSalvagedKey {
				continue
			}
			if int64(len(buffer)) < length {
				buffer = make([]byte, length)
			}
			if isIntact(offset) {
				return offset
			}
		}
	}
	return size
}

// SalvageLog calls visit for each intact record of the log in directory, quarantined or not, and writes nothing. visit
// must verify data, and may keep it. The error is that of the first file that could not be read whole.
func SalvageLog(filesystem FS, directory string, visit func(data []byte)) error {
	return cmp.Or(salvageSegments(filesystem, directory, segmentSuffix, visit), SalvageQuarantinedLog(filesystem, directory, visit))
}

// SalvageQuarantinedLog is SalvageLog for the quarantined files alone.
func SalvageQuarantinedLog(filesystem FS, directory string, visit func(data []byte)) error {
	return salvageSegments(filesystem, directory, segmentSuffix+DamagedSuffix, visit)
}

// salvageSegments reports read errors, but no other damage, because any crash can tear a record.
func salvageSegments(filesystem FS, directory, suffix string, visit func(data []byte)) error {
	numbers, firstErr := ListNumberedFiles(filesystem, directory, suffix)
	for _, number := range numbers {
		name := path.Join(directory, FormatNumberedName(number, suffix))
		file, err := filesystem.Open(name)
		if err == nil {
			err = salvageRecords(file, logFormat, func(_ int64, salvaged record) { visit(salvaged.data) })
			err = errors.Join(err, file.Close())
		}
		if firstErr == nil && err != nil && (!errors.Is(err, ErrCorrupt) || isMediumError(err)) {
			firstErr = fmt.Errorf("read %s: %w", name, err)
		}
	}
	return firstErr
}

// SalvageChunkFile is OpenChunkFile for a file whose header or offset table may be damaged. Such a file lists
// the records that are intact, which the caller must verify.
func SalvageChunkFile(filesystem FS, name string) (*ChunkFile, error) {
	return newChunkFile(filesystem, name, filesystem.Open, func(f *ChunkFile) error {
		err := f.readTable()
		if errors.Is(err, ErrCorrupt) {
			err = salvageRecords(f.file, chunkFileFormat, func(offset int64, chunk record) {
				if _, isListed := f.offsets[chunk.key]; !isListed {
					f.offsets[chunk.key] = offset
				}
			})
		}
		if errors.Is(err, ErrCorrupt) {
			return nil
		}
		return err
	})
}
