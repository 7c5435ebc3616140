package ancestry_test

import (
	"testing"

	"github.com/salvora/salvora/internal/platform/codec/codectest"
	"github.com/salvora/salvora/internal/service/ancestry"
)

func FuzzProofRequest(f *testing.F) {
	codectest.Fuzz(f, &ancestry.ProofRequest{Height: 3, RootHeight: 300})
}

func FuzzProofResponse(f *testing.F) { codectest.Fuzz(f, new(ancestry.ProofResponse)) }
