package partition

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/salvora/salvora/protocol"
)

func TestFilterFollowsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "partition.json")
	synctest.Test(t, func(t *testing.T) {
		filter, err := NewFilter(path, 1)
		require.NoError(t, err)
		watchErr := make(chan error, 1)
		go func() { watchErr <- filter.WatchFile(t.Context()) }()
		for _, step := range []struct {
			cuts     []Cut
			expected []protocol.ValidatorID
		}{
			{[]Cut{{{0, 1}, {2, 3}}}, []protocol.ValidatorID{2, 3}},
			{[]Cut{{{0}, {1, 2}}, {{1}, {4}}, {{2}, {3}}}, []protocol.ValidatorID{0, 4}},
			{nil, nil},
		} {
			require.NoError(t, WriteFile(path, step.cuts))
			time.Sleep(2 * reloadInterval)
			var blocked []protocol.ValidatorID
			for peer := range protocol.ValidatorID(5) {
				if filter.WrapConn(nil, func() (protocol.ValidatorID, bool) { return peer, true }).(*connection).isBlocked() {
					blocked = append(blocked, peer)
				}
			}
			require.Equal(t, step.expected, blocked)
		}
		require.NoError(t, os.WriteFile(path, []byte("["), 0o644))
		require.ErrorContains(t, <-watchErr, path)
	})
}

func TestWriteWaitsForRetransmission(t *testing.T) {
	for name, test := range map[string]struct {
		isDialedWhileBlocked    bool
		healDelay, expectedWait time.Duration
		expectedErr             error
	}{
		"healed":         {false, time.Second, 1400 * time.Millisecond, nil},
		"timed out":      {false, 5 * time.Second, segmentTimeout, syscall.ETIMEDOUT},
		"dial healed":    {true, time.Millisecond, connectDelay, nil},
		"dial timed out": {true, 5 * time.Second, connectTimeout, syscall.ETIMEDOUT},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				local, remote := net.Pipe()
				go func() { _, _ = io.Copy(io.Discard, remote) }()
				var isBlocked atomic.Bool
				isBlocked.Store(test.isDialedWhileBlocked)
				conn := newConnection(local, isBlocked.Load)
				defer conn.Close()
				isBlocked.Store(true)
				time.AfterFunc(test.healDelay, func() { isBlocked.Store(false) })

				start := time.Now()
				_, err := conn.Write([]byte{1})
				require.Equal(t, test.expectedErr, err)
				require.Equal(t, test.expectedWait, time.Since(start))
			})
		})
	}
}

func TestRemoteCloseIsHiddenUntilHealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		healTime := time.Now().Add(time.Minute)
		conn := newConnection(local, func() bool { return time.Now().Before(healTime) })
		require.NoError(t, remote.Close())
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.False(t, time.Now().Before(healTime))
	})
}
