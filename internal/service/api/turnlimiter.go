package api

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/salvora/salvora/internal/service/query"
)

// turnLimiter bounds the rate of one kind of call for the whole node, and serves the clients in turn. It delays a call
// instead of refusing it, because a refusal costs about as much and is repeated at once. It is safe for concurrent use.
type turnLimiter struct {
	callKind       string
	maxClientCalls int // That may wait.
	limiter        *rate.Limiter
	turn           *semaphore.Weighted // Semaphores admit their waiters in arrival order.

	mutex   sync.Mutex
	clients map[string]*waitingClient // Bounded by the concurrent calls.
}

type waitingClient struct {
	turn      *semaphore.Weighted
	callCount int
}

func newTurnLimiter(callKind string, callsPerSecond, maxClientCalls int) *turnLimiter {
	return &turnLimiter{
		callKind: callKind, maxClientCalls: maxClientCalls, limiter: rate.NewLimiter(rate.Limit(callsPerSecond), callsPerSecond),
		turn: semaphore.NewWeighted(1), clients: make(map[string]*waitingClient),
	}
}

// awaitTurn waits for the earlier calls of client, and before each of them for at most one call of every other client.
// The call counts as weight calls.
func (l *turnLimiter) awaitTurn(ctx context.Context, client string, weight int) error {
	waiting, isAdmitted := l.addCalls(client, 1)
	defer l.addCalls(client, -1)
	if !isAdmitted {
		return fmt.Errorf("%w: the node takes %d %s a second, and %d of this client already waits", query.ErrBusy, l.limiter.Burst(), l.callKind, l.maxClientCalls)
	}
	for _, turn := range []*semaphore.Weighted{waiting.turn, l.turn} {
		if err := turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer turn.Release(1)
	}
	if err := l.limiter.WaitN(ctx, min(weight, l.limiter.Burst())); err != nil {
		return fmt.Errorf("%w: the node takes %d %s a second: %w", query.ErrBusy, l.limiter.Burst(), l.callKind, err)
	}
	return nil
}

func (l *turnLimiter) addCalls(client string, count int) (_ *waitingClient, isWithinLimit bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	waiting := l.clients[client]
	if waiting == nil {
		waiting = &waitingClient{turn: semaphore.NewWeighted(1)}
		l.clients[client] = waiting
	}
	if waiting.callCount += count; waiting.callCount == 0 {
		delete(l.clients, client)
	}
	return waiting, waiting.callCount <= l.maxClientCalls
}
