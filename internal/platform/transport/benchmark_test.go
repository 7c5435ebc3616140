package transport

import (
	"runtime"
	"testing"
	"time"
)

func BenchmarkRoundTrip(b *testing.B) {
	for name, size := range map[string]int{"vote": 100, "block": 256 << 10} {
		b.Run(name, func(b *testing.B) {
			nodes := startNodes(b, 2, nil)
			message := &testMessage{Data: make([]byte, size)}
			b.SetBytes(int64(2 * size))
			b.ReportAllocs()
			for b.Loop() {
				nodes[0].Send(message, 1)
				nodes[1].Send(nodes[1].receiveMessage(b), 0)
				nodes[0].receiveMessage(b)
			}
		})
	}
}

// BenchmarkConnectMesh reports the heap and stack memory of one end of an idle connection.
func BenchmarkConnectMesh(b *testing.B) {
	const nodeCount = 32
	getMemory := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for b.Loop() {
		nodes := startNodes(b, nodeCount, func(_ int, transport *Transport) { transport.timing.tick = time.Second })
		memoryBefore := getMemory()
		for index, sender := range nodes {
			for _, receiver := range nodes[:index] {
				sender.Send(&testMessage{}, receiver.config.Self)
				receiver.receiveMessage(b)
			}
		}
		b.ReportMetric((getMemory()-memoryBefore)/(nodeCount*(nodeCount-1)), "B/endpoint")
	}
}
