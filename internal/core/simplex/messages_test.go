package simplex

import (
	"testing"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

func newSampleCertificates() []*Certificate {
	votes := protocol.Certificate{Signers: protocol.NewBitmap(9)}
	return []*Certificate{
		{Statement{Kind: protocol.RootFinalize, View: 7, Hash: protocol.Hash{1}}, votes},
		{Statement{Kind: protocol.RootNullify, View: 8}, votes},
	}
}

func newSampleVote() *Vote { return &Vote{Epoch: 3, Statement: newSampleCertificates()[0].Statement} }

func FuzzProposal(f *testing.F) {
	codectest.Fuzz(f, &Proposal{Block: &protocol.RootBlock{}, Certificates: newSampleCertificates()})
}

func FuzzVote(f *testing.F) {
	codectest.Fuzz(f, newSampleVote())
}

func FuzzCertificates(f *testing.F) {
	codectest.Fuzz(f, &Certificates{Certificates: newSampleCertificates()})
}

func FuzzStatus(f *testing.F) {
	codectest.Fuzz(f, &Status{Certificates: newSampleCertificates(), Votes: []*Vote{newSampleVote()}})
}

func FuzzResignation(f *testing.F) {
	codectest.Fuzz(f, &Resignation{Epoch: 3, View: 9})
}

func FuzzRequest(f *testing.F) {
	codectest.Fuzz(f, &Request{Epoch: 3, View: 9})
}

func FuzzBlockResponse(f *testing.F) {
	codectest.Fuzz(f, &BlockResponse{Block: &protocol.RootBlock{}})
}

func FuzzQuery(f *testing.F) {
	codectest.Fuzz(f, &Query{Epoch: 3, Nonce: protocol.Hash{1}})
}

func FuzzPoll(f *testing.F) {
	codectest.Fuzz(f, &Poll{Certificates: newSampleCertificates()})
}

func FuzzPollVote(f *testing.F) {
	codectest.Fuzz(f, &PollVote{Subject: PollSubject{Epoch: 3, View: 9}, IsBlocked: true})
}

func FuzzPollResult(f *testing.F) {
	codectest.Fuzz(f, &PollResult{Votes: newSampleCertificates()[0].Votes})
}

func FuzzOmission(f *testing.F) {
	codectest.Fuzz(f, &Omission{Epoch: 3, View: 9})
}

func FuzzProposalSignature(f *testing.F) {
	codectest.Fuzz(f, &ProposalSignature{Epoch: 3, Statement: Statement{View: 9}})
}

func FuzzLogRecord(f *testing.F) {
	codectest.Fuzz(f, &logRecord{Vote: &newSampleVote().Statement, Certificate: newSampleCertificates()[1], Block: new(protocol.RootBlock)})
}
