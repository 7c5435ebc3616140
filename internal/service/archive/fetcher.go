package archive

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/protocol"
)

const (
	// hedgeDelay is the silence after which a fetch also asks the next candidate (L7), and sendingDelay the
	// same wait for an announced segment.
	hedgeDelay   = 400 * time.Millisecond
	sendingDelay = 2 * time.Second
	fetchTimeout = 15 * time.Second
	// referrerCount is the number of random validators that are asked for holders which the directory lacks.
	referrerCount = 16
)

// fetcher finds segments for this validator's clients.
type fetcher struct {
	*environment
	attempts map[Envelope]*attempt
}

// candidate is a validator to ask, and the first hop toward it.
type candidate struct{ holder, firstHop protocol.ValidatorID }

type fetch struct {
	query protocol.SegmentQuery
	done  func([]byte, error)
	// queues holds the candidates by who named them. The queues take turns, so a false referral delays little.
	queues      [][]candidate
	asked       map[candidate]bool
	envelopes   []Envelope
	deadline    time.Duration
	answerTime  time.Duration // Until which an answer to an open attempt is expected.
	cancelTimer func()
}

type attempt struct {
	*fetch
	candidate   candidate
	isAnnounced bool
}

func newFetcher(env *environment) *fetcher {
	return &fetcher{environment: env, attempts: make(map[Envelope]*attempt)}
}

func (r *fetcher) startFetch(query protocol.SegmentQuery, done func([]byte, error)) {
	requestFromPeers := func() {
		f := &fetch{query: query, done: done, asked: make(map[candidate]bool), deadline: r.Loop.Elapsed() + fetchTimeout, cancelTimer: func() {}}
		if r.root != nil && (query.Height > 0 || !isExpired(query.Timestamp, r.root.Timestamp)) {
			r.addCandidates(f, r.directory.listHolders(query))
			r.addCandidates(f, drawPeers(r.root, r.Loop.Random(), referrerCount))
		}
		r.requestFromNextHolder(f)
	}
	file := r.store.findFile(query)
	if file == nil {
		requestFromPeers()
		return
	}
	r.store.readFile(file, func(data []byte) {
		if data == nil {
			requestFromPeers()
		} else {
			done(data, nil)
		}
	})
}

// addCandidates queues one path to each holder before a second path to any.
func (r *fetcher) addCandidates(f *fetch, holders []protocol.ValidatorID) {
	var byRank [relayCount][]candidate
	for _, holder := range holders {
		switch {
		case holder == r.Self || int(holder) >= len(r.root.Validators):
		case isReachable(r.root, holder):
			byRank[0] = append(byRank[0], candidate{holder, holder})
		default:
			relays := selectRelays(r.root, holder)
			if slices.Contains(relays, r.Self) {
				relays = []protocol.ValidatorID{holder}
			}
			for rank, index := range r.Loop.Random().Perm(len(relays)) {
				byRank[rank] = append(byRank[rank], candidate{holder, relays[index]})
			}
		}
	}
	f.queues = append(f.queues, slices.Concat(byRank[:]...))
}

func (f *fetch) takeCandidate() (candidate, bool) {
	for len(f.queues) > 0 {
		queue := slices.DeleteFunc(f.queues[0], func(c candidate) bool { return f.asked[c] })
		if f.queues = f.queues[1:]; len(queue) > 0 {
			f.queues, f.asked[queue[0]] = append(f.queues, queue[1:]), true
			return queue[0], true
		}
	}
	return candidate{}, false
}

func (r *fetcher) requestFromNextHolder(f *fetch) {
	now := r.Loop.Elapsed()
	switch next, found := f.takeCandidate(); {
	case now >= f.deadline || !found && now >= f.answerTime:
		r.finishFetch(f, nil, fmt.Errorf("%w: no holder has returned %s", ErrNotFound, f.query))
		return
	case found:
		envelope := Envelope{ID: r.Loop.Random().Uint64(), Requester: r.Self, Holder: next.holder}
		r.attempts[envelope], f.envelopes = &attempt{fetch: f, candidate: next}, append(f.envelopes, envelope)
		f.answerTime = max(f.answerTime, now+hedgeDelay)
		r.Loop.Send(&Request{Envelope: envelope, Query: f.query}, next.firstHop)
	}
	r.scheduleNext(f, hedgeDelay)
}

func (r *fetcher) scheduleNext(f *fetch, delay time.Duration) {
	f.cancelTimer()
	f.cancelTimer = r.Loop.After(delay, func() { r.requestFromNextHolder(f) })
}

func (r *fetcher) handleResponse(response *Response) {
	a := r.attempts[response.Envelope]
	if a == nil {
		return
	}
	switch response.Result {
	case ResultSegment:
		r.finishFetch(a.fetch, response.Segment, nil)
	case ResultSending:
		if !a.isAnnounced {
			a.isAnnounced, a.answerTime = true, a.deadline
			r.scheduleNext(a.fetch, sendingDelay)
		}
	case ResultBusy: // The running timer paces the retry.
		delete(r.attempts, response.Envelope)
		a.queues, a.asked[a.candidate] = append(a.queues, []candidate{a.candidate}), false
	case ResultMissing:
		delete(r.attempts, response.Envelope)
		r.addCandidates(a.fetch, response.Holders)
		r.requestFromNextHolder(a.fetch)
	}
}

func (r *fetcher) finishFetch(f *fetch, data []byte, err error) {
	f.cancelTimer()
	for _, envelope := range f.envelopes {
		delete(r.attempts, envelope)
	}
	f.done(data, err)
}
