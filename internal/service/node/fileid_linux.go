package node

import "golang.org/x/sys/unix"

// getFileID returns a value that survives renames and reboots, and that differs for a copy of the file at path.
// It is 0 if the system provides none.
func getFileID(path string) uint64 {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil {
		return 0
	}
	if status.Mask&unix.STATX_BTIME == 0 {
		return status.Ino
	}
	return uint64(status.Btime.Sec)<<32 | uint64(status.Btime.Nsec)
}
