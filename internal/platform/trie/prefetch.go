package trie

import (
	"runtime"
	"unsafe"
)

const cacheLineSize = 64

// prefetcher collects addresses and then loads them in a loop without other work, so that their cache misses
// overlap. A validator executes each block with cold caches, and a miss on its own takes about 300 ns.
type prefetcher struct {
	addresses [256]*byte
	count     int
}

func (p *prefetcher) addAddress(address *byte) {
	if p.count == len(p.addresses) {
		p.loadAddresses()
	}
	p.addresses[p.count] = address
	p.count++
}

// addBytes adds each cache line of data, which must not be empty.
func (p *prefetcher) addBytes(data string) {
	for ; len(data) > cacheLineSize; data = data[cacheLineSize:] {
		p.addAddress(unsafe.StringData(data))
	}
	p.addAddress(unsafe.StringData(data))
	if len(data) > 1 {
		p.addAddress(unsafe.StringData(data[len(data)-1:]))
	}
}

// addRunList adds the list of a node's runs, but not their data.
func (p *prefetcher) addRunList(n *node) {
	if len(n.runs) > 0 {
		p.addBytes(unsafe.String((*byte)(unsafe.Pointer(&n.runs[0])), len(n.runs)*int(unsafe.Sizeof(run{}))))
	}
}

func (p *prefetcher) loadAddresses() {
	var checksum byte
	for _, address := range p.addresses[:p.count] {
		checksum += *address
	}
	runtime.KeepAlive(checksum) // Keeps the compiler from removing the loads.
	p.count = 0
}

// prefetchNodes loads the first and the last field of each node.
func prefetchNodes(nodes []*node) {
	var checksum byte
	for _, n := range nodes {
		checksum += n.hash[0] + byte(n.partition)
	}
	runtime.KeepAlive(checksum)
}
