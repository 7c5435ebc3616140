package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"syscall"
	"time"

	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/protocol"
)

var errUnregistered = errors.New("not the identity of another registered validator")

// newCertificate returns a self-signed certificate that only carries the identity key.
func newCertificate(identity *crypto.SigningKey) (tls.Certificate, error) {
	key := identity.Standard()
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Unix(1<<32, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// runHandshake authenticates conn and adds it to its peer, or closes it. dialed is the expected
// peer, or nil for an accepted connection. With an unregistered peer, a dial fails but its connection stays
// open, and an accepted connection returns only once it has ended.
func (t *Transport) runHandshake(ctx context.Context, conn net.Conn, dialed *peer) error {
	s, err := t.newSocket(conn, dialed)
	if err != nil {
		return err
	}
	// The application protocol binds the protocol version and the network without an extra round trip.
	applicationProtocol := getApplicationProtocol(t.config.Network)
	var remote *peer
	var offeredProtocols []string
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{t.certificate},
		NextProtos:                  []string{applicationProtocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			offeredProtocols = hello.SupportedProtos
			return nil, nil
		},
		// The registry replaces certificate chains. TLS still proves possession of the presented key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			if state.NegotiatedProtocol != applicationProtocol {
				return fmt.Errorf("application protocol is %q, expected %q", state.NegotiatedProtocol, applicationProtocol)
			}
			if remote, err = t.identifyPeer(state.PeerCertificates[0]); err == nil && dialed != nil && remote != dialed {
				return fmt.Errorf("peer is validator %d, expected validator %d", remote.id, dialed.id)
			}
			if errors.Is(err, errUnregistered) && t.probes.Load() != nil {
				return nil
			}
			return err
		},
	}
	newStream := tls.Client
	if dialed == nil {
		newStream = tls.Server
	}
	stream := newStream(s, config)
	timeout := t.timing.handshakeTimeout
	if dialed == nil || dialed.hasSlowHandshake {
		timeout *= slowHandshakeFactor
	}
	handshakeCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := stream.HandshakeContext(handshakeCtx); err != nil {
		_ = s.Close()
		return explainRefusal(err, t.config.Network, offeredProtocols)
	}
	identity := protocol.Address(stream.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey))
	switch {
	case remote != nil:
		remote.addConnection(s, stream, identity)
	case dialed == nil:
		t.probePeer(ctx, s, stream, identity)
	default:
		address := conn.RemoteAddr().String()
		t.probedAddresses.Store(address, nil)
		t.goroutines.Go(func() {
			defer t.probedAddresses.Delete(address)
			t.probePeer(ctx, s, stream, identity)
		})
		return fmt.Errorf("peer key %s is %w", identity, errUnregistered)
	}
	return nil
}

func (t *Transport) identifyPeer(certificate *x509.Certificate) (*peer, error) {
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return nil, fmt.Errorf("peer key has type %T, expected Ed25519", certificate.PublicKey)
	}
	if id, ok := t.registry.Load().ids[protocol.Address(key)]; ok && id != t.config.Self {
		if p := t.getPeer(id); p != nil {
			return p, nil
		}
	}
	return nil, fmt.Errorf("peer key %s is %w", protocol.Address(key), errUnregistered)
}

// logHandshakeError warns about failed authentication, which suggests a wrong configuration.
// Unreachable peers are routine, and are logged at debug level.
func (t *Transport) logHandshakeError(address string, err error) {
	var errno syscall.Errno
	var netErr net.Error
	if errors.As(err, &errno) || errors.As(err, &netErr) && netErr.Timeout() ||
		errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) {
		t.config.Logger.Debug("peer is unreachable", "address", address, "error", err)
	} else {
		t.logWarning("peer handshake failed", "address", address, "error", err)
	}
}
