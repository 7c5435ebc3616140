package statesync

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/ledger"
	"github.com/salvora/salvora/protocol"
)

const (
	// typicalChunkSize is the expected size of a chunk of accounts or replay entries.
	typicalChunkSize = 128 << 10
	// A download is stalled after a downloadWindow with fewer than minWindowChunks new chunks.
	downloadWindow  = 3 * time.Second
	minWindowChunks = 3
)

// download rebuilds the state of one checkpoint from chunks, each verified on arrival.
type download struct {
	header    *protocol.ShardHeader
	importer  *ledger.Importer
	requester *requester
	pace      downloadPace
	// chunkCount is 0 until the first chunk, which proves it.
	chunkCount   int
	firstMissing int
	// streamSizes holds the expected sizes of stream chunks, by index. One can reach several MiB, so its
	// expected size, and with it the timeout, doubles on each attempt.
	streamSizes map[int]int

	windowEnd        time.Duration
	windowChunkCount int
	windowHasRefusal bool
	isStalled        bool
}

func newDownload(config *ledger.Config, header *protocol.ShardHeader, requester *requester) *download {
	return &download{
		header:      header,
		importer:    ledger.NewImporter(config, header),
		requester:   requester,
		streamSizes: map[int]int{},
		windowEnd:   requester.loop.Elapsed() + downloadWindow,
	}
}

func (d *download) requestChunks() {
	for d.importer.Has(d.firstMissing) {
		d.firstMissing++
	}
	dueCount := d.pace.countDueChunks(d.requester.loop.Elapsed(), max(d.chunkCount, 1))
	for index := d.firstMissing; index < dueCount; index++ {
		key := requestKey{d.header.Height, index}
		if d.importer.Has(index) || d.requester.isRequested(func(pending *request) bool { return pending.key == key }) {
			continue
		}
		sent := &request{key: key, expectedSize: max(typicalChunkSize, d.streamSizes[index])}
		if !d.requester.sendRequest(&ChunkRequest{Shard: d.header.Shard, Height: d.header.Height, Index: index}, sent) {
			return
		}
		if streamCount := len(d.header.Sent); d.chunkCount > 0 && index >= d.chunkCount-streamCount {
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
			d.requester.recordSuccess(from, key)
			return nil
		}
	}
	if d.requester.recordRefusal(from, key, response.Busy) && !response.Busy {
		d.windowHasRefusal = true
	}
	return err
}

func (d *download) addChunk(index int, data []byte) error {
	chunk, err := ledger.DecodeChunk(d.header, data)
	if err != nil {
		return err
	}
	if chunk.Index != index {
		return fmt.Errorf("%w: index is %d, expected %d", ledger.ErrInvalidChunk, chunk.Index, index)
	}
	d.importer.Add(chunk)
	d.chunkCount, d.isStalled = chunk.Count, false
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
	isUnavailable := d.isStalled && d.windowHasRefusal
	d.windowEnd, d.windowChunkCount, d.windowHasRefusal = now+downloadWindow, 0, false
	return isUnavailable
}
