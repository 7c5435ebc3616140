package storage

import "golang.org/x/sys/unix"

// evictPages removes the synced pages of the file at path from the page cache. A failure affects only speed.
func evictPages(path string) {
	if descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		_ = unix.Close(descriptor)
	}
}
