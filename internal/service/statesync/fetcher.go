package statesync

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxBlockRequests is high because, with packet loss, six connections carry less than a loaded shard produces (L9).
	maxBlockRequests = 12
	// fetchWindow bounds how far above the final state a block request may start.
	fetchWindow = maxBlockRequests / 2 * maxResponseBodies
)

// fetcher copies missing final blocks from peers into the store. A request ends at a height whose hash
// is known, so each response is verified alone. A short gap takes one request; a long one is first
// resolved into headers, after which its bodies are fetched in parallel.
type fetcher struct {
	store     *store
	sources   *sourceList
	requester *peerRequester
	requests  []*rangeRequest
}

// rangeRequest asks for the blocks from first to last.
type rangeRequest struct {
	*peerCall
	first, last protocol.Height
}

func (r *rangeRequest) countBlocks() int { return int(min(r.last-r.first+1, maxResponseHeaders)) }

// requestBlocks requests the missing blocks in (finalHeight, targetHeight], lowest first. No request
// starts more than fetchWindow above finalHeight.
func (f *fetcher) requestBlocks(finalHeight, targetHeight protocol.Height) {
	for first := finalHeight + 1; first <= min(targetHeight, finalHeight+fetchWindow); first++ {
		if !f.needsRequest(first) {
			continue
		}
		last, size := f.extendRange(first, targetHeight)
		hash, isKnown := f.store.blocks.findFinalHash(last)
		sent := &rangeRequest{first: first, last: last}
		sent.peerCall = f.sources.newCall(&BlockRequest{Shard: f.store.shard, Height: last, Hash: hash, Count: sent.countBlocks()}, size+headerCost*sent.countBlocks())
		if !isKnown || !f.requester.TryStart(sent.peerCall, maxBlockRequests, 1) {
			return
		}
		f.requests, first = append(f.requests, sent), last
	}
}

// cancelRequests ends those that need no block above height.
func (f *fetcher) cancelRequests(height protocol.Height) {
	f.requests = slices.DeleteFunc(f.requests, func(sent *rangeRequest) bool {
		if sent.last <= height {
			sent.Abandon()
		}
		return !sent.IsOpen()
	})
}

func (f *fetcher) needsRequest(height protocol.Height) bool {
	return f.store.blocks.findFinalBlock(height) == nil &&
		!slices.ContainsFunc(f.requests, func(sent *rangeRequest) bool { return sent.first <= height && height <= sent.last })
}

// extendRange returns the end of a request that starts at first, and the known size of its bodies. The
// range reaches the first known hash, and then grows while its bodies fit in one response.
func (f *fetcher) extendRange(first, targetHeight protocol.Height) (last protocol.Height, size int) {
	for last, size = first, f.getPayloadSize(first); last < targetHeight && f.needsRequest(last+1); last++ {
		nextSize := size + f.getPayloadSize(last+1)
		_, isKnown := f.store.blocks.findFinalHash(last)
		if isKnown && (last-first+1 >= maxResponseBodies || nextSize > min(targetResponseSize, f.requester.GetWindowSize())) {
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
	err := f.storeResponse(response, finalHeight)
	index := slices.IndexFunc(f.requests, func(sent *rangeRequest) bool { return sent.last == response.Height })
	if index < 0 {
		return err
	}
	answered := f.requests[index]
	// A part of the headers must not count as a success, or a fast peer could keep its rank without being useful.
	hasAllHeaders := answered.countBlocks() > maxResponseBodies && len(response.Headers) >= answered.countBlocks()
	switch {
	case err != nil:
		answered.Reject(from)
	case hasAllHeaders || f.store.blocks.findFinalBlock(response.Height) != nil:
		size := 0
		for _, body := range response.Bodies {
			size += len(body)
		}
		answered.Complete(from, size)
		f.requests = slices.Delete(f.requests, index, index+1)
	default:
		answered.Refuse(from)
	}
	return err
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
			err := codec.DecodeShared(response.Bodies[index], &block.Body)
			if err == nil {
				_, err = protocol.CheckDecodedBlock(block, response.Bodies[index])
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
