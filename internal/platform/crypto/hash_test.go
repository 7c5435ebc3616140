package crypto_test

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/platform/crypto"
)

func TestSumPrependsDomain(t *testing.T) {
	hash := crypto.Sum(crypto.DomainAddress, []byte("ab"), nil, []byte("c"))
	require.Equal(t, crypto.Hash(sha256.Sum256([]byte("\x01abc"))), hash)
	require.Equal(t, crypto.Sum(crypto.DomainOutcome, hash[:]), crypto.SumEncoding(crypto.DomainOutcome, hash.Code))
}

func TestHashTextErrorLeavesValueUnchanged(t *testing.T) {
	var hash crypto.Hash
	require.NoError(t, hash.UnmarshalText([]byte(strings.Repeat("AB", 32))))
	require.ErrorContains(t, hash.UnmarshalText([]byte("abcd")), "hash has 4 characters, expected 64")
	require.ErrorContains(t, hash.UnmarshalText([]byte(strings.Repeat("0", 63)+"x")), "hash is not hexadecimal")
	require.Equal(t, strings.Repeat("ab", 32), hash.String())
}
