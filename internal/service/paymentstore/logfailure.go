package paymentstore

import (
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logGuardingFS ends the process when a write-ahead log cannot be created or written. Pebble does that itself if a
// commit waits for a sync, and otherwise panics.
type logGuardingFS struct {
	vfs.FS
	logger pebbleLogger
}

// Create implements vfs.FS.
func (f logGuardingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return f.guardLog(path, file, err)
}

// ReuseForWrite implements vfs.FS.
func (f logGuardingFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, path, category)
	return f.guardLog(path, file, err)
}

func (f logGuardingFS) guardLog(path string, file vfs.File, err error) (vfs.File, error) {
	if filepath.Ext(path) != ".log" {
		return file, err
	}
	log := guardedLog{file, f.logger}
	return log, log.exitOnError(err)
}

type guardedLog struct {
	vfs.File
	logger pebbleLogger
}

func (l guardedLog) exitOnError(err error) error {
	if err != nil {
		l.logger.Fatalf("%v", err)
	}
	return err
}

// Write implements vfs.File.
func (l guardedLog) Write(data []byte) (int, error) {
	size, err := l.File.Write(data)
	return size, l.exitOnError(err)
}

// Sync implements vfs.File.
func (l guardedLog) Sync() error { return l.exitOnError(l.File.Sync()) }

// SyncData implements vfs.File.
func (l guardedLog) SyncData() error { return l.exitOnError(l.File.SyncData()) }

// SyncTo implements vfs.File.
func (l guardedLog) SyncTo(size int64) (bool, error) {
	isFullSync, err := l.File.SyncTo(size)
	return isFullSync, l.exitOnError(err)
}

// Close implements vfs.File.
func (l guardedLog) Close() error { return l.exitOnError(l.File.Close()) }
