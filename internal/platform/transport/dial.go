package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// maxRefusedRedials bounds the concurrent dials of peers that have just refused one. While a large network
// starts, that is most peers: unbounded redials would exhaust the CPU, and their handshakes would then time
// out together. A peer that starts dials the validators that it needs itself.
const maxRefusedRedials = 16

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

func (t *Transport) dial(p *peer) error {
	dialer := net.Dialer{Timeout: t.timing.connectTimeout, KeepAlive: -1}
	conn, err := dialer.DialContext(t.ctx, "tcp", p.getEndpoint().Address)
	p.refusalExpiresAt = 0
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.refusalExpiresAt = t.getElapsed() + t.timing.maxRefusalAge
	}
	if err != nil {
		return err
	}
	err = t.runHandshake(t.ctx, conn, p)
	p.hasSlowHandshake = errors.Is(err, context.DeadlineExceeded)
	return err
}
