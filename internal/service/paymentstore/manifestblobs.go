package paymentstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record of the manifest is a sequence of entries, each a tag and its fields. databaseFormat fixes the tags.
const (
	tagTableWithAttributes = 103
	tagNewBlobFile         = 107 // Its second field is the file number, as in tagDeletedBlobFile.
	tagDeletedBlobFile     = 108

	tagEndOfAttributes = 1
	tagBlobReferences  = 69
)

// These tables give the fields that follow each tag: 'u' is a uvarint, and 'b' is a uvarint and that many bytes. The store has no range keys.
var (
	entryFields = map[uint64]string{
		1: "b", 2: "u", 3: "u", 4: "u", 6: "uu", 9: "u", 100: "uuubbuu", 105: "uu", 106: "u",
		tagTableWithAttributes: "uuubbuu", tagNewBlobFile: "uuuuu", tagDeletedBlobFile: "uu",
	}
	attributeFields = map[uint64]string{tagEndOfAttributes: "", 2: "b", 6: "b", 66: "u", 67: "b", 68: "b", tagBlobReferences: "uu"}
)

// readBlobNumbers returns the numbers of the blob files in the manifest of the database in directory, which Pebble has opened
// through files. Pebble publishes only their ids, which differ from the numbers after a rewrite.
func readBlobNumbers(files vfs.FS, directory string) (map[uint64]bool, error) {
	description, err := pebble.Peek(directory, files)
	if err != nil {
		return nil, err
	}
	file, err := files.Open(description.ManifestFilename)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	numbers, records := map[uint64]bool{}, record.NewReader(file, 0)
	for {
		var data []byte
		next, err := records.Next()
		if err == nil {
			data, err = io.ReadAll(next)
		}
		if errors.Is(err, io.EOF) || record.IsInvalidRecord(err) { // Pebble also stops at an interrupted write.
			return numbers, nil
		}
		if err == nil {
			err = (&manifestRecord{data: data}).updateBlobNumbers(numbers)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", description.ManifestFilename, err)
		}
	}
}

// manifestRecord holds the unread bytes of a record, and the first error. After it, reads return zeros.
type manifestRecord struct {
	data []byte
	err  error
}

func (r *manifestRecord) updateBlobNumbers(numbers map[uint64]bool) error {
	for len(r.data) > 0 && r.err == nil {
		switch tag, values := r.readEntry(entryFields); tag {
		case tagNewBlobFile:
			numbers[values[1]] = true
		case tagDeletedBlobFile:
			delete(numbers, values[1])
		case tagTableWithAttributes:
			r.skipAttributes()
		}
	}
	return r.err
}

func (r *manifestRecord) skipAttributes() {
	for r.err == nil {
		switch tag, values := r.readEntry(attributeFields); tag {
		case tagEndOfAttributes:
			return
		case tagBlobReferences: // The second field counts pairs of an id and a size.
			for count := values[1]; count > 0 && r.err == nil; count-- {
				r.readFields("uu")
			}
		}
	}
}

func (r *manifestRecord) readEntry(fieldsByTag map[uint64]string) (tag uint64, values []uint64) {
	tag = r.readFields("u")[0]
	fields, isKnown := fieldsByTag[tag]
	if !isKnown && r.err == nil {
		r.err = fmt.Errorf("unknown tag %d", tag)
	}
	return tag, r.readFields(fields)
}

// readFields returns the leading uvarint of each field.
func (r *manifestRecord) readFields(fields string) []uint64 {
	values := make([]uint64, len(fields))
	for index := 0; index < len(fields) && r.err == nil; index++ {
		value, size := binary.Uvarint(r.data)
		if size <= 0 || fields[index] == 'b' && value > uint64(len(r.data)-size) {
			r.err = io.ErrUnexpectedEOF
			break
		}
		if fields[index] == 'b' {
			size += int(value)
		}
		values[index], r.data = value, r.data[size:]
	}
	return values
}
