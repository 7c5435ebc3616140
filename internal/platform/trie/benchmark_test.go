package trie

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkDeleteFunc sweeps one partition of 400,000 records, like the replay entries of a frequent payer.
func BenchmarkDeleteFunc(b *testing.B) {
	table := New(Layout{KeySize: 16, RecordSize: 64, LeafCapacity: 12, IsInsertOnly: true})
	random, records := rand.NewChaCha8([32]byte{}), make([]byte, 1000*table.layout.RecordSize)
	for range 400 {
		_, _ = random.Read(records)
		table = table.Put(records)
	}
	for _, percent := range []int{0, 25} {
		b.Run(fmt.Sprintf("percent=%d", percent), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				table.DeleteFunc(Prefix{}, func(record string) bool { return int(record[20]) < 256*percent/100 })
			}
		})
	}
}
