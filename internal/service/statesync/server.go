package statesync

import (
	"fmt"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

const (
	peerBytesPerSecond = 16 << 20
	// totalBytesPerSecond is shared equally by the active peers, so no group of them can starve another.
	totalBytesPerSecond = 64 << 20
	// burstDuration is how far a peer may run ahead of its rate.
	burstDuration = 125 * time.Millisecond
	// requestCost is charged in bytes for each response on top of its contents, which bounds the request rate.
	requestCost = 16 << 10
	// headerCost is charged in bytes for each header.
	headerCost = 1 << 10
)

// server answers requests from the stores, within a rate limit for each peer.
type server struct {
	loop        host.Host
	stores      []*store // by shard
	chunkBuffer []byte   // a larger chunk costs an allocation
	limiter     bounded.CostLimiter[protocol.ValidatorID]
}

// startServer answers Busy to the chunk requests for each shard for which isExempt holds.
func startServer(loop host.Host, stores []*store, isExempt func(protocol.ShardID) bool) {
	s := &server{loop: loop, stores: stores, chunkBuffer: make([]byte, targetResponseSize)}
	s.limiter.BurstCost = burstDuration
	host.Handle(loop, func(from protocol.ValidatorID, request *BlockRequest) error {
		response := &BlockResponse{Shard: request.Shard, Height: request.Height, Busy: true}
		return s.sendResponse(from, request.Shard, response, func(source *store) int {
			response.Busy = false
			return fillBlockResponse(source, request, response)
		})
	})
	host.Handle(loop, func(from protocol.ValidatorID, request *ChunkRequest) error {
		response := &ChunkResponse{Request: *request, Busy: true}
		return s.sendResponse(from, request.Shard, response, func(source *store) int {
			if !isExempt(request.Shard) {
				response.Busy, response.Data = false, s.readRequestedChunk(source, request)
			}
			return len(response.Data)
		})
	})
}

// sendResponse sends response to peer. If peer is within its rate, fill first completes the response
// and returns its size in bytes.
func (s *server) sendResponse(peer protocol.ValidatorID, shard protocol.ShardID, response host.Message, fill func(*store) int) error {
	if int(shard) >= len(s.stores) {
		return fmt.Errorf("request names shard %d of a network with %d shards", shard, len(s.stores))
	}
	if now := s.loop.Elapsed(); !s.limiter.IsExceeded(peer, now) {
		cost := time.Duration(requestCost+fill(s.stores[shard])) * time.Second
		s.limiter.AddSharedCost(peer, cost/totalBytesPerSecond, cost/peerBytesPerSecond, now)
	}
	s.loop.Send(response, peer)
	return nil
}

// fillBlockResponse adds the requested blocks that source has, and returns the response's size.
func fillBlockResponse(source *store, request *BlockRequest, response *BlockResponse) int {
	bodySize, addsBodies := 0, request.Count <= maxResponseBodies
	entry := source.blocks.findEntry(request.Height, request.Hash)
	for entry != nil && len(response.Headers) < request.Count {
		header := &entry.header
		response.Headers = append(response.Headers, header)
		if base := source.findBaseSnapshot(header.Height); base != nil && base != source.getNewestSnapshot() {
			source.renewLease(base) // A peer that follows the head needs no lease.
		}
		fits := len(response.Bodies) == 0 || bodySize+int(header.PayloadSize) <= targetResponseSize
		if addsBodies = addsBodies && entry.isStored && fits; addsBodies {
			body, err := source.blocks.readBody(entry)
			if addsBodies = source.checkRead(err); addsBodies {
				response.Bodies = append(response.Bodies, body)
				bodySize += len(body)
			}
		}
		entry = source.blocks.findEntry(header.Height-1, header.Parent)
	}
	return bodySize + headerCost*len(response.Headers)
}

// readRequestedChunk returns data that is valid until its next call.
func (s *server) readRequestedChunk(source *store, request *ChunkRequest) []byte {
	requested := source.findSnapshot(request.Height)
	if recent := source.recent.findState(request.Height); recent != nil && requested == nil {
		if base := source.findBaseSnapshot(request.Height); base != nil {
			source.renewLease(base) // It keeps the following blocks.
		}
		return recent.readChunk(s.loop.Elapsed(), request.Index, s.chunkBuffer)
	}
	if requested == nil {
		return source.readQuarantinedChunk(request, s.chunkBuffer)
	}
	source.renewLease(requested)
	data, err := requested.readChunk(request.Index, s.chunkBuffer)
	if !source.checkRead(err) {
		source.removeSnapshot(requested, source.quarantineSnapshot)
	}
	return data
}
