package wallet

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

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

// createRecord fails with fs.ErrExist if the file exists, so only one of two concurrent programs gets
// to send its own transfer.
func (p *Payment) createRecord() error {
	file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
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
		return fmt.Errorf("the file exists, but is empty, damaged or being written: %w", err)
	}
	if content.Version != recordVersion {
		return fmt.Errorf("payment_version is %d, expected %d", content.Version, recordVersion)
	}
	p.transfer, p.result = new(protocol.Transfer), content.Result
	return codec.Decode(content.Transfer, p.transfer)
}
