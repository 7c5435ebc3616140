package storage

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"syscall"
)

// GetLockID identifies the directory's lock among all locks on all machines, so two processes with one ID
// cannot run at once. The ID is random where the operating system does not identify its boot.
func (d *Directory) GetLockID() uint64 {
	var status syscall.Stat_t
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || syscall.Stat(d.lock.Path(), &status) != nil {
		return rand.Uint64()
	}
	digest := fnv.New64a()
	fmt.Fprint(digest, string(bootID), status.Dev, status.Ino)
	return digest.Sum64()
}
