package host

import (
	"time"

	"github.com/salvora/salvora/protocol"
)

// Probes is what a validator exchanges with a peer whose key its registry lacks or has revoked. Either side's registry may be
// the older one, so the exchange is the same on dialed and accepted connections. Each listed kind is public or proves itself.
type Probes struct {
	// Requests go to each such peer when it connects, and then once a second.
	Requests []Message
	// ProofKinds are small. Each connection can deliver one message of each kind in a second, whatever other peers send.
	ProofKinds []Kind
	// DownloadKinds are large, or have large responses. They share a budget of bytes. Without any, a large message ends its connection.
	DownloadKinds []Kind
	// MessageInterval is the least time between two messages of all such peers together.
	MessageInterval time.Duration
}

// IsUnregistered reports whether sender is no validator ID, but names the connection of a peer under Probes.
func IsUnregistered(sender protocol.ValidatorID) bool { return sender > protocol.MaxValidators }
