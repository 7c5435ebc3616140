package api

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/service/ingress"
)

func TestIdentifyClient(t *testing.T) {
	for remoteAddress, expected := range map[string]string{
		"192.0.2.1:80":            "192.0.2.1/32",
		"[::ffff:192.0.2.1]:81":   "192.0.2.1/32",
		"[2001:db8:0:1:2::3]:443": "2001:db8:0:1::/64",
		"pipe":                    "pipe",
	} {
		require.Equal(t, expected, identifyClient(remoteAddress))
	}
}

func TestOneClientCannotTakeAllSlots(t *testing.T) {
	slots := newClientSlots(4)
	release := slots.acquireSlot("192.0.2.1:1")
	require.NotNil(t, slots.acquireSlot("192.0.2.1:2"))
	require.Nil(t, slots.acquireSlot("192.0.2.1:3"))
	slots.acquireSlot("192.0.2.2:1")()
	release()
	require.NotNil(t, slots.acquireSlot("192.0.2.1:3"))
}

func TestLimitListenerClosesExcessConnections(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	limited, accepted := LimitListener(listener, 2), make(chan net.Conn, 3)
	go func() {
		for conn, err := limited.Accept(); err == nil; conn, err = limited.Accept() {
			accepted <- conn
		}
	}()
	openConnection := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	openConnection()
	_, err = openConnection().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NoError(t, (<-accepted).Close())
	openConnection()
	require.NoError(t, (<-accepted).Close())
}

func TestInvalidTransfersSuspendOnlyTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newRefusalLimiter()
		chargeEvents := func(status receipt.Status) {
			limiter.chargeReport("a", &ingress.Report{Events: slices.Repeat([]ingress.Event{{Result: receipt.Result{Status: status}}}, 5096)})
		}
		chargeEvents(receipt.StatusBusy)
		require.NoError(t, limiter.checkClient("a"))
		chargeEvents(receipt.StatusInvalid)
		require.ErrorContains(t, limiter.checkClient("a"), "retry in 1s")
		// One of the other clients may share the bucket.
		require.Contains(t, []error{limiter.checkClient("b"), limiter.checkClient("c"), limiter.checkClient("d")}, nil)
		time.Sleep(time.Second)
		require.NoError(t, limiter.checkClient("a"))
	})
}
