package statesync

import (
	"cmp"
	"iter"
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
	// estimateWindows is the number of windows from which the remaining time is estimated.
	estimateWindows = 3
	// A download keeps one more request pending at each responsive peer for every chunksPerDepth chunks,
	// up to maxPeerDepth, so that round trips do not limit the rate of a large one.
	chunksPerDepth = 256
	maxPeerDepth   = 6
	// maxOrderedRefusals is the number of refusals without a new chunk after which a download requests in random order.
	maxOrderedRefusals = 2 * maxActiveRequests
)

// download rebuilds the state of one checkpoint from chunks, each verified on arrival.
type download struct {
	header           *protocol.ShardHeader
	file             *partialFile
	importer         *ledger.Importer // nil until file is open
	requester        *requester
	pace             chunkPace
	startTime        time.Duration
	invalidCount     int
	firstMissing     int
	largestChunkSize int
	refusalCount     int // Since the latest new chunk, until it reaches maxOrderedRefusals.
	// streamSizes holds the expected sizes of stream chunks, by index. One can reach several MiB, so its
	// expected size, and with it the timeout, doubles on each attempt.
	streamSizes map[int]int

	windowEnd        time.Duration
	windowChunkCount int
	windowHasRefusal bool
	isStalled        bool
	// recentChunkCounts holds the windowChunkCount of the latest windows.
	recentChunkCounts []int
	activeWindowCount int // Of all windows with a chunk.
}

func (d *download) startImport(importer *ledger.Importer, pace chunkPace) {
	d.importer, d.pace, d.startTime = importer, pace, d.requester.loop.Elapsed()
	d.windowEnd = d.startTime + downloadWindow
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

// listMissingChunks yields the missing indices below end. Sources with damaged snapshots each lack other chunks, and
// in ascending order each could be asked for its own damaged one forever.
func (d *download) listMissingChunks(end int) iter.Seq[int] {
	for d.importer.Has(d.firstMissing) {
		d.firstMissing++
	}
	ascending := func(yield func(int) bool) {
		for index := d.firstMissing; index < end; index++ {
			if !d.importer.Has(index) && !yield(index) {
				return
			}
		}
	}
	if d.refusalCount < maxOrderedRefusals {
		return ascending
	}
	indices := slices.Collect(ascending)
	d.requester.loop.Random().Shuffle(len(indices), func(i, j int) { indices[i], indices[j] = indices[j], indices[i] })
	return slices.Values(indices)
}

func (d *download) requestChunks() {
	_, chunkCount := d.importer.CountChunks()
	dueCount := d.pace.countDueChunks(d.requester.loop.Elapsed(), max(chunkCount, 1))
	for index := range d.listMissingChunks(dueCount) {
		if len(d.file.queue) >= maxQueuedOperations {
			return
		}
		key := requestKey{d.header.Height, index}
		if d.requester.isRequested(func(pending *request) bool { return pending.key == key }) {
			continue
		}
		expectedSize := max(cmp.Or(d.largestChunkSize, typicalChunkSize), d.streamSizes[index])
		sent := &request{key: key, expectedSize: expectedSize, extraDepth: min(chunkCount/chunksPerDepth, maxPeerDepth-1)}
		if !d.requester.sendRequest(&ChunkRequest{Shard: d.header.Shard, Height: d.header.Height, Index: index}, sent) {
			return
		}
		if streamCount := len(d.header.Sent); chunkCount > 0 && index >= chunkCount-streamCount {
			d.streamSizes[index] = min(2*sent.expectedSize, protocol.MaxMessageSize)
		}
	}
}

func (d *download) handleResponse(from protocol.ValidatorID, response *ChunkResponse) (err error) {
	key := requestKey{response.Request.Height, response.Request.Index}
	if key.height != d.header.Height {
		return nil
	}
	if len(response.Data) > 0 {
		if !d.importer.Has(key.chunkIndex) {
			err = d.addChunk(key.chunkIndex, response.Data)
		}
		if err == nil {
			d.requester.recordSuccess(from, key, len(response.Data))
			return nil
		}
	}
	if d.requester.recordRefusal(from, key, response.Busy) && !response.Busy {
		if d.windowHasRefusal = true; d.hasChunks() {
			d.refusalCount++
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
	if d.windowChunkCount++; d.refusalCount < maxOrderedRefusals {
		d.refusalCount = 0
	}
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
