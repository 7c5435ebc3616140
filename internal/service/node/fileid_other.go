//go:build !linux

package node

import "syscall"

func getFileID(path string) uint64 {
	var status syscall.Stat_t
	if syscall.Stat(path, &status) != nil {
		return 0
	}
	return status.Ino
}
