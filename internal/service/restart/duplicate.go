package restart

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/core/voting"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/crypto"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// ErrDuplicateProcess stops a validator whose keys an older process is using.
var ErrDuplicateProcess = errors.New("another process is running with the keys in key_file")

// Kinds of the messages that carry leases.
const (
	KindLeaseRenewal = host.KindBaseShard - 2 - iota
	KindLeaseReport
	KindLeaseQuery
)

const (
	// LeaseInterval is the time between two renewals.
	LeaseInterval = time.Second
	leaseDuration = 2 * LeaseInterval
	// minChallengeDuration is the time for another process to receive this one's lease, and to sign its ID.
	minChallengeDuration = 3 * LeaseInterval
	// challengeRounds, plus half of minChallengeDuration, exceed the chain time that faulty leaders can make final at once.
	challengeRounds = 6
	// witnessDuration is how long a witness remembers a lease. It outlasts the renewals of an overloaded process.
	witnessDuration = 15 * LeaseInterval
	// maxLeaseWait bounds the effect of replayed leases that were signed while the clock was ahead.
	maxLeaseWait = time.Minute
	witnessCount = 4
	// storedLeaseCount is the number of processes that a witness remembers for one validator.
	storedLeaseCount = 2
)

// LeaseRenewal shows a witness that a process runs.
type LeaseRenewal struct{ protocol.Lease }

// Kind implements host.Message.
func (*LeaseRenewal) Kind() host.Kind { return KindLeaseRenewal }

// LeaseReport returns the leases of several processes to their validator.
type LeaseReport struct{ Leases []protocol.Lease }

// Kind implements host.Message.
func (*LeaseReport) Kind() host.Kind { return KindLeaseReport }

// Code implements codec.Value.
func (r *LeaseReport) Code(c *codec.Codec) { codec.List(c, &r.Leases, storedLeaseCount) }

// duplicateDetector finds another process with this validator's keys, on any machine.
//
// Each process renews a signed lease at its witnesses, some root relays of its group. A witness that sees two
// processes of one validator reports both leases. A new process exits once an older one has signed its ID, which
// proves that both run. It signs nothing for challengeDuration after the first report, whatever the clocks say, and
// until every connected witness shows that the other lease is old and no longer renewed. No peer can forge a lease, so the wait ends.
// A restart needs no wait for the leases that were signed under the same lock.
type duplicateDetector struct {
	loop   host.Host
	signer *voting.Signer
	config *Config
	// onRenewal receives each validator that renews a lease at this one.
	onRenewal func(protocol.ValidatorID)

	own protocol.Lease
	// log holds the timestamp of the last lease, and caughtUpTime: that of the last one of a process that had caught up.
	log          recordLog
	caughtUpTime protocol.Timestamp
	// predecessorTime bounds the timestamps of the leases that earlier processes have signed under this lock. A later
	// one with the same LockID comes from a clone of this machine.
	predecessorTime protocol.Timestamp
	// replayLimit bounds the timestamps that do not count as renewals, because a faulty witness may have kept them. It is the
	// last time at which this data directory had the only process, and at most about the head's, because the local clock may be wrong.
	replayLimit       protocol.Timestamp
	challengeDuration time.Duration
	// renewalEnd is challengeDuration after a witness last reported a renewal by another process.
	renewalEnd time.Duration
	// awaited holds that witness and the others, until each answers after renewalEnd. One alone may be faulty, or a duplicate itself.
	awaited []protocol.ValidatorID
	// renewalTimes is otherTimes for the reports of witnesses, which those of other peers may precede.
	renewalTimes map[uint64]protocol.Timestamp
	// otherTimes holds the newest timestamp of each other process, by its ID. Only this validator's key can add an
	// entry. The first arrived at detectionTime.
	otherTimes    map[uint64]protocol.Timestamp
	detectionTime time.Duration
	// suspicionEnd is later than now if the observed lease was current or renewed at the latest report. Only further reports clear it
	// early, because the other process may have taken the connection to the witness.
	suspicionEnd time.Duration
	// witnessed holds the recent leases of each validator at most.
	witnessed map[protocol.ValidatorID][]witnessedLease
}

type witnessedLease struct {
	protocol.Lease
	expiryTime time.Duration
}

func newDuplicateDetector(config *Config, hasLostVotes bool, onRenewal func(protocol.ValidatorID)) *duplicateDetector {
	loop, log := config.Loop, recordLog{fs: config.Data, name: leaseFile}
	leaseTime, caughtUpTime := log.readLast()
	if leaseTime == 0 || hasLostVotes { // The log is as old as the other data.
		leaseTime = uint64(loop.Now())
	}
	d := &duplicateDetector{
		loop: loop, signer: config.Signer, config: config, onRenewal: onRenewal, log: log, caughtUpTime: protocol.Timestamp(caughtUpTime),
		witnessed: map[protocol.ValidatorID][]witnessedLease{}, renewalTimes: map[uint64]protocol.Timestamp{}, otherTimes: map[uint64]protocol.Timestamp{},
		own:               protocol.Lease{ProcessID: loop.Random().Uint64(), LockID: config.LockID, StartTime: loop.Now()},
		replayLimit:       min(protocol.Timestamp(caughtUpTime), config.Chain.GetHead().Timestamp.Add(leaseDuration)),
		predecessorTime:   protocol.Timestamp(leaseTime),
		challengeDuration: max(minChallengeDuration, minChallengeDuration/2+challengeRounds*config.Chain.GetHead().Parameters.RootInterval),
	}
	host.Handle(loop, func(from protocol.ValidatorID, renewal *LeaseRenewal) error {
		return d.handleRenewal(from, renewal, false)
	})
	host.Handle(loop, func(from protocol.ValidatorID, query *LeaseQuery) error {
		return d.handleRenewal(from, (*LeaseRenewal)(query), true)
	})
	return d
}

// signLease returns false after Host.Fail.
func (d *duplicateDetector) signLease() bool {
	if d.own.Timestamp = d.loop.Now(); d.own.HasCaughtUp && !d.own.IsReturning {
		d.caughtUpTime = d.own.Timestamp
	}
	if !d.config.checkDisk(d.log.appendRecord(uint64(d.own.Timestamp), uint64(d.caughtUpTime))) {
		return false
	}
	d.signer.SignLease(&d.own)
	return true
}

// ListWitnesses returns the first of the relays of self. In a small network those are too few, so the collectors of opening's epoch follow.
func ListWitnesses(opening *rootchain.State, relays []protocol.ValidatorID, self protocol.ValidatorID) (witnesses []protocol.ValidatorID) {
	for _, id := range slices.Concat(relays, ListCollectors(opening)) {
		if id != self && len(witnesses) < witnessCount && !slices.Contains(witnesses, id) {
			witnesses = append(witnesses, id)
		}
	}
	return witnesses
}

func (d *duplicateDetector) listWitnesses() []protocol.ValidatorID {
	return ListWitnesses(d.config.Chain.GetOpening(), d.config.Chain.ListRelays(), d.signer.ID())
}

func (d *duplicateDetector) renewLease() {
	if !d.signLease() {
		return
	}
	d.loop.Send(&LeaseRenewal{d.own}, d.listWitnesses()...)
	d.queryAwaited()
}

// queryAwaited gets an answer even from a witness that has forgotten the other lease, or is none in this epoch.
func (d *duplicateDetector) queryAwaited() {
	if d.loop.Elapsed() < d.suspicionEnd {
		d.loop.Send(&LeaseQuery{d.own}, d.awaited...)
	}
}

func (d *duplicateDetector) handleRenewal(from protocol.ValidatorID, renewal *LeaseRenewal, mustReport bool) error {
	d.onRenewal(from)
	now := d.loop.Elapsed()
	others := slices.DeleteFunc(d.witnessed[from], func(old witnessedLease) bool {
		return old.ProcessID == renewal.ProcessID || now > old.expiryTime || d.areKeysDifferent(from, &old.Lease, &renewal.Lease)
	})
	// Either process may hold the connection that carries the report.
	if len(others) > 0 {
		d.loop.Send(&LeaseReport{[]protocol.Lease{others[len(others)-1].Lease, renewal.Lease}}, from)
	} else if mustReport {
		d.loop.Send(&LeaseReport{[]protocol.Lease{renewal.Lease}}, from)
	}
	d.witnessed[from] = bounded.Append(others, witnessedLease{renewal.Lease, now + witnessDuration}, storedLeaseCount)
	return nil
}

// areKeysDifferent reports whether validator id has replaced its keys between two leases. Its process would take a report of the
// other key's lease for a forgery. The head may have either key.
func (d *duplicateDetector) areKeysDifferent(id protocol.ValidatorID, first, second *protocol.Lease) bool {
	head := d.config.Chain.GetHead()
	if int(id) >= len(head.Validators) {
		return false
	}
	entry := &head.Validators[id]
	if entry.NextKeys == nil && entry.RetiredKeys == nil && d.config.Chain.GetProvedPosition().Epoch <= head.Epoch {
		return false // The transport knows one key of id, so an ordinary restart costs no signature check.
	}
	hasHeadKey := func(lease *protocol.Lease) bool {
		return crypto.VerifySignature(entry.Identity, head.Network.LeaseMessage(lease), lease.Signature)
	}
	return hasHeadKey(first) != hasHeadKey(second)
}

func (d *duplicateDetector) handleReport(from protocol.ValidatorID, report *LeaseReport) error {
	isAwaited := d.loop.Elapsed() < d.suspicionEnd && slices.Contains(d.awaited, from)
	isWitness := isAwaited || slices.Contains(d.listWitnesses(), from)
	hasOtherLease := false
	for _, other := range report.Leases {
		if other.ProcessID == d.own.ProcessID || other.LockID == d.own.LockID && other.Timestamp <= d.predecessorTime {
			continue
		}
		if !crypto.VerifySignature(d.signer.GetIdentity(), d.config.Chain.GetHead().Network.LeaseMessage(&other), other.Signature) {
			return fmt.Errorf("lease of process %x: %w", other.ProcessID, protocol.ErrInvalidSignature)
		}
		isOlder := cmp.Or(cmp.Compare(other.StartTime, d.own.StartTime), cmp.Compare(other.ProcessID, d.own.ProcessID)) < 0
		if other.HasCaughtUp != d.own.HasCaughtUp { // The start times come from different clocks.
			isOlder = other.HasCaughtUp
		} else if other.IsReturning != d.own.IsReturning {
			isOlder = d.own.IsReturning
		}
		hasOtherLease = true
		d.recordLease(&other, from, isWitness)
		if isOlder && other.ObservedID == d.own.ProcessID {
			d.loop.Fail(fmt.Errorf("%w since %s; stop it first, because conflicting votes would cost the seat and part of the bond",
				ErrDuplicateProcess, other.StartTime.Time().Format(time.RFC3339)))
			return nil
		}
	}
	switch now := d.loop.Elapsed(); {
	case !isAwaited && !hasOtherLease:
	case now < d.renewalEnd || d.isCurrent(d.otherTimes[d.own.ObservedID]):
		d.suspicionEnd = now + witnessDuration
	default:
		if d.awaited = slices.DeleteFunc(d.awaited, func(id protocol.ValidatorID) bool { return id == from }); !slices.ContainsFunc(d.awaited, d.config.isConnected) {
			d.suspicionEnd = 0
		}
	}
	return nil
}

func (d *duplicateDetector) isCurrent(timestamp protocol.Timestamp) bool {
	return d.loop.Now().Sub(timestamp).Abs() < leaseDuration
}

// recordLease takes a verified lease of another process. A process whose lease is current keeps ObservedID, so that
// replayed leases cannot take it.
func (d *duplicateDetector) recordLease(other *protocol.Lease, from protocol.ValidatorID, isFromWitness bool) {
	if len(d.otherTimes) == 0 {
		d.detectionTime = d.loop.Elapsed()
	}
	if other.Timestamp > d.otherTimes[other.ProcessID] {
		if d.otherTimes[other.ProcessID] = other.Timestamp; d.isCurrent(other.Timestamp) || !d.isCurrent(d.otherTimes[d.own.ObservedID]) {
			d.own.ObservedID = other.ProcessID
		}
	}
	if isFromWitness && other.Timestamp > max(d.replayLimit, d.renewalTimes[other.ProcessID]) {
		d.renewalTimes[other.ProcessID], d.renewalEnd = other.Timestamp, d.loop.Elapsed()+d.challengeDuration
		d.awaited = slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.listWitnesses(), []protocol.ValidatorID{from}))))
		d.loop.After(d.challengeDuration, d.queryAwaited)
	}
}

func (d *duplicateDetector) hasDuplicate() bool {
	waitTime := d.loop.Elapsed() - d.detectionTime
	return len(d.otherTimes) > 0 && waitTime < d.challengeDuration || d.loop.Elapsed() < d.suspicionEnd && waitTime < maxLeaseWait
}
