package ingress

import (
	"fmt"
	"slices"

	"github.com/salvora/salvora/internal/core/receipt"
	"github.com/salvora/salvora/internal/schedule"
	"github.com/salvora/salvora/protocol"
)

// router sends the requests that this node cannot serve to members of their committees, and verifies the answers.
type router struct {
	*table
	routes []memberRoute // By shard.
}

// memberRoute is the route to the committee of epoch; nil until it is used.
type memberRoute struct {
	*route
	epoch protocol.Epoch
}

func (r *router) routeRequest(request *request) {
	request.stage = stageRouted
	known := r.getRoute(request.Shard)
	for e := range request.listOpenEntries() {
		known.queueEntry(e)
	}
	known.sendUnsent()
}

// getRoute returns the route to the current committee of shard. Messages to an earlier one keep their timeouts.
func (r *router) getRoute(shard protocol.ShardID) *route {
	known, term := &r.routes[shard], &r.getRoot().Shards[shard].Term
	if known.route == nil {
		known.route = newRoute(r.environment, nil)
		known.isNeeded = func(e *entry) bool { return e.isOpen }
		known.sendMessage, known.isPerRequest = r.sendSubmit, true
	}
	if known.paths == nil || known.epoch != term.Epoch {
		peers := r.listCandidates(term.Committee, r.Self)
		if len(peers) == 0 || term.Committee.HasMember(r.Self) {
			peers = append(peers, r.Self) // It may catch up before any other member.
		}
		known.paths, known.epoch = newRoute(r.environment, peers).paths, term.Epoch
	}
	return known.route
}

// listCandidates returns the members that suit a route (L2), in random order, without this node and excluded.
func (env *environment) listCandidates(committee *protocol.Committee, excluded protocol.ValidatorID) []protocol.ValidatorID {
	candidates := schedule.OrderCandidates(env.getRoot(), committee, env.Loop.Random().Uint64())
	return slices.DeleteFunc(candidates, func(id protocol.ValidatorID) bool { return id == env.Self || id == excluded })
}

func (r *router) sendSubmit(peer protocol.ValidatorID, id uint64, entries []*entry) {
	for _, e := range entries {
		e.member = peer
	}
	request := entries[0].request
	submit := &Submit{ID: id, RequestOptions: request.RequestOptions, Timeout: max(request.deadline-r.Loop.Elapsed(), 0), Transfers: listTransfers(entries)}
	submit.After = receipt.SelectTokens(request.After, request.Shard)
	r.Loop.Send(submit, peer)
}

func (r *router) handleNotification(from protocol.ValidatorID, notification *Notification) error {
	if len(r.entries) == 0 {
		return nil
	}
	return r.View.ProcessAnswer(from, notification, notification.Final, func() error { return r.applyNotification(from, notification) })
}

// scheduleResend sends a refused entry again after one delay target. No member holds it, so it awaits no result.
func (r *router) scheduleResend(e *entry) {
	if e.member = r.Self; e.messageID == 0 {
		return
	}
	e.messageID = 0
	r.Loop.After(delayTargetRounds*r.Parameters.RootInterval, func() {
		known := r.getRoute(e.request.Shard)
		if !known.hasUnsent() { // The entries of one Notification then share a message.
			r.Loop.Post(known.sendUnsent)
		}
		known.queueEntry(e)
	})
}

// applyNotification takes a proof from any peer, and a claim only from the member that was asked last. A refusal
// reaches the client, whose next attempt goes to another member (L7).
func (r *router) applyNotification(from protocol.ValidatorID, notification *Notification) (err error) {
	for _, event := range notification.Events {
		e := r.findEntry(true, r.Self, notification.Stream, event.Key, event.BodyHash)
		switch {
		case e == nil:
		case event.Proof == nil:
			if e.request.stage != stageRouted || e.member != from {
				continue
			}
			if event.Status != receipt.StatusPending {
				r.getRoute(e.request.Shard).demotePeer(from)
			}
			// This node has made every check that a member makes before it answers StatusInvalid.
			if event.Status == receipt.StatusInvalid || event.Status != receipt.StatusPending && e.request.isUnattended() {
				r.scheduleResend(e)
				continue
			}
			event.Reason = receipt.SanitizeReason(event.Reason)
			r.reportEvent(e, nil, event)
		case notification.Final == nil:
			return fmt.Errorf("%w: transfer proof without a header proof", protocol.ErrInvalidProof)
		default:
			if event.Result, err = event.Proof.Verify(notification.Final, &e.Subject); err != nil {
				return err
			}
			r.reportEvent(e, notification.Final, event)
		}
	}
	return nil
}
