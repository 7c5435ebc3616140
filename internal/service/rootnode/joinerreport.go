package rootnode

import (
	"fmt"
	"strings"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// JoinerReporter answers head queries for a validator that has no root data and does not know its ID yet (S6).
//
// The registry lists a joiner at once, so a restored root waits for its report. But the joiner can verify its ID, and
// start a Node, only once the next epoch has opened. Its methods must run on the loop that RegisterHandlers receives.
type JoinerReporter struct {
	network  protocol.NetworkID
	key      *crypto.SigningKey
	position simplex.Position
}

// NewJoinerReporter returns nil if data holds root data, for which only a Node can report. It counts every epoch marker of
// network in keyFS, because a marker's name contains the unknown ID.
func NewJoinerReporter(network protocol.NetworkID, key *crypto.SigningKey, data, keyFS storage.FS) (*JoinerReporter, error) {
	if names, err := data.List(rootDirectory); err != nil || len(names) > 0 {
		return nil, err
	}
	names, err := keyFS.List(".")
	if err != nil {
		return nil, fmt.Errorf("list the epoch markers: %w", err)
	}
	r := &JoinerReporter{network: network, key: key}
	for _, name := range names {
		var marker markerFile
		if strings.HasPrefix(name, getMarkerPrefix(network)) && strings.HasSuffix(name, markerSuffix) && readRecordFile(keyFS, name, &marker) == nil {
			r.raisePosition(marker.Final)
		}
	}
	return r, nil
}

// RegisterHandlers answers the direct and the relayed queries that arrive on loop.
func (r *JoinerReporter) RegisterHandlers(loop host.Host) {
	host.Handle(loop, func(from protocol.ValidatorID, query *headQuery) error {
		loop.Send(&headReport{query.Nonce, r.position}, from)
		return nil
	})
	host.Handle(loop, func(from protocol.ValidatorID, query *forwardedQuery) error {
		signed := &signedReport{Poller: query.Poller, Report: headReport{query.Nonce, r.position}}
		signed.Signature = r.key.Sign(signed.encodeStatement(r.network))
		loop.Send(signed, from)
		return nil
	})
}

// ObserveEpoch takes an epoch whose opening state has been verified.
func (r *JoinerReporter) ObserveEpoch(epoch protocol.Epoch) {
	r.raisePosition(simplex.Position{Epoch: epoch})
}

func (r *JoinerReporter) raisePosition(bound simplex.Position) {
	if r.position.IsBefore(bound) {
		r.position = bound
	}
}
