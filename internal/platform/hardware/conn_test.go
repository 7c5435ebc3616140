package hardware

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

// These tests run on the virtual clock of synctest, so their durations are exact.

func getTestPeer() (protocol.ValidatorID, bool) { return 1, true }

func newTestLimiter(limits Limits) *Limiter {
	limiter := NewLimiter(0)
	limiter.setLimits(limits)
	return limiter
}

// openPipe returns an established connection of limiter to validator 1, and its remote end.
func openPipe(t *testing.T, limiter *Limiter) (local, remote net.Conn) {
	local, remote = net.Pipe()
	local = limiter.WrapConn(local, getTestPeer)
	local.(*limitedConn).isConnecting = false
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return local, remote
}

// transferBytes returns the time until size bytes have arrived.
func transferBytes(t *testing.T, sender, receiver net.Conn, size int) time.Duration {
	start := time.Now()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		_, err := sender.Write(make([]byte, size))
		assert.NoError(t, err)
	})
	_, err := io.ReadFull(receiver, make([]byte, size))
	assert.NoError(t, err)
	return time.Since(start)
}

func TestTransferTimes(t *testing.T) {
	for _, test := range []struct {
		name             string
		limits           Limits
		upload, download time.Duration
	}{
		{"no limits", Limits{}, 0, 0},
		{"bandwidth", Limits{UploadMbps: 1, DownloadMbps: 5}, 8 * time.Second, 1600 * time.Millisecond},
		{"delay does not lower bandwidth", Limits{UploadMbps: 8, SendDelay: 300 * time.Millisecond}, 1300 * time.Millisecond, 0},
		{"WAN", Limits{Network: WAN, NetworkSeed: 7}, ComputeRoundTrip(7, 0, 1) / 2, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := openPipe(t, newTestLimiter(test.limits))
			time.Sleep(time.Minute) // Idle time must earn no burst.
			require.InDelta(t, test.upload, transferBytes(t, local, remote, 1e6), 1e4, test.name)
			require.InDelta(t, test.download, transferBytes(t, remote, local, 1e6), 1e4, test.name)
		})
	}
}

func TestConnectionsShareTheLinkFairly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter(Limits{UploadMbps: 8})
		var transfers sync.WaitGroup
		for range 4 {
			local, remote := openPipe(t, limiter)
			transfers.Go(func() { assert.InEpsilon(t, 4*time.Second, transferBytes(t, local, remote, 1e6), 0.01) })
		}
		transfers.Wait()
	})
}

func TestDelayedWritesTakeTurnsOnTheLinkWithoutWaitingForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, start := newTestLimiter(Limits{UploadMbps: 8, SendDelay: time.Second}), time.Now()
		var remotes []net.Conn
		for range 3 {
			local, remote := openPipe(t, limiter)
			_, err := local.Write(make([]byte, 5000))
			require.NoError(t, err)
			remotes = append(remotes, remote)
		}
		require.Zero(t, time.Since(start))
		for index, remote := range remotes {
			_, err := io.ReadFull(remote, make([]byte, 5000))
			require.NoError(t, err)
			require.Equal(t, time.Second+time.Duration(index+1)*5*time.Millisecond, time.Since(start))
		}
	})
}

func TestFirstWriteOfADialIncludesTheHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		local = newTestLimiter(Limits{SendDelay: time.Second}).WrapConn(local, getTestPeer)
		require.Equal(t, 4*time.Second, transferBytes(t, local, remote, 1))
		require.Equal(t, time.Second, transferBytes(t, local, remote, 1))
	})
}

func TestNewLimitsApplyToAWriteInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter(Limits{UploadMbps: minMbps})
		local, remote := openPipe(t, limiter)
		time.AfterFunc(time.Second, func() { limiter.setLimits(Limits{}) })
		require.Equal(t, time.Second, transferBytes(t, local, remote, 1e6))
	})
}

func TestBytesInFlightKeepTheirOrderAndSurviveClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter(Limits{SendDelay: time.Second})
		local, remote := openPipe(t, limiter)
		for _, text := range []string{"first ", "second"} {
			_, err := io.WriteString(local, text)
			require.NoError(t, err)
			limiter.setLimits(Limits{})
		}
		require.NoError(t, local.SetDeadline(time.Now())) // As crypto/tls does after its closing alert.
		require.NoError(t, local.Close())
		_, readErr := local.Read(make([]byte, 1))
		_, writeErr := local.Write([]byte{0})
		require.Equal(t, []error{net.ErrClosed, net.ErrClosed}, []error{readErr, writeErr})

		received, err := io.ReadAll(remote)
		require.NoError(t, err)
		require.Equal(t, "first second", string(received))
	})
}

func TestPeerThatDoesNotReadBlocksTheWriterUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, _ := openPipe(t, newTestLimiter(Limits{SendDelay: time.Second}))
		require.NoError(t, local.SetWriteDeadline(time.Now().Add(time.Minute)))
		_, err := local.Write(make([]byte, maxDelayedBytes))
		require.NoError(t, err)
		_, err = local.Write([]byte{0})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

type discardConn struct{ net.Conn }

func (discardConn) Write(data []byte) (int, error) { return len(data), nil }

// BenchmarkWriteWithoutLimits measures what the limiter adds to one callback that sends one message.
func BenchmarkWriteWithoutLimits(b *testing.B) {
	limiter := NewLimiter(0)
	conn, data := limiter.WrapConn(discardConn{}, getTestPeer), make([]byte, 200)
	for b.Loop() {
		limiter.NewTask().Resume()
		_, _ = conn.Write(data)
	}
}
