package apimessage

import (
	"github.com/salvora/salvora/internal/platform/codec"
	salvorav1 "github.com/salvora/salvora/proto/salvora/v1"
	"github.com/salvora/salvora/protocol"
)

const (
	// MaxTransitions keeps a page of the largest root committees below protocol.MaxMessageSize.
	MaxTransitions = 16
	// maxCompactTransitions bounds the stored transitions that one call reads, and maxCompactPageSize the size from which
	// its page takes no more.
	maxCompactTransitions = 4 * MaxTransitions
	maxCompactPageSize    = 1 << 20
)

// NewTransitionsResponse answers request. getTransitions returns up to limit transitions that close consecutive epochs.
func NewTransitionsResponse(
	request *salvorav1.GetEpochTransitionsRequest, getTransitions func(from protocol.Epoch, limit int) []*protocol.EpochTransition,
) *salvorav1.GetEpochTransitionsResponse {
	response, from := new(salvorav1.GetEpochTransitionsResponse), protocol.Epoch(request.GetFromEpoch())
	if !request.GetIsCompact() {
		for _, transition := range getTransitions(from, MaxTransitions) {
			response.Transitions = append(response.Transitions, codec.Encode(transition))
		}
		return response
	}
	tags, size := protocol.KeyTags(request.GetKeyTags()), 0
	for _, transition := range getTransitions(from, maxCompactTransitions) {
		if size < maxCompactPageSize {
			encoding := codec.Encode(tags.Compact(transition))
			response.CompactTransitions, size = append(response.CompactTransitions, encoding), size+len(encoding)
		}
	}
	return response
}
