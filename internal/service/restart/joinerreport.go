package restart

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/protocol"
)

// JoinerReporter answers head queries for a validator that has no root data and does not know its ID yet (S6).
//
// The registry lists a joiner at once, so a restored root waits for its vote. But the joiner can verify its ID, and
// start a Guard, only once the next epoch has opened. Its methods must run on the loop that RegisterHandlers receives.
type JoinerReporter struct {
	signer   *voting.Signer
	round    time.Duration
	position simplex.Position
}

// NewJoinerReporter returns nil if data holds root data, for which only a Guard can report. It counts every epoch marker of
// network in markers, because a marker's name contains the unknown ID.
func NewJoinerReporter(network protocol.NetworkID, signer *voting.Signer, round time.Duration, data, markers storage.FS) (*JoinerReporter, error) {
	if names, err := data.List(rootDirectory); err != nil || len(names) > 0 {
		return nil, err
	}
	names, err := markers.List(".")
	if err != nil {
		return nil, fmt.Errorf("list the epoch markers: %w", err)
	}
	r := &JoinerReporter{signer: signer, round: round}
	for _, name := range names {
		var marker epochMarker
		if strings.HasPrefix(name, getMarkerPrefix(network)) && strings.HasSuffix(name, markerSuffix) {
			if err := readSealedFile(markers, name, &marker); err == nil || errors.Is(err, errCopy) {
				r.position = r.position.Max(marker.Final)
			}
		}
	}
	return r, nil
}

// RegisterHandlers answers the queries that arrive on loop. It does not follow the chain, so it knows of no collector or halt.
func (r *JoinerReporter) RegisterHandlers(loop host.Host) {
	voter := &headVoter{
		loop: loop, signer: r.signer, round: r.round, getPosition: func() simplex.Position { return r.position },
		isCollector: func(protocol.ValidatorID) bool { return true }, queued: map[protocol.ValidatorID][]HeadSubject{},
	}
	host.Handle(loop, func(from protocol.ValidatorID, query *HeadQuery) error {
		voter.answerQuery(from, query.HeadSubject, true)
		return nil
	})
}

// ObserveEpoch takes an epoch whose opening state has been verified.
func (r *JoinerReporter) ObserveEpoch(epoch protocol.Epoch) {
	r.position = r.position.Max(simplex.Position{Epoch: epoch})
}
