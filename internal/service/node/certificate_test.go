package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadKeepsAWorkingChain(t *testing.T) {
	chainPath, keyPath, _ := writeCertificate(t)
	files := &certificateFiles{chainPath: chainPath, keyPath: keyPath}
	require.NoError(t, files.loadFiles())
	working := files.current.Load()
	leaf, err := os.ReadFile(chainPath)
	require.NoError(t, err)
	encodeIssuer := func(notBefore time.Time) []byte {
		key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{NotBefore: notBefore, NotAfter: notBefore.Add(time.Hour)}
		data, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: data})
	}
	for expectedError, issuer := range map[string][]byte{
		"only 1 of the 2":  encodeIssuer(time.Now())[:100],
		"not valid before": encodeIssuer(time.Now().Add(24 * time.Hour)),
		"expired":          encodeIssuer(time.Now().Add(-24 * time.Hour)),
	} {
		require.NoError(t, os.WriteFile(chainPath, slices.Concat(leaf, issuer), 0o600))
		require.ErrorContains(t, files.loadFiles(), expectedError)
		require.Same(t, working, files.current.Load())
	}
}
