package operator

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/salvora/salvora/internal/core/reputation"
	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/storage"
	"github.com/salvora/salvora/internal/service/archive"
	"github.com/salvora/salvora/protocol"
)

// Status describes a validator at the start of Epoch. Balance is its account's current one.
type Status struct {
	Identity        protocol.Address `json:"identity"`
	Epoch           protocol.Epoch   `json:"epoch"`
	AsOf            time.Time        `json:"as_of"`
	Status          string           `json:"status"` // A rootchain.MembershipStatus, or "unregistered".
	Balance         protocol.Amount  `json:"balance"`
	ProtocolVersion protocol.Version `json:"protocol_version"`
	*Registration                    // Nil if unregistered.
}

// Registration is the part of a Status that comes from the registry.
type Registration struct {
	ID              protocol.ValidatorID `json:"id"`
	SeatEpoch       protocol.Epoch       `json:"seat_epoch"`
	PeerAddress     string               `json:"peer_address"`
	APIURL          string               `json:"api_url"`
	Trust           reputation.Trust     `json:"trust"`
	WorkShare       reputation.Trust     `json:"work_share"`
	Bond            protocol.Amount      `json:"bond"`
	Owner           protocol.Address     `json:"owner"`
	Earned          protocol.Amount      `json:"earned"`                 // The sum of its rewards, which go to Owner.
	NextIdentity    protocol.Address     `json:"next_identity,omitzero"` // Of a replacement of its keys that waits for its turn.
	SignaledVersion protocol.Version     `json:"signaled_version,omitzero"`
	IsOutdated      bool                 `json:"outdated"`
	IsBanned        bool                 `json:"banned"`
	HasEquivocated  bool                 `json:"equivocated"`
	Forfeit         protocol.Amount      `json:"forfeit"` // The part of Bond that it loses, by the proofs so far.
	IsExitRequested bool                 `json:"exit_requested"`
	ExitWait        string               `json:"exit_wait,omitempty"`      // Why the network still needs the seat.
	AdmissionWait   string               `json:"admission_wait,omitempty"` // Why the network cannot seat it yet.
	ArchiveWait     string               `json:"archive_wait,omitempty"`   // Why it must keep running after its exit.
	// The bond returns at the first epoch start that has reached both UnlockEpoch and UnlockTime.
	UnlockEpoch protocol.Epoch `json:"unlock_epoch,omitzero"`
	UnlockTime  time.Time      `json:"unlock_time,omitzero"`
}

func newStatus(state *rootchain.State, identity protocol.Address, balance protocol.Amount, dataDirectory string) *Status {
	status := &Status{Identity: identity, Epoch: state.Epoch, Status: "unregistered", Balance: balance, ProtocolVersion: state.ProtocolVersion}
	id, isRegistered := state.FindIdentity(identity)
	if !isRegistered {
		return status
	}
	entry := &state.Validators[id]
	m := &entry.Membership
	status.Status, status.Registration = m.Status.String(), &Registration{
		ID: id, SeatEpoch: m.SeatEpoch, PeerAddress: entry.PeerAddress, APIURL: entry.APIURL,
		Trust: entry.Trust, WorkShare: entry.WorkShare, Bond: m.Bond, IsExitRequested: m.IsExitRequested,
		IsBanned: entry.Penalty.IsBanned, HasEquivocated: entry.Penalty.HasEquivocated, Forfeit: entry.Penalty.ComputeForfeit(m.Bond),
		Owner: entry.GetOwner(), Earned: m.Earned, SignaledVersion: m.Signal.Version, IsOutdated: m.IsOutdated && m.Status != rootchain.Exited,
	}
	if entry.NextKeys != nil {
		status.NextIdentity = entry.NextKeys.Identity
	}
	if m.IsExitRequested && m.Status == rootchain.Seated {
		if err := rootchain.ExplainExitWait(state, id); err != nil {
			status.ExitWait = err.Error()
		}
	}
	if err := rootchain.CheckAdmission(state, id); err != nil && m.Status == rootchain.Waiting {
		status.AdmissionWait = err.Error()
	}
	if m.Status == rootchain.Exited && !entry.Penalty.IsBanned {
		status.UnlockEpoch = m.GetUnlockEpoch(&state.Parameters)
		status.UnlockTime = time.UnixMilli(int64(m.GetUnlockTime(&state.Parameters))).UTC()
		if !state.HasBondLockEnded(m) {
			status.UnlockEpoch = max(status.UnlockEpoch, state.Epoch+1)
		}
		if !rootchain.IsConnectionRefused(state, id) {
			if _, err := os.Stat(dataDirectory); err != nil || !archive.IsHandedOver(storage.NewUnlockedDirectory(dataDirectory), identity) {
				status.ArchiveWait = fmt.Sprintf("%s has no record that other validators have copied its archived blocks", dataDirectory)
			}
		}
	}
	return status
}

// WriteText writes a summary for a terminal.
func (s *Status) WriteText(writer io.Writer) error {
	buffer := bufio.NewWriter(writer)
	fmt.Fprintf(buffer, "Account %s holds %d\n", s.Identity, s.Balance)
	if s.Registration == nil {
		fmt.Fprintf(buffer, "It is not registered at the start of epoch %d\n", s.Epoch)
		return buffer.Flush()
	}
	fmt.Fprintf(buffer, "Validator %d is %s as of epoch %d, with trust %d and work share %d of %d, and a bond of %d\n",
		s.ID, s.Status, max(s.Epoch, s.SeatEpoch), s.Trust, s.WorkShare, reputation.MaxTrust, s.Bond)
	fmt.Fprintf(buffer, "It has earned %d; rewards and the bond go to %s\n", s.Earned, s.Owner)
	if s.NextIdentity != (protocol.Address{}) {
		fmt.Fprintf(buffer, "Its keys change to those of %s at the end of an epoch\n", s.NextIdentity)
	}
	if s.IsOutdated {
		fmt.Fprintf(buffer, "It has not reported protocol version %d; install a release that runs it, and restart\n", s.ProtocolVersion)
	} else if s.SignaledVersion > 0 {
		fmt.Fprintf(buffer, "It has signaled protocol version %d\n", s.SignaledVersion)
	}
	if s.HasEquivocated && !s.IsBanned && s.Bond > 0 {
		fmt.Fprintf(buffer, "It has signed two conflicting statements; stop any second process with its keys. That costs its seat and %d of its bond, "+
			"or more if other members of its committees do the same\n", s.Forfeit)
	}
	switch {
	case s.IsBanned:
		fmt.Fprintln(buffer, "It is banned, and its bond is forfeited")
	case s.UnlockEpoch > s.Epoch || s.ArchiveWait != "":
		switch {
		case s.ArchiveWait != "":
			fmt.Fprintf(buffer, "Keep it running until it logs %q, because %s\n", archive.LogHandedOver, s.ArchiveWait)
		case s.Epoch <= s.SeatEpoch:
			fmt.Fprintf(buffer, "Keep it running through epoch %d\n", s.SeatEpoch)
		default:
			fmt.Fprintln(buffer, "No other validator needs its archived blocks")
		}
		if s.UnlockEpoch > s.Epoch {
			fmt.Fprintf(buffer, "The bond returns no sooner than epoch %d and %s\n", s.UnlockEpoch, s.UnlockTime.Format(time.RFC3339))
		}
	case s.ExitWait != "":
		fmt.Fprintf(buffer, "Its exit waits for a joiner with a peer address, because %s; keep it running\n", s.ExitWait)
	case s.AdmissionWait != "":
		fmt.Fprintf(buffer, "Its admission waits, because %s\n", s.AdmissionWait)
	case (s.IsExitRequested || s.HasEquivocated) && s.UnlockEpoch == 0:
		fmt.Fprintln(buffer, "Its exit takes effect when its cohort moves; keep it running")
	}
	return buffer.Flush()
}
