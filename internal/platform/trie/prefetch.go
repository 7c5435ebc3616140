package trie

import (
	"runtime"
	"unsafe"
)

const cacheLineSize = 64

// prefetcher collects addresses and then loads them in a loop without other work, so that their cache misses
// overlap. A validator executes each block with cold caches, and a miss on its own takes about 300 ns.
type prefetcher struct {
	addresses [256]unsafe.Pointer
	count     int
}

func (p *prefetcher) addAddress(address unsafe.Pointer) {
	if p.count == len(p.addresses) {
		p.loadAddresses()
	}
	p.addresses[p.count] = address
	p.count++
}

// addBytes adds each cache line of data.
func (p *prefetcher) addBytes(data string) {
	start := unsafe.Pointer(unsafe.StringData(data))
	for offset := 0; offset < len(data); offset += cacheLineSize - int((uintptr(start)+uintptr(offset))%cacheLineSize) {
		p.addAddress(unsafe.Add(start, offset))
	}
}

func (p *prefetcher) loadAddresses() {
	var checksum byte
	for _, address := range p.addresses[:p.count] {
		checksum += *(*byte)(address)
	}
	runtime.KeepAlive(checksum) // Keeps the compiler from removing the loads.
	p.count = 0
}
