package statesync

import (
	"fmt"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

// fetchWindow bounds how far above the final state a block request may start.
const fetchWindow = maxActiveRequests * maxResponseBodies

// fetcher copies missing final blocks from peers into the store. A request ends at a height whose hash
// is known, so each response is verified alone. A short gap takes one request; a long one is first
// resolved into headers, after which its bodies are fetched in parallel.
type fetcher struct {
	store     *store
	requester *requester
}

// requestBlocks requests the missing blocks in (finalHeight, targetHeight], lowest first. No request
// starts more than window above finalHeight.
func (f *fetcher) requestBlocks(finalHeight, targetHeight, window protocol.Height) {
	for first := finalHeight + 1; first <= min(targetHeight, finalHeight+window); first++ {
		if !f.needsRequest(first) {
			continue
		}
		last, size := f.extendRange(first, targetHeight)
		hash, isKnown := f.store.blocks.findFinalHash(last)
		sent := &request{key: requestKey{last, blockRequestIndex}, firstHeight: first}
		sent.expectedSize = size + headerCost*sent.countBlocks()
		message := &BlockRequest{Shard: f.store.shard, Height: last, Hash: hash, Count: sent.countBlocks()}
		if !isKnown || !f.requester.sendRequest(message, sent) {
			return
		}
		first = last
	}
}

func (f *fetcher) needsRequest(height protocol.Height) bool {
	return f.store.blocks.findFinalBlock(height) == nil && !f.requester.isRequested(func(pending *request) bool {
		return pending.key.chunkIndex == blockRequestIndex && pending.firstHeight <= height && height <= pending.key.height
	})
}

// extendRange returns the end of a request that starts at first, and the known size of its bodies. The
// range reaches the first known hash, and then grows while its bodies fit in one response.
func (f *fetcher) extendRange(first, targetHeight protocol.Height) (last protocol.Height, size int) {
	for last, size = first, f.getPayloadSize(first); last < targetHeight && f.needsRequest(last+1); last++ {
		nextSize := size + f.getPayloadSize(last+1)
		_, isKnown := f.store.blocks.findFinalHash(last)
		if isKnown && (last-first+1 >= maxResponseBodies || nextSize > min(targetResponseSize, f.requester.window.getSize())) {
			break
		}
		size = nextSize
	}
	return last, size
}

// getPayloadSize returns the size of the final body at height, or 0 if its header is missing.
func (f *fetcher) getPayloadSize(height protocol.Height) int {
	if entry := f.store.blocks.findFinalEntry(height); entry != nil {
		return int(entry.header.PayloadSize)
	}
	return 0
}

func (f *fetcher) handleResponse(from protocol.ValidatorID, response *BlockResponse, finalHeight protocol.Height) error {
	key := requestKey{response.Height, blockRequestIndex}
	err := f.storeResponse(response, finalHeight)
	isStored := f.store.blocks.findFinalBlock(response.Height) != nil
	if err == nil && (isStored || hasAllHeaders(f.requester.matchResponse(from, key), response)) {
		size := 0
		for _, body := range response.Bodies {
			size += len(body)
		}
		f.requester.recordSuccess(from, key, size)
	} else {
		f.requester.recordRefusal(from, key, response.Busy)
	}
	return err
}

// hasAllHeaders reports whether answered asked for headers only, and response holds them all. A shorter
// response must not count as a success, or a fast peer could keep its rank without being useful.
func hasAllHeaders(answered *request, response *BlockResponse) bool {
	return answered != nil && answered.countBlocks() > maxResponseBodies && len(response.Headers) >= answered.countBlocks()
}

// storeResponse verifies and stores the headers and bodies above finalHeight.
func (f *fetcher) storeResponse(response *BlockResponse, finalHeight protocol.Height) error {
	expectedHash, isKnown := f.store.blocks.findFinalHash(response.Height)
	for index, header := range response.Headers {
		height := response.Height - protocol.Height(index)
		if !isKnown || height <= finalHeight {
			break
		}
		if hash := header.Hash(); hash != expectedHash {
			return fmt.Errorf("header of shard %d at height %d has hash %s, expected %s", response.Shard, height, hash, expectedHash)
		}
		f.store.blocks.addFinalHeader(header, expectedHash)
		if index < len(response.Bodies) && f.store.blocks.findFinalBlock(height) == nil {
			block := &protocol.ShardBlock{Header: *header}
			err := codec.Decode(response.Bodies[index], &block.Body)
			if err == nil {
				err = block.CheckPayload()
			}
			if err != nil {
				return fmt.Errorf("body of shard %d at height %d: %w", response.Shard, height, err)
			}
			if !f.store.addBlock(header, expectedHash, response.Bodies[index]) {
				break
			}
		}
		expectedHash = header.Parent
	}
	return nil
}
