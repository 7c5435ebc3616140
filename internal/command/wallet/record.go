package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

var errRecordChanged = errors.New("another process has created, replaced or deleted the record")

// record is the JSON content of a record file.
type record struct {
	Version  int     `json:"payment_version"`
	Transfer []byte  `json:"transfer"`
	Result   *Result `json:"result,omitempty"`
	// ResultNetwork is set if Result is from the files of a migration, and is the network of their genesis.
	ResultNetwork *protocol.NetworkID `json:"result_network,omitempty"`
}

// writeRecord stores the payment at path. It fails with errRecordChanged unless the file holds the transfer
// expected, or none if that is nil. That protects a record even from commands that share no replica of the Index.
func (p *Payment) writeRecord(ctx context.Context, path string, expected *protocol.Transfer) error {
	data, err := jsonfile.Encode(record{Version: recordVersion, Transfer: codec.Encode(p.transfer), Result: p.result, ResultNetwork: p.resultNetwork})
	if err != nil {
		return err
	}
	return storage.WritePlainFileIf(ctx, path, data, func() error {
		stored, err := readRecord(path)
		if err == nil && ((stored == nil) != (expected == nil) || stored != nil && stored.transfer.ID != expected.ID) {
			return fmt.Errorf("%w %s", errRecordChanged, path)
		}
		return err
	})
}

// readRecord returns nil for a missing or empty file.
func readRecord(path string) (*Payment, error) {
	// Opening a named pipe would block.
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("payment record %s is not a regular file", path)
	}
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxRecordBytes))
	if err != nil || len(data) == 0 {
		return nil, err
	}
	var content record
	if err := json.Unmarshal(data, &content); err != nil {
		return nil, fmt.Errorf("%s exists, but is no payment record: %w", path, err)
	}
	if content.Version != recordVersion {
		return nil, fmt.Errorf("payment record %s: payment_version is %d, expected %d", path, content.Version, recordVersion)
	}
	payment := &Payment{IsResumed: true, path: path, transfer: new(protocol.Transfer), result: content.Result, resultNetwork: content.ResultNetwork}
	if err := codec.Decode(content.Transfer, payment.transfer); err != nil {
		return nil, fmt.Errorf("payment record %s: %w", path, err)
	}
	return payment, nil
}
