package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages marks the addresses into which the heap will grow, because a validator finds the TLB cold at each
// wakeup. The runtime has no such option, but keeps the mappings of freed objects. It does not touch new ones.
func requestHugePages() {
	// The runtime zeroes a whole chunk if any part of it was in use before.
	const chunkCount, chunkBytes = 64, 8 << 20
	// The runtime cannot recover from a refused mapping, and never unmaps one. Half of the limit stays free.
	probe, err := unix.Mmap(-1, 0, 2*chunkCount*chunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	chunks := make([][]byte, chunkCount)
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
