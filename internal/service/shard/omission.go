package shard

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// omittedHeaderSubmitters is the expected number of members that submit an omitted header themselves, in
// case the leader withholds it from the root.
const omittedHeaderSubmitters = 8

// OmittedHeader shows a committee that the child of its final head is certified, so that the root, and not
// the leader, delays the shard.
type OmittedHeader struct {
	Certified protocol.CertifiedHeader
}

// Kind implements host.Message.
func (*OmittedHeader) Kind() host.Kind { return KindOmittedHeader }

// Code implements codec.Value.
func (m *OmittedHeader) Code(c *codec.Codec) { m.Certified.Code(c) }

// omissionTracker keeps root leaders that omit headers from ending the terms of honest shard leaders. The
// root's own progress deadline still applies.
type omissionTracker struct {
	// ownHeaders holds this leader's certified headers until they are final or sent: at most one pipeline
	// for each of two terms.
	ownHeaders []*protocol.CertifiedHeader
	// omitted is the latest header with a verified OmittedHeader, or nil.
	omitted *protocol.ShardHeader
}

func isChildOfHead(record *rootchain.ShardRecord, header *protocol.ShardHeader) bool {
	return header != nil && header.Term == record.Term.Number && header.Parent == record.HeadHash
}

func (t *omissionTracker) isWaitingForRoot(record *rootchain.ShardRecord) bool {
	return isChildOfHead(record, t.omitted)
}

// observeRoot sends the committee this leader's next header, if the members are about to time it out.
func (t *omissionTracker) observeRoot(env *environment, record *rootchain.ShardRecord, w *watchdog) {
	t.ownHeaders = env.root.Filter(&protocol.RootBody{Headers: t.ownHeaders}).Headers
	index := slices.IndexFunc(t.ownHeaders, func(own *protocol.CertifiedHeader) bool { return isChildOfHead(record, &own.Header) })
	if index >= 0 && w.lag >= env.parameters.LeaderTimeout*5/8 {
		env.Loop.Send(&OmittedHeader{Certified: *t.ownHeaders[index]}, record.Term.Committee.Members...)
		t.ownHeaders = slices.Delete(t.ownHeaders, index, index+1)
	}
}

func handleOmittedHeader(r *replica, from protocol.ValidatorID, message *OmittedHeader) error {
	record, certified := r.getRecord(), &message.Certified
	if from != record.Term.Leader || !isChildOfHead(record, &certified.Header) || r.omissions.isWaitingForRoot(record) {
		return nil
	}
	items := &protocol.RootBody{Headers: []*protocol.CertifiedHeader{certified}}
	if err := r.root.VerifySignatures(r.Signer.BLS(), items); err != nil {
		return fmt.Errorf("omitted header at height %d: %w", certified.Header.Height, err)
	}
	r.omissions.omitted = &certified.Header
	if r.Loop.Random().IntN(record.Term.Committee.Size()) < omittedHeaderSubmitters {
		r.SubmitToRoot(items)
	}
	return nil
}
