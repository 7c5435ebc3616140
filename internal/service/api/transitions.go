package api

import (
	"context"

	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxTransitions keeps a page of the largest root committees below protocol.MaxMessageSize.
	maxTransitions = 16
	// maxCompactTransitions bounds the stored transitions that one call reads, and maxCompactPageSize the size from which
	// its page takes no more.
	maxCompactTransitions = 4 * maxTransitions
	maxCompactPageSize    = 1 << 20
)

func (s *service) GetEpochTransitions(_ context.Context, request *salvorav1.GetEpochTransitionsRequest) (*salvorav1.GetEpochTransitionsResponse, error) {
	response, from := new(salvorav1.GetEpochTransitionsResponse), protocol.Epoch(request.GetFromEpoch())
	if !request.GetIsCompact() {
		for _, transition := range s.GetTransitions(from, maxTransitions) {
			response.Transitions = append(response.Transitions, encodeOptional(transition))
		}
		return response, nil
	}
	tags, size := protocol.KeyTags(request.GetKeyTags()), 0
	for _, transition := range s.GetTransitions(from, maxCompactTransitions) {
		if size < maxCompactPageSize {
			encoding := encodeOptional(tags.Compact(transition))
			response.CompactTransitions, size = append(response.CompactTransitions, encoding), size+len(encoding)
		}
	}
	return response, nil
}
