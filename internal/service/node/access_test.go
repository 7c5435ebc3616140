package node

import (
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/lab/longtest"
	"github.com/salvora/salvora/protocol"
)

// writeCertificate returns the files of a loopback certificate, and an HTTP/2 client that trusts it.
func writeCertificate(t *testing.T) (certificatePath, keyPath string, httpClient *http.Client) {
	source := httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	t.Cleanup(source.Close)
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return certificatePath, keyPath, source.Client()
}

func TestServerUsesTLSAndLimitsTheRate(t *testing.T) {
	longtest.SkipIfShort(t)
	certificatePath, keyPath, httpClient := writeCertificate(t)
	access, err := NewAccess(new(protocol.Genesis), certificatePath, keyPath, new(uint32(1)))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _, _ = io.WriteString(writer, request.Proto) })
	defer ServeHTTP(listener, handler, access, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })()

	var bodies []string
	for range 20 {
		response, err := httpClient.Get(access.GetScheme() + "://" + listener.Addr().String())
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		bodies = append(bodies, string(body))
	}
	require.Equal(t, []string{"HTTP/2.0", "HTTP/2.0"}, bodies[:2])
	require.Contains(t, bodies, `{"code":"resource_exhausted","message":"busy: client 127.0.0.1/32 exceeds the limit of 1 requests per second"}`)
}

func TestOnlyDevelopmentNetworksHaveNoDefaultRateLimit(t *testing.T) {
	for isDevelopment, expected := range map[bool]uint32{true: 0, false: defaultRateLimit} {
		access, err := NewAccess(&protocol.Genesis{Parameters: protocol.Parameters{Development: isDevelopment}}, "", "", nil)
		require.NoError(t, err)
		require.Equal(t, expected, access.rateLimit)
	}
}

func TestNewAccessRefusesBadTLSFiles(t *testing.T) {
	certificatePath, keyPath, _ := writeCertificate(t)
	require.NoError(t, os.Chmod(keyPath, 0o640))
	for path, expectedError := range map[string]string{
		"": "both or neither", keyPath: "gives other users access", keyPath + ".old": "no such file", certificatePath: "private key",
	} {
		_, err := NewAccess(new(protocol.Genesis), certificatePath, path, nil)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestNewAccessAcceptsAReadOnlyKeyOfAGroup(t *testing.T) {
	certificatePath, keyPath, _ := writeCertificate(t)
	for mode, isAccepted := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o444: false, 0o460: false} {
		require.NoError(t, os.Chmod(keyPath, mode))
		_, err := NewAccess(new(protocol.Genesis), certificatePath, keyPath, nil)
		require.Equal(t, isAccepted, err == nil, "mode %v: %v", mode, err)
	}
}
