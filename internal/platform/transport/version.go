package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/salvora/salvora/protocol"
)

const (
	// peerProtocolVersion covers every frame and message. It is independent of the rules and of the stored files.
	peerProtocolVersion = 4
	// applicationProtocolFormat holds peerProtocolVersion and the network.
	applicationProtocolFormat = "salvora/%d/%x"

	alertNoApplicationProtocol tls.AlertError = 120 // RFC 7301, section 3.2.
)

func getApplicationProtocol(network protocol.NetworkID) string {
	return fmt.Sprintf(applicationProtocolFormat, peerProtocolVersion, network[:])
}

// explainRefusal names the versions if err, from a handshake, is due to an incompatible peer. offered holds
// the application protocols of a peer that has dialed.
func explainRefusal(err error, network protocol.NetworkID, offered []string) error {
	prefix := fmt.Sprintf("peer is incompatible with protocol version %d on network %s", peerProtocolVersion, network)
	if len(offered) == 1 && offered[0] != getApplicationProtocol(network) {
		var peerVersion int
		var peerNetwork []byte
		if _, scanErr := fmt.Sscanf(offered[0], applicationProtocolFormat, &peerVersion, &peerNetwork); scanErr == nil {
			return fmt.Errorf("%s: it has protocol version %d on network %x", prefix, peerVersion, peerNetwork)
		}
	}
	// Package tls reports a received alert as an unexported type, which has the text of the exported one.
	if remote, ok := errors.AsType[*net.OpError](err); ok && remote.Err.Error() == alertNoApplicationProtocol.Error() {
		return fmt.Errorf("%s: it has another version or network", prefix)
	}
	return err
}
