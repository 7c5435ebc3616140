package scale

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/protocol"
)

// FaultSyntax describes the elements of Options.Faults.
const FaultSyntax = "(kill|silence|pause|stall|reboot):TARGET[+TARGET]@START[+DURATION], where TARGET is all, N%, root-leader, next-root-leader, leader-N or committee-N"

const (
	maxStartDelay = time.Second
	// A stalling machine loses a third of its time, like a virtual machine on a busy host.
	minStallDuration, maxStallDuration, maxStallInterval = 50 * time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond
)

var (
	faultPattern  = regexp.MustCompile(`^(kill|silence|pause|stall|reboot):([^@]+)@([^+-]+)(?:\+([^-]+))?$`)
	targetPattern = regexp.MustCompile(`^(?:(\d{1,2})%|all|(?:next-)?root-leader|(?:leader|committee)-(\d{1,4}))$`)
)

// fault stops validators. A kill resets the connections of clients and is permanent. Silence drops
// all packets from and to a validator. A pause defers its events, and a stall is many short pauses. A reboot drops the unsynced writes, and
// starts a new process within maxStartDelay of its end. Recovery from the disk takes no time.
type fault struct {
	action          string
	targets         []string
	start, duration time.Duration // From the start of the load. A duration of 0 is permanent.
}

func parseFault(text string, shardCount int) (f fault, err error) {
	match := faultPattern.FindStringSubmatch(text)
	if match == nil || match[1] == "kill" && match[4] != "" || match[1] == "reboot" && match[4] == "" {
		return f, fmt.Errorf("fault is %q, expected %s; a kill has no duration, and a reboot has one", text, FaultSyntax)
	}
	f.action, f.targets = match[1], strings.Split(match[2], "+")
	for _, target := range f.targets {
		if !targetPattern.MatchString(target) || !strings.HasSuffix(target, "%") && getTargetNumber(target) >= shardCount {
			return f, fmt.Errorf("fault target is %q, expected %s, with committees from 0 to %d", target, FaultSyntax, shardCount-1)
		}
	}
	if f.start, err = time.ParseDuration(match[3]); err == nil && match[4] != "" {
		f.duration, err = time.ParseDuration(match[4])
	}
	return f, err
}

// getTargetNumber returns the N of a valid target, or 0 if it has none.
func getTargetNumber(target string) int {
	match := targetPattern.FindStringSubmatch(target)
	number, _ := strconv.Atoi(match[1] + match[2])
	return number
}

// selectTargets resolves roles at the newest root state. A share fills up the earlier targets at random.
func (f *fault) selectTargets(n *network) (ids []protocol.ValidatorID) {
	update, run := n.getNewestRoot(), uint64(1)
	root := update.State
	if update.Block != nil && update.Block.Header.Epoch == root.Epoch {
		run = (update.Block.Header.View + 2).GetRun() // The current view is about two ahead of the final one.
	}
	for _, target := range f.targets {
		switch number := getTargetNumber(target); {
		case target == "all":
			ids = drawValidators(rand.New(rand.NewPCG(0, 0)), ids, len(n.machines), 1)
		case target == "root-leader":
			ids = append(ids, root.Assignment.GetRootLeader(run))
		case target == "next-root-leader":
			ids = append(ids, root.Assignment.GetRootLeader(run+1))
		case strings.HasPrefix(target, "leader"):
			ids = append(ids, root.Shards[number].Term.Leader)
		case strings.HasPrefix(target, "committee"):
			ids = append(ids, root.Shards[number].Term.Committee.Members...)
		default:
			ids = drawValidators(rand.New(rand.NewPCG(n.options.Seed, uint64(f.start))), ids, len(n.machines), float64(number)/100)
		}
	}
	return ids
}

// drawValidators appends distinct random validators to ids until they are the given share of validatorCount.
func drawValidators(random *rand.Rand, ids []protocol.ValidatorID, validatorCount int, share float64) []protocol.ValidatorID {
	for _, index := range random.Perm(validatorCount) {
		if id := protocol.ValidatorID(index); len(ids) < int(math.Round(share*float64(validatorCount))) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// resetDelay is the time in which the end of a killed process's connections reaches distant peers.
const resetDelay = 100 * time.Millisecond

func (f *fault) applyFault(n *network) {
	for _, id := range f.selectTargets(n) {
		m := n.machines[id]
		if !m.node.IsRunning() {
			continue
		}
		switch f.action {
		case "kill":
			m.node.Crash()
			m.reconnectionTime, m.resetTime = math.MaxInt64, n.elapsed+resetDelay
		case "reboot":
			m.rebootMachine(f.duration + time.Duration(m.world.Random().Int64N(int64(maxStartDelay))))
			continue
		case "stall":
			m.stallRepeatedly(m.world.Elapsed() + cmp.Or(f.duration, math.MaxInt64/2))
			continue
		case "silence":
			m.isSilent, m.reconnectionTime = true, math.MaxInt64
			if f.duration > 0 {
				m.reconnectionTime = n.elapsed + f.duration
			}
		default:
			m.node.Pause()
		}
		if f.duration > 0 {
			m.world.After(f.duration, func() {
				m.isSilent = false
				m.node.Resume()
			})
		}
	}
}

func (m *machine) stallRepeatedly(endTime time.Duration) {
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(m.world.Random().Int64N(int64(limit))) }
	m.world.After(drawDuration(maxStallInterval), func() {
		if m.world.Elapsed() >= endTime || !m.node.IsRunning() {
			return
		}
		m.node.Pause()
		m.world.After(minStallDuration+drawDuration(maxStallDuration-minStallDuration), func() {
			m.node.Resume()
			m.stallRepeatedly(endTime)
		})
	})
}
