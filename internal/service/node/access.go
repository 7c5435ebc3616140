package node

import (
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/salvora/salvora/internal/platform/keys"
	"github.com/salvora/salvora/protocol"
)

// defaultRateLimit is in requests per second from one client.
const defaultRateLimit = 500

// Access holds the protections of a public HTTP server. The zero value has none.
type Access struct {
	// TrustedProxies holds the addresses of gateways and reverse proxies whose callers get limits of their own.
	TrustedProxies []netip.Prefix

	tlsConfig *tls.Config
	rateLimit uint32
}

// NewAccess loads a TLS certificate chain and its key from PEM files, unless both paths are empty. A nil
// rateLimit selects the default, which is no limit on a development network: its load comes from one address.
func NewAccess(network *protocol.Genesis, certificatePath, keyPath string, rateLimit *uint32) (access Access, err error) {
	if rateLimit != nil {
		access.rateLimit = *rateLimit
	} else if !network.Parameters.Development {
		access.rateLimit = defaultRateLimit
	}
	if certificatePath != "" || keyPath != "" {
		access.tlsConfig, err = loadTLSConfig(certificatePath, keyPath)
	}
	return access, err
}

func loadTLSConfig(certificatePath, keyPath string) (*tls.Config, error) {
	if certificatePath == "" || keyPath == "" {
		return nil, errors.New("expected both or neither")
	}
	chain, chainErr := os.ReadFile(certificatePath)
	key, keyErr := keys.ReadSecret(keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return nil, err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}, nil
}

// GetScheme returns the scheme of the server's URL.
func (a Access) GetScheme() string {
	if a.tlsConfig == nil {
		return "http"
	}
	return "https"
}

// wrapListener must be the outermost wrapper, because net/http negotiates HTTP/2 only on a *tls.Conn.
func (a Access) wrapListener(listener net.Listener) net.Listener {
	if a.tlsConfig == nil {
		return listener
	}
	return tls.NewListener(listener, a.tlsConfig)
}
