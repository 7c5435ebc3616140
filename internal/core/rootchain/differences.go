package rootchain

import (
	"github.com/salvora/salvora/protocol"
)

// A root block lists each header as its difference from its parent, so a stream without new credits takes no bytes.

// subtractParents replaces the elements of headers, which must apply to parent in order.
func subtractParents(parent *State, headers []*protocol.CertifiedHeader) {
	heads := make(map[protocol.ShardID]*protocol.ShardHeader, len(parent.Shards))
	for index, certified := range headers {
		head := heads[certified.Header.Shard]
		if head == nil {
			head = parent.GetHead(certified.Header.Shard)
		}
		headers[index], heads[certified.Header.Shard] = certified.SubtractParent(head), &certified.Header
	}
}

// applyListedHeader is applyHeader for an entry of a root body.
func applyListedHeader(t *transition, listed *protocol.CertifiedHeader) error {
	record, err := findRecord(t.state, listed.Header.Shard)
	if err != nil {
		return err
	}
	complete, err := listed.AddParent(record.Head, record.HeadHash, func(height protocol.RootHeight) protocol.RootID {
		id, _ := findRootID(t.parent, height) // applyHeader refuses a height without one.
		return id
	})
	if err != nil {
		return err
	}
	return applyHeader(t, complete)
}

// ListRecordedHeaders returns the complete headers of body, whose block must have produced s.
func (s *State) ListRecordedHeaders(body *protocol.RootBody) []*protocol.CertifiedHeader {
	headers := make([]*protocol.CertifiedHeader, len(body.Headers))
	for index, listed := range body.Headers {
		headers[index] = &protocol.CertifiedHeader{Header: *s.Recorded[index], Claims: listed.Claims, Certificate: listed.Certificate}
	}
	return headers
}
