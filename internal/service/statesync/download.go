package statesync

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// typicalChunkSize is the expected size of a chunk of accounts or replay entries.
	typicalChunkSize = 128 << 10
	// A download is stalled after a downloadWindow with fewer than minWindowChunks new chunks.
	downloadWindow  = 3 * time.Second
	minWindowChunks = 3
	// maxReplayedLag is the age of a state whose later blocks cost about as much as the start of another download.
	maxReplayedLag = 10 * time.Second
	// estimateWindows is the number of windows from which the remaining time is estimated.
	estimateWindows = 3
	// A download asks up to maxChunkSources peers at once. It keeps one more request pending at each fast one for every
	// chunksPerDepth chunks, up to maxPeerPendingSize bytes, so that round trips do not limit the rate of a large one.
	maxChunkSources    = 12
	chunksPerDepth     = 48
	maxPeerPendingSize = 600 << 10
)

// download rebuilds the state of one checkpoint from chunks, each verified on arrival.
type download struct {
	header           *protocol.ShardHeader
	file             *partialFile
	importer         *ledger.Importer // nil until file is open
	sources          *sourceList
	requester        *peerRequester
	calls            map[int]*peerCall // By chunk index.
	pace             chunkPace
	startTime        time.Duration
	invalidCount     int
	firstMissing     int
	largestChunkSize int
	isWindowFull     bool // A chunk is due, but waits for the requester.
	// rootOrigin is the root's time minus the monotonic time, when header was chosen. isProvisional is set while that
	// root state proves to have been old, so that a newer header may exist.
	rootOrigin    protocol.Timestamp
	isProvisional bool

	windowEnd        time.Duration
	windowChunkCount int
	windowHasRefusal bool
	isStalled        bool
	// recentChunkCounts holds the windowChunkCount of the latest windows.
	recentChunkCounts []int
	activeWindowCount int // Of all windows with a chunk.
}

func (d *download) startImport(importer *ledger.Importer, pace chunkPace) {
	d.importer, d.pace, d.startTime = importer, pace, d.file.store.loop.Elapsed()
	d.windowEnd = d.startTime + downloadWindow
}

// observeRootOrigin precedes each choice of a header. The root's time outruns the local one only while this validator catches up.
func (d *download) observeRootOrigin(origin protocol.Timestamp) {
	maxGain := downloadWindow
	if d.hasChunks() {
		maxGain = maxReplayedLag
	}
	if d.isProvisional = origin.Sub(d.rootOrigin) > maxGain; d.isProvisional {
		d.rootOrigin = origin
	}
}

func (d *download) isStarted() bool { return d.importer != nil }

func (d *download) hasChunks() bool {
	addedCount, _ := d.importer.CountChunks()
	return addedCount > 0
}

// isAbandoned reports whether none of the last estimateWindows windows had a chunk.
func (d *download) isAbandoned() bool {
	return len(d.recentChunkCounts) == estimateWindows && slices.Max(d.recentChunkCounts) == 0
}

// estimateRemainingTime extrapolates the fastest of the last estimateWindows windows. It returns 0 unless
// each had a chunk, because an outage says nothing about this machine's speed.
func (d *download) estimateRemainingTime() time.Duration {
	if len(d.recentChunkCounts) < estimateWindows || slices.Contains(d.recentChunkCounts, 0) {
		return 0
	}
	addedCount, chunkCount := d.importer.CountChunks()
	return downloadWindow * time.Duration((chunkCount-addedCount)/slices.Max(d.recentChunkCounts))
}

// estimateDuration adds the time for which chunks have arrived to estimateRemainingTime.
func (d *download) estimateDuration() time.Duration {
	return downloadWindow*time.Duration(d.activeWindowCount) + d.estimateRemainingTime()
}

func (d *download) requestChunks() {
	_, chunkCount := d.importer.CountChunks()
	dueCount, chunkSize := d.pace.countDueChunks(d.file.store.loop.Elapsed(), max(chunkCount, 1)), cmp.Or(d.largestChunkSize, typicalChunkSize)
	depth := 1 + min(chunkCount/chunksPerDepth, maxPeerPendingSize/chunkSize)
	for d.importer.Has(d.firstMissing) {
		d.firstMissing++
	}
	d.isWindowFull = false
	for index := d.firstMissing; index < dueCount && len(d.file.queue) < maxQueuedOperations; index++ {
		if d.importer.Has(index) || d.calls[index] != nil {
			continue
		}
		call := d.sources.newCall(&ChunkRequest{Shard: d.header.Shard, Height: d.header.Height, Index: index}, chunkSize)
		if chunkCount > 0 && index >= chunkCount-len(d.header.Sent) { // A stream's chunk can reach several MiB.
			call.OnRetry = func() { call.Size = min(2*call.Size, protocol.MaxMessageSize) }
		}
		if d.isWindowFull = !d.requester.TryStart(call, maxChunkSources*depth, depth); d.isWindowFull {
			return
		}
		d.calls[index] = call
	}
}

func (d *download) handleResponse(from protocol.ValidatorID, response *ChunkResponse) (err error) {
	index := response.Request.Index
	switch call := d.calls[index]; {
	case response.Request.Height != d.header.Height:
	case len(response.Data) == 0:
		d.windowHasRefusal = call.Refuse(from) && !response.Busy || d.windowHasRefusal
	case !d.importer.Has(index):
		if err = d.addChunk(index, response.Data); err != nil {
			d.windowHasRefusal = call.Reject(from) || d.windowHasRefusal
		} else {
			call.Complete(from, len(response.Data))
			delete(d.calls, index)
		}
	}
	return err
}

func (d *download) addChunk(index int, data []byte) error {
	if err := importChunk(d.importer, d.header, index, data); err != nil {
		d.invalidCount++
		return err
	}
	d.file.appendChunk(index, data)
	d.isStalled, d.largestChunkSize = false, max(d.largestChunkSize, len(data))
	d.windowChunkCount++
	return nil
}

// detectUnavailability ends the progress window if it is due. It reports whether the checkpoint seems
// not to be served: the download stalled while peers were reachable and refused it.
func (d *download) detectUnavailability(now time.Duration) bool {
	if now < d.windowEnd {
		return false
	}
	d.isStalled = d.windowChunkCount < minWindowChunks
	d.recentChunkCounts = bounded.Append(d.recentChunkCounts, d.windowChunkCount, estimateWindows)
	d.activeWindowCount += min(d.windowChunkCount, 1)
	isUnavailable := d.isStalled && d.windowHasRefusal
	d.windowEnd, d.windowChunkCount, d.windowHasRefusal = now+downloadWindow, 0, false
	return isUnavailable
}
