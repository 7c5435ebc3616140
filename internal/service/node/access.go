package node

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"github.com/salvora/salvora/internal/platform/connlimit"
	"github.com/salvora/salvora/internal/service/api"
	"github.com/salvora/salvora/protocol"
)

const (
	// defaultRateLimit is in requests per second from one client.
	defaultRateLimit = 500
	// maxPrivateConnections bounds a server that only the operator's tools use.
	maxPrivateConnections = 32
)

// Access holds the protections of a public HTTP server. The zero value is for a private one.
type Access struct {
	// TrustedProxies holds the addresses of gateways and reverse proxies whose callers get limits of their own.
	TrustedProxies []netip.Prefix

	isPublic    bool
	certificate *certificateFiles // Nil without TLS.
	rateLimit   uint32
}

// NewAccess loads a TLS certificate chain and its key from PEM files, unless both paths are empty. A nil
// rateLimit selects the default, which is no limit on a development network: its load comes from one address.
func NewAccess(network *protocol.Genesis, certificatePath, keyPath string, rateLimit *uint32) (access Access, err error) {
	access.isPublic = true
	if rateLimit != nil {
		access.rateLimit = *rateLimit
	} else if !network.Parameters.Development {
		access.rateLimit = defaultRateLimit
	}
	if certificatePath != "" || keyPath != "" {
		access.certificate = &certificateFiles{chainPath: certificatePath, keyPath: keyPath}
		err = access.certificate.loadFiles()
	}
	return access, err
}

// GetScheme returns the scheme of the server's URL.
func (a Access) GetScheme() string {
	if a.certificate == nil {
		return "http"
	}
	return "https"
}

// wrapListener must be the outermost wrapper, because net/http negotiates HTTP/2 only on a *tls.Conn.
func (a Access) wrapListener(listener net.Listener) net.Listener {
	limit := maxPrivateConnections
	if a.isPublic {
		limit = connlimit.ReadBudget().HTTPConnections
	}
	if listener = connlimit.NewListener(listener, limit); a.certificate == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{
		NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &a.certificate.current.Load().Certificate, nil
		},
	})
}

func (a Access) wrapHandler(handler http.Handler) http.Handler {
	if a.certificate != nil {
		handler = a.certificate.failReadinessAfterExpiry(handler)
	}
	handler = api.TrustProxies(api.LimitUnreadResponses(refuseExcessConnections(api.LimitRate(handler, a.rateLimit))), a.TrustedProxies)
	if a.isPublic {
		handler = api.AllowAnyOrigin(handler) // Outermost, so that a script can read refusals too.
	}
	return handler
}

// checkCertificate returns why clients would refuse the server's certificate, if it has one.
func (a Access) checkCertificate() error {
	if a.certificate == nil {
		return nil
	}
	return a.certificate.current.Load().checkValidity(0)
}
