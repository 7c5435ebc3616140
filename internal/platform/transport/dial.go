package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/salvora/salvora/protocol"
)

// maxRefusedRedials bounds the concurrent dials of peers that have just refused one. While a large network
// starts, that is most peers: unbounded redials would exhaust the CPU, and their handshakes would then time
// out together. A peer that starts dials the validators that it needs itself.
const maxRefusedRedials = 16

var errHandshakeTimeout = errors.New("TCP connection was accepted, but its TLS handshake timed out")

// dialIfNeeded makes at most one attempt to connect to p.
func (t *Transport) dialIfNeeded(p *peer) (err error) {
	if t.getElapsed() < p.refusalExpiresAt {
		if err := t.redials.Acquire(t.ctx, 1); err != nil {
			return err
		}
		release := time.AfterFunc(t.timing.handshakeTimeout, func() { t.redials.Release(1) })
		defer func() {
			switch {
			case !release.Stop():
			case errors.Is(err, syscall.ECONNREFUSED):
				release.Reset(t.timing.refusalPause)
			default:
				t.redials.Release(1)
			}
		}()
	}
	if p.needsConnection() {
		err = t.dial(p)
	}
	return err
}

// dial tries the directory's address of p first, so that no hint diverts a connection from it.
func (t *Transport) dial(p *peer) error {
	p.refusalExpiresAt = 0
	err := t.dialHost(p, p.getEndpoint().Address)
	if hint := p.addressHint.Load(); err != nil && hint != nil && *hint != "" {
		if hintErr := t.dialHost(p, *hint); hintErr == nil || !isValidatorRunning(err) {
			err = hintErr
		}
	}
	p.isAccepting.Store(isValidatorRunning(err))
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.refusalExpiresAt = t.getElapsed() + t.timing.maxRefusalAge
	}
	return err
}

// isValidatorRunning takes the result of a dial. A validator with an unknown key may have replaced it in blocks that the registry lacks.
func isValidatorRunning(err error) bool {
	return err == nil || errors.Is(err, errHandshakeTimeout) || errors.Is(err, errUnregistered)
}

// dialHost tries each IP address of hostPort in turn, first the one that last worked. The lookup has the resolver's own
// timeouts, and each address a whole connectTimeout.
func (t *Transport) dialHost(p *peer, hostPort string) error {
	hostName, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return err
	}
	addresses, err := t.lookUpHost(t.ctx, cmp.Or(hostName, "localhost"))
	if err != nil {
		return err
	}
	first := max(slices.Index(addresses, p.workingAddress), 0)
	var failures error
	for _, address := range slices.Concat(addresses[first:], addresses[:first]) {
		if err = t.dialAddress(p, net.JoinHostPort(address, port)); err == nil {
			p.workingAddress = address
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (t *Transport) dialAddress(p *peer, address string) error {
	if _, isProbed := t.probedAddresses.Load(address); isProbed {
		return fmt.Errorf("the key at %s is %w", address, errUnregistered)
	}
	dialer := net.Dialer{Timeout: t.timing.connectTimeout, KeepAlive: -1}
	// A machine that has lost power refuses nothing, and must not count as accepting for the whole timeout.
	overdue := time.AfterFunc(t.timing.connectTimeout/2, func() { p.isAccepting.Store(false) })
	conn, err := dialer.DialContext(t.ctx, "tcp", address)
	overdue.Stop()
	if err != nil {
		return err
	}
	p.isAccepting.Store(true)
	err = t.runHandshake(t.ctx, conn, p)
	if p.hasSlowHandshake = errors.Is(err, context.DeadlineExceeded); p.hasSlowHandshake {
		return errHandshakeTimeout
	}
	return err
}

// HasConnection reports whether a connection to validator id is open. The end of its process closes that at once.
func (t *Transport) HasConnection(id protocol.ValidatorID) bool {
	p := t.getPeer(id)
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getActiveLocked() != nil
}

// IsConnected reports whether validator id has a connection, or has accepted the latest dial. The kernel accepts dials for
// a paused or overloaded process, but not for a stopped one.
func (t *Transport) IsConnected(id protocol.ValidatorID) bool {
	p := t.getPeer(id)
	return t.HasConnection(id) || p != nil && p.isAccepting.Load() && p.getEndpoint().Address != ""
}
