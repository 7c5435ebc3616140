//go:build !linux

package node

import "github.com/salvora/salvora/internal/platform/storage"

func openSharedMemory() storage.FS { return nil }
