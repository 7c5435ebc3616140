package connlimit

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdentifyClient(t *testing.T) {
	for remoteAddress, expected := range map[string]string{
		"192.0.2.1:80":            "192.0.2.1/32",
		"[::ffff:192.0.2.1]:81":   "192.0.2.1/32",
		"[2001:db8:0:1:2::3]:443": "2001:db8:0:1::/64",
		"pipe":                    "pipe",
	} {
		require.Equal(t, expected, IdentifyClient(remoteAddress))
	}
}

type fakeConn struct {
	net.Conn
	client string
	index  int
}

func (c fakeConn) RemoteAddr() net.Addr { return &net.UnixAddr{Name: c.client} }

func TestTableEvictsFromTheClientWithTheMostConnections(t *testing.T) {
	for _, test := range []struct {
		clients               string
		keepsOlderConnections bool
		expectedIndices       []int
	}{
		{"abbc", false, []int{1}},
		{"aaaaa", false, []int{0, 1}},
		{"aaaaa", true, []int{3, 4}},
		{"aaaba", true, []int{0, 4}},
		{"abcde", true, []int{0, 1}},
	} {
		table := Table{keepsOlderConnections: test.keepsOlderConnections}
		var evictedIndices []int
		for index, client := range test.clients {
			if evicted := table.Add(fakeConn{client: string(client), index: index}, 3); evicted != nil {
				evictedIndices = append(evictedIndices, evicted.(fakeConn).index)
			}
		}
		require.Equal(t, test.expectedIndices, evictedIndices, test.clients)
		for index, client := range test.clients {
			table.Remove(fakeConn{client: string(client), index: index})
		}
		require.Empty(t, table.clients)
	}
}

func TestClientPathsDivergeAtTheProviderTheSiteOrTheClient(t *testing.T) {
	for _, test := range []struct {
		first, second string
		commonCount   int
	}{
		{"192.0.2.1:80", "[::ffff:192.0.2.1]:81", 3},
		{"192.0.2.1:80", "192.0.2.2:80", 2},
		{"192.0.2.1:80", "192.0.3.1:80", 1},
		{"192.0.2.1:80", "[0:c000::1]:80", 0},
		{"[2001:db8:0:1::1]:80", "[2001:db8:0:1:2::1]:80", 3},
		{"[2001:db8:0:1::1]:80", "[2001:db8:0:2::1]:80", 2},
		{"[2001:db8:0:1::1]:80", "[2001:db8:1:1::1]:80", 1},
		{"[2001:db8:0:1::1]:80", "[2001:db9:0:1::1]:80", 0},
	} {
		first, second := GetClientPath(test.first), GetClientPath(test.second)
		for level := range 3 {
			require.Equal(t, level < test.commonCount, first[level] == second[level], "%v at level %d", test, level)
		}
	}
}
