package rootchain

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/protocol"
)

// A vote for a block asserts that the voter has validated, executed and fsynced its non-final ancestors (S1).
// So a certificate also certifies the ancestors of the same term, and a root block omits theirs (S3).

// isFollowedByChild reports whether the header after index has the same shard and term. applyHeader then
// accepts that header only as the child of the one at index.
func isFollowedByChild(headers []*protocol.CertifiedHeader, index int) bool {
	if index+1 == len(headers) {
		return false
	}
	header, next := &headers[index].Header, &headers[index+1].Header
	return next.Shard == header.Shard && next.Term == header.Term
}

func checkImpliedCertificates(headers []*protocol.CertifiedHeader) error {
	for index, certified := range headers {
		if !certified.HasCertificate() && !isFollowedByChild(headers, index) {
			return fmt.Errorf("%w: header %d has none, and its child of the same term does not follow", protocol.ErrInvalidCertificate, index)
		}
	}
	return nil
}

// SelectSignedItems returns the body whose block has produced s, with the complete headers that have a certificate.
func (s *State) SelectSignedItems(body protocol.RootBody) *protocol.RootBody {
	body.Headers = slices.DeleteFunc(s.ListRecordedHeaders(&body), func(h *protocol.CertifiedHeader) bool { return !h.HasCertificate() })
	return &body
}

// checkHeaderSigners requires a sample block's own certificate, whose signers are evidence.
func checkHeaderSigners(s *State, head *protocol.ShardHeader, committee *protocol.Committee, certified *protocol.CertifiedHeader) error {
	if !certified.HasCertificate() && !s.Parameters.IsSample(head, &certified.Header) {
		return nil
	}
	return committee.CheckSigners(certified.Certificate.Signers, protocol.ShardQuorum(committee.Size()))
}

// omitImpliedCertificates replaces elements of headers, which must apply to parent in order.
func omitImpliedCertificates(parent *State, headers []*protocol.CertifiedHeader) []*protocol.CertifiedHeader {
	heads := make([]*protocol.ShardHeader, len(parent.Shards))
	for shard, record := range parent.Shards {
		heads[shard] = record.Head
	}
	for index, certified := range headers {
		header := &certified.Header
		if isFollowedByChild(headers, index) && !parent.Parameters.IsSample(heads[header.Shard], header) {
			headers[index] = &protocol.CertifiedHeader{Header: *header, Claims: certified.Claims}
		}
		heads[header.Shard] = header
	}
	return headers
}
