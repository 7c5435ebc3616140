package adversary

import (
	"slices"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/service/rootnode"
	"github.com/salvora/salvora/protocol"
)

// forgeSlotHeaders makes a root leader propose shard headers with false slot reports, and a shard leader submit them.
func forgeSlotHeaders(i *interceptor) {
	signConflictingRootVotes(i)
	interceptSends(i, func(submission *rootnode.Submission, peers []protocol.ValidatorID) {
		if root := i.getRoot(); isMoving(&root.Slots) && len(submission.Items.Headers) > 0 {
			headers, kind := forgeHeaderRun(i, root, submission.Items.Headers[0])
			i.transmitMessage(&rootnode.Submission{Items: protocol.RootBody{Headers: headers}}, peers...)
			i.reportForgery("submitted " + kind)
		}
		i.transmitMessage(submission, peers...)
	})
	interceptSends(i, func(proposal *simplex.Proposal, peers []protocol.ValidatorID) {
		root, header, originals := i.getRoot(), &proposal.Block.Header, proposal.Block.Body.Headers
		index := slices.IndexFunc(originals, (*protocol.CertifiedHeader).HasCertificate)
		if !i.isRootLeader(header) || header.Parent != root.BlockHash || !isMoving(&root.Slots) || index < 0 {
			i.transmitMessage(proposal, peers...)
			return
		}
		state, err := root.Apply(proposal.Block)
		if err != nil {
			return
		}
		headers, kind := forgeHeaderRun(i, root, state.ListRecordedHeaders(&proposal.Block.Body)[index])
		block, _ := root.Build(header.View, header.ParentView, header.Timestamp, &protocol.RootBody{Headers: slices.Clone(headers)})
		if len(block.Body.Headers) < len(headers) { // Build omits what it would refuse.
			block.Body.Headers = headers
			block.Header.BodyHash = block.Body.Hash()
		}
		colluders, honest := i.splitPeers(root.Assignment.Root.Members)
		i.transmitMessage(i.signRootProposal(block, proposal.Certificates), append(colluders, honest...)...)
		i.reportForgery("proposed " + kind)
	})
}

// forgeHeaderRun returns headers of which the first extends the head of its shard with a false slot report. They use
// the certificate of genuine, or none.
func forgeHeaderRun(i *interceptor, root *rootchain.State, genuine *protocol.CertifiedHeader) ([]*protocol.CertifiedHeader, string) {
	record := root.Shards[genuine.Header.Shard]
	forged := &protocol.CertifiedHeader{Header: *codec.Clone(&genuine.Header)}
	forged.Header.Height, forged.Header.Parent, forged.Header.ClaimsHash, forged.Header.Closing = record.Head.Height+1, record.HeadHash, protocol.Hash{}, false
	forgeSlotReport(&forged.Header.Slots, &root.Slots, i.Random())
	child := &protocol.CertifiedHeader{Header: forged.Header, Certificate: genuine.Certificate}
	child.Header.Height, child.Header.Parent = forged.Header.Height+1, forged.Header.Hash()
	switch i.Random().IntN(5) {
	case 0:
		return []*protocol.CertifiedHeader{forged}, "header without a certificate"
	case 1:
		forged.Certificate = genuine.Certificate
		return []*protocol.CertifiedHeader{forged}, "header with another's certificate"
	case 2:
		return []*protocol.CertifiedHeader{forged, child}, "implied certificate of a false child"
	case 3:
		return []*protocol.CertifiedHeader{forged, {Header: genuine.Header, Certificate: genuine.Certificate}}, "implied certificate of a genuine header"
	}
	child.Header.Term++
	return []*protocol.CertifiedHeader{forged, child}, "implied certificate of another term"
}
