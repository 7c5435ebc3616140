package archive

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// byteCost limits the segments that a validator sends to 1 MB/s, so that its votes keep their uplink. One
	// requester gets half of that.
	byteCost = time.Microsecond
	// maxBurst is how far the uploads may run ahead of that rate.
	maxBurst = time.Second
	// maxRelayedRequests bounds the requests whose responses a relay passes back.
	maxRelayedRequests = 256
)

// server answers and relays the requests of peers.
type server struct {
	*environment
	relayed []Envelope
	// The times at which all uploads so far, and those of each requester, are within their rates.
	uploadEnd     time.Duration
	requesterEnds map[protocol.ValidatorID]time.Duration
}

func newServer(env *environment) *server {
	return &server{environment: env, requesterEnds: make(map[protocol.ValidatorID]time.Duration)}
}

// connectRelays keeps a holder reachable that accepts no connections.
func (s *server) connectRelays() {
	var relays []protocol.ValidatorID
	if !isReachable(s.root, s.Self) && s.directory.holdsAnyBlock() {
		relays = selectRelays(s.root, s.Self)
	}
	s.Loop.KeepConnected("archive relays", relays)
}

func (s *server) handleRequest(from protocol.ValidatorID, request *Request) error {
	switch envelope := request.Envelope; {
	case int(request.Query.Shard) >= s.Parameters.ShardCount:
		return fmt.Errorf("request for shard %d of %d", request.Query.Shard, s.Parameters.ShardCount)
	case envelope.Holder == s.Self:
		s.serveRequest(from, request)
	case envelope.Requester != from:
		return fmt.Errorf("request of validator %d has passed a relay already", envelope.Requester)
	case s.root != nil && int(envelope.Holder) < len(s.root.Validators) && !isReachable(s.root, envelope.Holder):
		s.relayed = bounded.Append(s.relayed, envelope, maxRelayedRequests)
		s.Loop.Send(request, envelope.Holder)
	}
	return nil
}

func (s *server) serveRequest(from protocol.ValidatorID, request *Request) {
	sendResponse := func(response Response) {
		response.Envelope = request.Envelope
		s.Loop.Send(&response, from)
	}
	sendSegment := func(data []byte) {
		if data == nil {
			sendResponse(Response{Result: ResultMissing, Holders: s.directory.listHolders(request.Query)})
		} else {
			sendResponse(Response{Result: ResultSegment, Segment: data})
		}
	}
	switch file := s.store.findFile(request.Query); {
	case file == nil:
		sendSegment(nil)
	case !s.reserveUpload(from, int(file.size)):
		sendResponse(Response{Result: ResultBusy})
	default:
		sendResponse(Response{Result: ResultSending})
		s.store.readFile(file, sendSegment)
	}
}

// relayResponse passes the answer to a relayed request back.
func (s *server) relayResponse(response *Response) {
	if !slices.Contains(s.relayed, response.Envelope) {
		return
	}
	if size := len(response.Segment); size > 0 && !s.reserveUpload(response.Envelope.Requester, size) {
		response = &Response{Envelope: response.Envelope, Result: ResultBusy}
	}
	s.Loop.Send(response, response.Envelope.Requester)
}

func (s *server) reserveUpload(requester protocol.ValidatorID, size int) bool {
	now, cost := s.Loop.Elapsed(), time.Duration(size)*byteCost
	if max(s.uploadEnd, s.requesterEnds[requester]) > now+maxBurst {
		return false
	}
	s.uploadEnd, s.requesterEnds[requester] = max(s.uploadEnd, now)+cost, max(s.requesterEnds[requester], now)+2*cost
	return true
}
