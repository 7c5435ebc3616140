package requester

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWindowGrowsWhenEachConnectionIsSlow(t *testing.T) {
	const blockSize = 250_000
	var window receiveWindow
	window.observeResponse(0, 0, 100*time.Millisecond)
	for range 3 {
		startSize := window.receivedSize
		for range max(window.getSize()/blockSize, 1) {
			window.observeResponse(blockSize, startSize, time.Second)
		}
	}
	require.GreaterOrEqual(t, window.getSize(), 8*blockSize)
}
