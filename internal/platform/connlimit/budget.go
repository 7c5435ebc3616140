// Package connlimit owns the limits on connections that anyone can open: how many of the process's file
// descriptors they may take, and how client addresses share them.
package connlimit

import (
	"math"
	"syscall"
)

const (
	// maxHTTPConnections bounds the memory of a server whatever the open-file limit.
	maxHTTPConnections = 4608
	// defaultFileLimit applies if the operating system does not report one.
	defaultFileLimit = 1024
)

// Budget divides the open-file limit, so that unauthenticated connections cannot take the descriptors of
// storage and peers.
type Budget struct {
	HTTPConnections int // Of the public API.
	Handshakes      int // Unauthenticated connections to the peer port.
	StorageFiles    int
	PeerConnections int // Of a validator to other validators, or of a gateway to their APIs.
}

// ReadBudget divides the limit of this process, which the Go runtime has raised as far as it can.
func ReadBudget() Budget {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		limit.Cur = defaultFileLimit
	}
	fileCount := int(min(limit.Cur, math.MaxInt32))
	budget := Budget{HTTPConnections: min(fileCount/4, maxHTTPConnections), Handshakes: fileCount / 8, StorageFiles: fileCount / 4}
	budget.PeerConnections = fileCount - budget.HTTPConnections - budget.Handshakes - budget.StorageFiles
	return budget
}
