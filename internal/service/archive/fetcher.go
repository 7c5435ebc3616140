package archive

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/requester"
	"github.com/salvora/salvora/protocol"
)

const (
	// hedgeDelay is the silence after which a fetch also asks the next candidate (L7), and sendingDelay the
	// same wait for an announced segment.
	hedgeDelay   = 400 * time.Millisecond
	sendingDelay = 2 * time.Second
	// holderTimeout is the wait for the first answer of a holder, after which the fetch may end with ErrUnavailable.
	holderTimeout = 4 * time.Second
	fetchTimeout  = 15 * time.Second
	// maxCallerFetches bounds the fetches of one Caller that ask peers at once. Holders limit their upload to this
	// validator, so all of its callers compete for that.
	maxCallerFetches = 4
	// referrerCount is the number of random validators that are asked for holders which the directory lacks.
	referrerCount = 16
)

// Caller is the client for which a segment is fetched.
type Caller struct {
	ID string
	// HasLeft, if set, reports whether the result is no longer needed.
	HasLeft func() bool
	// isUsable, if set, selects the valid segments of peers that end a fetch. It runs off the loop.
	isUsable func(*protocol.Segment) bool
	// onVerified, if set, receives the segment of a peer that is about to end the fetch.
	onVerified func(*protocol.Segment)
}

// fetcher finds segments for this validator's clients.
type fetcher struct {
	*environment
	recorder  *recorder
	requester *requester.Requester[candidate]
	attempts  map[Envelope]*attempt
	// fetches holds those of each Caller in order of arrival. The first maxCallerFetches have started.
	fetches map[string][]*fetch
}

// candidate is a validator to ask, and the first hop toward it.
type candidate struct{ holder, firstHop protocol.ValidatorID }

type fetch struct {
	caller Caller
	query  protocol.SegmentQuery
	done   func([]byte, error)
	call   requester.Call[candidate]
	// holders and referrals hold the candidates by who named them. The lists take turns, so a false referral delays little.
	holders, referrals [][]candidate
	asked              map[candidate]bool
	envelopes          []Envelope
	deadline           time.Duration

	// isSilent holds the holders, and whether each has yet to answer.
	isSilent map[protocol.ValidatorID]bool
	// possibleSources holds the candidates whose latest answer shows that they have the block or expect it.
	possibleSources map[candidate]bool
}

func (f *fetch) isAbandoned() bool { return f.caller.HasLeft != nil && f.caller.HasLeft() }

// getFailure returns ErrNotFound only if every holder has denied the block.
func (f *fetch) getFailure() error {
	var ids []protocol.ValidatorID
	for source := range f.possibleSources {
		ids = append(ids, source.holder)
	}
	for holder, isSilent := range f.isSilent {
		if isSilent {
			ids = append(ids, holder)
		}
	}
	if slices.Sort(ids); len(ids) > 0 {
		ids = slices.Compact(ids)
		return fmt.Errorf("%w: validators %v may hold %s, but are silent, busy or still copying it; retry", ErrUnavailable, ids[:min(len(ids), 2*holderCount)], f.query)
	}
	return fmt.Errorf("%w: no holder has returned %s", ErrNotFound, f.query)
}

type attempt struct {
	*fetch
	candidate  candidate
	answerTime time.Duration // Until which an answer is expected.
	hasSegment bool          // It is being checked.
}

func newFetcher(env *environment, recorder *recorder) *fetcher {
	policy := requester.Policy{MinTimeout: hedgeDelay, MaxTimeout: 2 * hedgeDelay, RetryInterval: hedgeDelay / 16, FallbackPeriod: 2}
	return &fetcher{environment: env, recorder: recorder, requester: requester.New[candidate](env.Loop, policy), attempts: make(map[Envelope]*attempt), fetches: make(map[string][]*fetch)}
}

func (r *fetcher) startFetch(caller Caller, query protocol.SegmentQuery, done func([]byte, error)) {
	handleLocalData := func(data []byte) {
		switch {
		case data != nil:
			done(data, nil)
		case r.root == nil:
			done(nil, fmt.Errorf("%w: the validator is starting; retry", ErrUnavailable))
		case r.directory.isQueryExpired(query, r.retentionTime):
			done(nil, fmt.Errorf("%w: %s is older than %v", ErrNotFound, query, protocol.HistoryDuration))
		case isAfterHead(query, r.root.GetHead(query.Shard)):
			done(nil, fmt.Errorf("%w: this validator knows no final block for %s yet; retry", ErrUnavailable, query))
		default:
			r.enqueueFetch(&fetch{caller: caller, query: query, done: done})
		}
	}
	if reader := r.recorder.findSegment(query); reader != nil {
		reader.read(handleLocalData)
	} else {
		handleLocalData(nil)
	}
}

func isAfterHead(query protocol.SegmentQuery, head *protocol.ShardHeader) bool {
	return query.Height > head.Height || query.Height == 0 && query.Timestamp >= head.Timestamp
}

// enqueueFetch also drops the abandoned fetches that have not started, so the caller's open calls bound its queue.
func (r *fetcher) enqueueFetch(f *fetch) {
	queue := r.fetches[f.caller.ID]
	startedCount := min(len(queue), maxCallerFetches)
	r.fetches[f.caller.ID] = slices.Concat(queue[:startedCount], slices.DeleteFunc(queue[startedCount:], (*fetch).isAbandoned), []*fetch{f})
	if startedCount < maxCallerFetches {
		r.requestFromPeers(f)
	}
}

func (r *fetcher) requestFromPeers(f *fetch) {
	f.asked, f.isSilent, f.possibleSources = make(map[candidate]bool), make(map[protocol.ValidatorID]bool), make(map[candidate]bool)
	f.deadline = r.Loop.Elapsed() + fetchTimeout
	holders, referrers := r.directory.listHolders(f.query), drawPeers(r.root, r.Loop.Random(), referrerCount)
	r.expectAnswers(f, holders)
	if !r.directory.knowsHolders(f.query, r.retentionTime) {
		r.expectAnswers(f, referrers)
	}
	// Exited holders may have the only copies. With their own list, seated cheaters cannot use up fetchTimeout first.
	exited := slices.DeleteFunc(slices.Clone(holders), func(id protocol.ValidatorID) bool { return isSeated(r.root, id) })
	f.holders, f.referrals = [][]candidate{r.listCandidates(holders), r.listCandidates(exited)}, [][]candidate{r.listCandidates(referrers)}
	f.call = requester.Call[candidate]{
		ListPeers:    func() []candidate { return f.listUnasked(f.holders) },
		ListFallback: func() []candidate { return f.listUnasked(f.referrals) },
		Send:         func(next candidate) { r.sendRequest(f, next) },
		OnRetry: func() {
			now := r.Loop.Elapsed()
			isAwaited := func(envelope Envelope) bool {
				return r.attempts[envelope] != nil && now < r.attempts[envelope].answerTime
			}
			if f.isAbandoned() || now >= f.deadline || len(f.listUnasked(slices.Concat(f.holders, f.referrals))) == 0 && !slices.ContainsFunc(f.envelopes, isAwaited) {
				r.finishFetch(f, nil, f.getFailure())
			}
		},
	}
	r.requester.Start(&f.call)
}

// expectAnswers keeps f from ending with ErrNotFound while one of holders is silent, unless it has lost its seat.
func (r *fetcher) expectAnswers(f *fetch, holders []protocol.ValidatorID) {
	for _, holder := range holders {
		if _, isListed := f.isSilent[holder]; !isListed && holder != r.Self && int(holder) < len(r.root.Validators) {
			f.isSilent[holder] = r.root.Validators[holder].Membership.Status == rootchain.Seated
		}
	}
}

// listCandidates returns one path to each holder before a second path to any.
func (r *fetcher) listCandidates(holders []protocol.ValidatorID) []candidate {
	var byRank [relayCount][]candidate
	for _, holder := range holders {
		switch {
		case holder == r.Self || int(holder) >= len(r.root.Validators):
		case isReachable(r.root, holder):
			byRank[0] = append(byRank[0], candidate{holder, holder})
		default:
			relays := r.listFirstHops(holder)
			for rank, index := range r.Loop.Random().Perm(len(relays)) {
				byRank[rank] = append(byRank[rank], candidate{holder, relays[index]})
			}
		}
	}
	return slices.Concat(byRank[:]...)
}

// listUnasked interleaves lists.
func (f *fetch) listUnasked(lists [][]candidate) (unasked []candidate) {
	for index := 0; slices.ContainsFunc(lists, func(list []candidate) bool { return index < len(list) }); index++ {
		for _, list := range lists {
			if index < len(list) && !f.asked[list[index]] {
				unasked = append(unasked, list[index])
			}
		}
	}
	return unasked
}

func (r *fetcher) sendRequest(f *fetch, next candidate) {
	envelope := Envelope{ID: r.Loop.Random().Uint64(), Requester: r.Self, Holder: next.holder}
	sent := &attempt{fetch: f, candidate: next, answerTime: r.Loop.Elapsed() + hedgeDelay}
	if f.isSilent[next.holder] {
		sent.answerTime = r.Loop.Elapsed() + holderTimeout
	}
	r.attempts[envelope], f.envelopes, f.asked[next] = sent, append(f.envelopes, envelope), true
	r.Loop.Send(&Request{Envelope: envelope, Query: f.query}, next.firstHop)
}

func (r *fetcher) handleResponse(response *Response) {
	a := r.attempts[response.Envelope]
	if a == nil || a.hasSegment {
		return
	}
	_, isHolder := a.isSilent[a.candidate.holder]
	if isHolder {
		a.isSilent[a.candidate.holder] = false
	}
	if response.Result == ResultMissing || response.Result == ResultPending && !isHolder {
		delete(a.possibleSources, a.candidate)
	} else {
		a.possibleSources[a.candidate] = true
	}
	switch response.Result {
	case ResultSegment:
		r.checkSegment(a, response)
	case ResultSending:
		a.answerTime = a.deadline
		a.call.Accept(a.candidate, sendingDelay)
	case ResultBusy:
		delete(r.attempts, response.Envelope)
		a.asked[a.candidate] = false
		r.addOtherRelays(a)
		if len(r.fetches) > 1 { // Several callers compete for the holders' upload, so all fetches ask at one rate.
			a.call.Postpone(a.candidate)
		} else {
			a.call.Refuse(a.candidate)
		}
	case ResultMissing, ResultPending:
		delete(r.attempts, response.Envelope)
		if !r.directory.knowsHolders(a.query, r.retentionTime) {
			r.expectAnswers(a.fetch, response.Holders)
		}
		a.referrals = append(a.referrals, r.listCandidates(response.Holders))
		a.call.Refuse(a.candidate)
	}
}

// addOtherRelays gives a relay of a busy holder as many paths, and so as large a share of the upload, as any other requester.
func (r *fetcher) addOtherRelays(a *attempt) {
	holder := a.candidate.holder
	if a.candidate.firstHop != holder || isReachable(r.root, holder) {
		return
	}
	for _, relay := range selectRelays(r.root, holder) {
		if other := (candidate{holder, relay}); relay != r.Self && !slices.Contains(a.holders[0], other) {
			a.holders[0] = append(a.holders[0], other)
		}
	}
}

// checkSegment ends the fetch with the segment of response, or takes it for a result that its sender could have
// answered too: ResultMissing if it is inconsistent, and ResultPending if it is unusable or its root proof fails, as a
// valid one does whose epoch this validator does not know yet.
func (r *fetcher) checkSegment(a *attempt, response *Response) {
	a.hasSegment, a.answerTime = true, a.deadline
	result := ResultSegment
	var segment *protocol.Segment
	r.Loop.RunBackground(func() {
		var err error
		switch segment, err = decodeAnswer(a.query, response.Segment); {
		case err != nil:
			result = ResultMissing
		case a.caller.isUsable != nil && !a.caller.isUsable(segment), r.VerifyRootProof(&segment.Proof.Final.Root) != nil:
			result = ResultPending
		}
	}, func() {
		switch a.hasSegment = false; {
		case r.attempts[response.Envelope] != a:
		case result == ResultSegment:
			a.call.Complete(a.candidate, len(response.Segment))
			if a.caller.onVerified != nil {
				a.caller.onVerified(segment)
			}
			r.finishFetch(a.fetch, response.Segment, nil)
		default:
			a.call.Reject(a.candidate)
			r.handleResponse(&Response{Envelope: response.Envelope, Result: result})
		}
	})
}

// decodeAnswer returns the segment in data if it answers query. It verifies all but the root proof.
func decodeAnswer(query protocol.SegmentQuery, data []byte) (*protocol.Segment, error) {
	segment := new(protocol.Segment)
	if err := codec.Decode(data, segment); err != nil {
		return nil, err
	}
	if err := errors.Join(segment.VerifyBlocks(), segment.Proof.Final.VerifyInclusion()); err != nil {
		return nil, err
	}
	if heights := segment.GetRange(); !query.MatchesRange(heights) {
		return nil, fmt.Errorf("segment has the range %+v, expected %s", heights, query)
	}
	return segment, nil
}

func (r *fetcher) finishFetch(f *fetch, data []byte, err error) {
	f.call.Cancel()
	for _, envelope := range f.envelopes {
		delete(r.attempts, envelope)
	}
	queue := slices.DeleteFunc(r.fetches[f.caller.ID], func(other *fetch) bool { return other == f })
	if r.fetches[f.caller.ID] = queue; len(queue) == 0 {
		delete(r.fetches, f.caller.ID)
	} else if len(queue) >= maxCallerFetches {
		r.requestFromPeers(queue[maxCallerFetches-1])
	}
	f.done(data, err)
}
