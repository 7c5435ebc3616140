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
	chunks := make([][]byte, chunkCount)
	for index := range chunks {
		chunks[index] = make([]byte, chunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
