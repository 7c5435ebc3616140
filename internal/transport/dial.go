package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// maxRefusedRedials bounds the dials in one refusalPause that are refused like the peer's previous one.
// While a large network starts, most peers refuse, and dialing each once per maxBackoff exhausts the CPU.
// A peer that starts dials the validators that it needs itself.
const maxRefusedRedials = 16

func (t *Transport) dial(p *peer) error {
	conn, err := t.connectSocket(p)
	if err != nil {
		return err
	}
	err = t.runHandshake(t.ctx, conn, p)
	p.hasSlowHandshake = errors.Is(err, context.DeadlineExceeded)
	return err
}

// connectSocket returns context.Canceled if p has connected meanwhile.
func (t *Transport) connectSocket(p *peer) (conn net.Conn, err error) {
	if p.hasRefused {
		if err := t.redials.Acquire(t.ctx, 1); err != nil {
			return nil, err
		}
		defer func() {
			if errors.Is(err, syscall.ECONNREFUSED) {
				time.AfterFunc(t.timing.refusalPause, func() { t.redials.Release(1) })
			} else {
				t.redials.Release(1)
			}
		}()
	}
	if err = context.Canceled; !p.isConnected() {
		dialer := net.Dialer{Timeout: t.timing.connectTimeout, KeepAlive: -1}
		conn, err = dialer.DialContext(t.ctx, "tcp", p.getEndpoint().Address)
	}
	p.hasRefused = errors.Is(err, syscall.ECONNREFUSED)
	return conn, err
}
