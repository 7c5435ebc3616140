package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// checkEarlySources makes a credit final no earlier than its debit (S4, S9). s includes the preceding
// headers of the same root block.
func checkEarlySources(s *State, header *protocol.ShardHeader) error {
	if count, limit := len(header.EarlySources), s.Parameters.GetEarlySourceLimit(); count > limit {
		return fmt.Errorf("early source count %d exceeds %d", count, limit)
	}
	for _, source := range header.EarlySources {
		if !s.HasRecorded(source) {
			return fmt.Errorf("credit source at height %d of shard %d is not recorded", source.Height, source.Shard)
		}
	}
	return nil
}

// getCreditState returns the state whose heads bound the cursors of the next header.
func (t *transition) getCreditState() *State {
	if t.state.Parameters.EarlyCredits {
		return t.state
	}
	return t.parent
}

// selectHeaders is selectItems for headers, of which one may have to follow those of other shards.
func selectHeaders(t *transition, candidates []*protocol.CertifiedHeader, remainingSize *int) (headers []*protocol.CertifiedHeader) {
	for {
		selected := selectItems(t, candidates, applyHeader, remainingSize)
		headers = append(headers, selected...)
		if len(selected) == 0 || !t.state.Parameters.EarlyCredits {
			return headers
		}
		candidates = slices.DeleteFunc(candidates, func(header *protocol.CertifiedHeader) bool { return slices.Contains(selected, header) })
	}
}
