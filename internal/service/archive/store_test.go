package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/platform/storage/storagetest"
	"github.com/salvora/salvora/protocol"
)

// manualHost collects background tasks instead of running them.
type manualHost struct {
	host.Host
	tasks []func()
}

func (h *manualHost) RunBackground(work, done func()) {
	h.tasks = append(h.tasks, func() {
		work()
		done()
	})
}

// The recorder and the refiller can write the same segment, whose writes would share one temporary file.
func TestWritesOfOneSegmentNeverOverlap(t *testing.T) {
	loop := &manualHost{Host: hosttest.NewWorld(1).StartNode(0).NewLoop()}
	s, err := openStore(Config{Loop: loop, FS: storagetest.NewMemoryFS(), Parameters: protocol.Parameters{ShardCount: 1}}, func(protocol.ShardID) {})
	require.NoError(t, err)
	segments := []*protocol.Segment{{Blocks: []*protocol.ShardBlock{{Header: protocol.ShardHeader{Height: 1}}}}}
	const writeCount = 2
	doneCount := 0
	for range writeCount {
		s.writeSegments(segments, func() { doneCount++ })
	}
	for index := range writeCount {
		require.Len(t, loop.tasks, index+1)
		loop.tasks[index]()
	}
	require.Equal(t, writeCount, doneCount)
	require.Len(t, s.files, 1)
}
