package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/internal/service/metrics"
	"github.com/salvora/salvora/internal/service/node"
)

// ArchiveUsageName is the key of MeasureUsage for the block archive, which disk_mib does not include.
const ArchiveUsageName = "archive_mib"

// ReadLog returns the retained log of a local validator, oldest line first.
func (v *Validator) ReadLog() ([]byte, error) {
	backup, err := os.ReadFile(v.getPath(logFileName + node.BackupLogSuffix))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	newest, err := os.ReadFile(v.getPath(logFileName))
	return append(backup, newest...), err
}

// MeasureUsage returns the resources that a running local validator holds, by name.
func (v *Validator) MeasureUsage(ctx context.Context) (map[string]float64, error) {
	gauges, err := v.fetchGauges(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the metrics of validator %d: %w", v.Index, err)
	}
	otherBytes, archiveBytes := v.measureDiskUsage()
	return map[string]float64{
		"resident_mib":   v.MeasureResidentMiB(),
		"disk_mib":       float64(otherBytes) / (1 << 20),
		ArchiveUsageName: float64(archiveBytes) / (1 << 20),
		"goroutines":     gauges["go_goroutines"],
		"open_files":     gauges["process_open_fds"],
		"peer_sockets":   gauges["salvora_peer_connections"],
	}, nil
}

// MeasureResidentMiB returns the resident set of a local validator, or 0 if it is stopped.
func (v *Validator) MeasureResidentMiB() float64 {
	if pid := v.FindPID(); pid != 0 {
		if memory, err := (&process.Process{Pid: int32(pid)}).MemoryInfo(); err == nil {
			return float64(memory.RSS) / (1 << 20)
		}
	}
	return 0
}

// measureDiskUsage skips the files that the validator deletes meanwhile.
func (v *Validator) measureDiskUsage() (otherBytes, archiveBytes int64) {
	archivePath := filepath.Join(v.GetDataDirectory(), archive.DirectoryName)
	_ = filepath.Walk(v.GetDataDirectory(), func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.HasPrefix(path, archivePath) {
			archiveBytes += info.Size()
		} else if err == nil {
			otherBytes += info.Size()
		}
		return nil
	})
	return otherBytes, archiveBytes
}

func (v *Validator) fetchGauges(ctx context.Context) (map[string]float64, error) {
	config, err := node.ReadConfig(v.getPath(configFileName))
	if err != nil {
		return nil, err
	}
	var gauges map[string]float64
	err = fetchURL(ctx, "http://"+config.AdminListenAddress+"/metrics", func(body io.Reader) error {
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(body)
		gauges = metrics.SumFamilies(maps.Values(families))
		return err
	})
	return gauges, err
}
