package scale

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host/hosttest"
	"github.com/salvora/salvora/internal/service/rootnode"
)

// timeSlice is the CPU time that one thread gets before the next ready thread's turn.
const timeSlice = 500 * time.Microsecond

// processor is a machine's CPU, which its threads share in round-robin order. A callback runs in no
// time, but each of its effects, and the thread's next callback, waits for the CPU time charged before it.
type processor struct {
	world        *hosttest.World
	cores        float64 // 0 means unlimited.
	costFactor   float64
	current      *thread // Whose callback is running, or nil.
	readyThreads []*thread
	busyCount    int // Of the cores.
	usedTime     time.Duration
	// While priorityThread, which may be nil, is busy, the other threads start no callback.
	priorityThread *thread
	yieldedThreads []*thread
}

// thread is an event loop or one background task.
type thread struct {
	processor     *processor
	callbacks     []func()
	steps         []step
	unpaidTime    time.Duration // The sum of the costs of steps.
	isBusy        bool
	isLoop        bool
	nextYieldTime time.Duration
	yieldCount    int
}

// step is CPU time, and the optional effect that follows it.
type step struct {
	cost   time.Duration
	effect func()
}

// addWork charges cost to the running callback.
func (p *processor) addWork(cost time.Duration) { p.runAfterWork(cost, nil) }

// runAfterWork calls effect once the running callback's earlier work and cost are paid for.
func (p *processor) runAfterWork(cost time.Duration, effect func()) {
	cost = time.Duration(float64(cost) * p.costFactor)
	p.usedTime += cost
	t := p.current
	if t == nil || p.cores == 0 || cost == 0 && len(t.steps) == 0 {
		if effect != nil {
			effect()
		}
		return
	}
	t.unpaidTime += cost
	if last := len(t.steps) - 1; last >= 0 && t.steps[last].effect == nil {
		t.steps[last] = step{t.steps[last].cost + cost, effect}
	} else {
		t.steps = append(t.steps, step{cost, effect})
	}
}

// scaleTime returns the time in which one thread alone gets cpuTime.
func (p *processor) scaleTime(cpuTime time.Duration) time.Duration {
	if cpuTime == 0 {
		return 0
	}
	return time.Duration(float64(cpuTime) / min(p.cores, 1))
}

func (p *processor) startSlices() {
	for len(p.readyThreads) > 0 && p.busyCount < int(math.Ceil(p.cores)) {
		t := bounded.PopFront(&p.readyThreads)
		cost := min(t.steps[0].cost, timeSlice)
		p.busyCount++
		p.world.After(p.scaleTime(cost), func() {
			p.busyCount--
			t.steps[0].cost, t.unpaidTime = t.steps[0].cost-cost, t.unpaidTime-cost
			t.continueWork()
		})
	}
}

// runCallback runs callback after the thread's earlier ones. It must not be called from a callback.
func (t *thread) runCallback(callback func()) {
	if t.callbacks = append(t.callbacks, callback); !t.isBusy {
		t.continueWork()
	}
}

// continueWork runs effects and callbacks until the thread is idle or needs CPU time.
func (t *thread) continueWork() {
	p := t.processor
	t.isBusy = true
	for len(t.steps) > 0 && t.steps[0].cost == 0 {
		if effect := bounded.PopFront(&t.steps).effect; effect != nil {
			effect()
		}
	}
	for len(t.steps) == 0 && len(t.callbacks) > 0 {
		if t.yieldToPriority() {
			p.startSlices()
			return
		}
		p.current = t
		bounded.PopFront(&t.callbacks)()
		p.current = nil
	}
	if t.isBusy = len(t.steps) > 0; t.isBusy {
		p.readyThreads = append(p.readyThreads, t)
	}
	for t == p.priorityThread && !t.isBusy && len(p.yieldedThreads) > 0 {
		p.yieldedThreads[0].endYield()
	}
	p.startSlices()
}

// yieldToPriority models the priorityGate of package node, and reports whether the thread has to wait.
func (t *thread) yieldToPriority() bool {
	p := t.processor
	if first := p.priorityThread; first == nil || first == t || !first.isBusy || !t.isLoop || p.world.Elapsed() < t.nextYieldTime {
		return false
	}
	p.yieldedThreads = append(p.yieldedThreads, t)
	yieldCount := t.yieldCount
	p.world.After(rootnode.MaxPriorityDelay, func() {
		if t.yieldCount == yieldCount {
			t.nextYieldTime = p.world.Elapsed() + rootnode.MaxPriorityDelay
			t.endYield()
		}
	})
	return true
}

func (t *thread) endYield() {
	t.yieldCount++
	t.processor.yieldedThreads = slices.DeleteFunc(t.processor.yieldedThreads, func(other *thread) bool { return other == t })
	t.continueWork()
}
