package query

import "github.com/salvora/salvora/protocol"

// ClientID is a node's pseudonym for one of its API clients. A member divides that node's share of a quota by it.
type ClientID uint32

// Caller is the API client for which a read runs.
type Caller struct {
	ID ClientID
	// Done, which may be nil, is closed when the client leaves. The read then fails with context.Canceled.
	Done <-chan struct{}
}

func (c Caller) hasLeft() bool {
	select {
	case <-c.Done:
		return true
	default:
		return false
	}
}

// GetQuotaPath returns the owner in a bounded.Quota of the node self for one flow of a client of peer. At the
// first level, all other validators together compete with the clients of self.
func GetQuotaPath(self, peer protocol.ValidatorID, client ClientID, flow uint64) []uint64 {
	const localGroup, remoteGroup = 0, 1
	path := []uint64{remoteGroup, uint64(peer), uint64(client), flow}
	if peer == self {
		path[0] = localGroup
	}
	return path
}
