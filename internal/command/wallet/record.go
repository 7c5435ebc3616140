package wallet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/gofrs/flock"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

const (
	recordVersion  = 1
	maxRecordBytes = 1 << 20
)

// record is the JSON content of a record file.
type record struct {
	Version  int     `json:"payment_version"`
	Transfer []byte  `json:"transfer"`
	Result   *Result `json:"result,omitempty"`
}

// createRecord fails with fs.ErrExist if the file has a record, so only one of two concurrent programs gets
// to send its own transfer. An empty file has none: its creator was killed before it sent anything.
func (p *Payment) createRecord() error {
	lock := flock.New(p.path)
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	// The locked file may have been replaced, so the size is that of the file now at the path.
	if info, err := os.Stat(p.path); err != nil || info.Size() > 0 || !info.Mode().IsRegular() {
		return cmp.Or(err, fs.ErrExist)
	}
	return p.writeRecord()
}

func (p *Payment) writeRecord() error {
	data, err := jsonfile.Encode(record{Version: recordVersion, Transfer: codec.Encode(p.transfer), Result: p.result})
	if err != nil {
		return err
	}
	return storage.WritePlainFile(p.path, data)
}

func (p *Payment) readRecord() error {
	file, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer file.Close()
	var content record
	if err := json.NewDecoder(io.LimitReader(file, maxRecordBytes)).Decode(&content); err != nil {
		return fmt.Errorf("the file exists, but is no payment record: %w", err)
	}
	if content.Version != recordVersion {
		return fmt.Errorf("payment_version is %d, expected %d", content.Version, recordVersion)
	}
	p.transfer, p.result = new(protocol.Transfer), content.Result
	return codec.Decode(content.Transfer, p.transfer)
}
