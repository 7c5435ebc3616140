package restart

import (
	"testing"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/protocol"
)

func FuzzHeadRequest(f *testing.F) { codectest.Fuzz(f, &HeadRequest{Nonce: protocol.Hash{1}}) }

func FuzzHeadQuery(f *testing.F) {
	codectest.Fuzz(f, &HeadQuery{HeadSubject: HeadSubject{NonceRoot: protocol.Hash{1}}})
}

func FuzzHeadVote(f *testing.F) {
	codectest.Fuzz(f, &HeadVote{Subject: HeadSubject{NonceRoot: protocol.Hash{1}}})
}

func FuzzHeadResult(f *testing.F) {
	codectest.Fuzz(f, &HeadResult{
		Certificates: []HeadCertificate{{Votes: protocol.Certificate{Signers: protocol.Bitmap{5}}}}, Position: new(simplex.Position), Awaited: []protocol.ValidatorID{2}, Expired: []protocol.ValidatorID{3}, Ahead: []protocol.ValidatorID{1},
	})
}
