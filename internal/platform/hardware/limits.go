package hardware

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/salvora/salvora/internal/platform/jsonfile"
	"github.com/salvora/salvora/internal/platform/storage"
)

// Ranges of Limits, which keep the derived durations far from overflow.
const (
	minCPUCores  = 0.001
	maxCPUCores  = 1024
	minMbps      = 0.01
	maxMbps      = 1e6
	maxSendDelay = time.Minute
)

// Limits describes one emulated machine. Zero means unlimited in each field.
type Limits struct {
	Class        string  `json:"class,omitempty"` // only a label
	CPUCores     float64 `json:"cpu_cores,omitempty"`
	DownloadMbps float64 `json:"download_mbps,omitempty"`
	UploadMbps   float64 `json:"upload_mbps,omitempty"`
	// SendDelay is added to everything that is sent to a peer, on top of the delay of Network.
	SendDelay time.Duration `json:"send_delay_ns,omitempty"`
	// Network is empty or WAN. Two validators agree on their round trip if they share NetworkSeed.
	Network     string `json:"network,omitempty"`
	NetworkSeed uint64 `json:"network_seed,omitempty"`
}

// Validate reports every field that is out of range.
func (l Limits) Validate() error {
	return errors.Join(
		checkLimit("cpu_cores", l.CPUCores, minCPUCores, maxCPUCores),
		checkLimit("download_mbps", l.DownloadMbps, minMbps, maxMbps),
		checkLimit("upload_mbps", l.UploadMbps, minMbps, maxMbps),
		checkLimit("send_delay", l.SendDelay, time.Millisecond, maxSendDelay),
		Profile{Network: l.Network}.Validate(),
	)
}

func checkLimit[T float64 | time.Duration](name string, value, minimum, maximum T) error {
	if value == 0 || value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected 0 or a value in [%v, %v]", name, value, minimum, maximum)
}

// ReadLimits reads and validates a limits file. A missing file means no limits.
func ReadLimits(path string) (Limits, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Limits{}, nil
	}
	if err != nil {
		return Limits{}, err
	}
	var limits Limits
	if err = jsonfile.Decode(data, &limits); err == nil {
		err = limits.Validate()
	}
	if err != nil {
		return Limits{}, fmt.Errorf("limits %s: %w", path, err)
	}
	return limits, nil
}

// WriteFile validates the limits and atomically replaces the file at path.
func (l Limits) WriteFile(path string) error {
	if err := l.Validate(); err != nil {
		return err
	}
	data, err := jsonfile.Encode(l)
	if err != nil {
		return err
	}
	return storage.WritePlainFile(path, data)
}
