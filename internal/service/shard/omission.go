package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/rootchain"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/codec"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// omittedHeaderSubmitters is the expected number of members that submit an omitted header themselves, in
// case the leader withholds it from the root.
const omittedHeaderSubmitters = 8

// OmittedHeader shows a committee that a block is certified, so that the root, and not
// the leader, delays the shard.
type OmittedHeader struct {
	Certified protocol.CertifiedHeader
}

// Kind implements host.Message.
func (*OmittedHeader) Kind() host.Kind { return KindOmittedHeader }

// Code implements codec.Value.
func (m *OmittedHeader) Code(c *codec.Codec) { m.Certified.Code(c) }

// omissionTracker keeps root leaders that omit headers from ending the terms of honest shard leaders. The
// root's own progress deadline still applies.
type omissionTracker struct {
	// headers holds this leader's certified headers until they are final or sent: at most one pipeline
	// for each of two terms.
	headers []ownHeader
	// received holds the leader's headers that this member will submit, unless the root is merely late.
	received []receivedHeader
	// The submitters are drawn once for each term, because each needs a connection to every root leader.
	drawnTerm   protocol.TermNumber
	isSubmitter bool
}

type receivedHeader struct {
	certified *protocol.CertifiedHeader
	dueTime   protocol.Timestamp // A root block built from then on should hold the header.
}

func (t *omissionTracker) addReceived(env *environment, term *rootchain.Term, certified *protocol.CertifiedHeader) {
	if t.drawnTerm != term.Number {
		t.drawnTerm, t.isSubmitter = term.Number, env.Loop.Random().IntN(term.Committee.Size()) < omittedHeaderSubmitters
	}
	if t.isSubmitter {
		dueTime := env.root.Timestamp.Add(env.Loop.Elapsed() - env.rootArrival + env.parameters.RootInterval)
		t.received = bounded.Append(t.received, receivedHeader{certified, dueTime}, protocol.MaxPipelineDepth)
	}
}

// submitReceived sends nothing while the root stalls. All committees would send at once, and their copies
// would keep each next root leader too busy to end the stall.
func (t *omissionTracker) submitReceived(env *environment, record *rootchain.ShardRecord) {
	var items protocol.RootBody
	t.received = slices.DeleteFunc(t.received, func(header receivedHeader) bool {
		isDue := env.root.Timestamp >= header.dueTime
		if isDue && header.certified.Header.Height > record.Head.Height {
			items.Headers = append(items.Headers, header.certified)
		}
		return isDue
	})
	if len(items.Headers) > 0 {
		env.SubmitToRoot(&items)
	}
}

type ownHeader struct {
	certified *protocol.CertifiedHeader
	proposed  time.Duration
}

// observeTick sends the committee the headers for which its members are about to time this leader out.
func (t *omissionTracker) observeTick(env *environment, record *rootchain.ShardRecord) {
	t.submitReceived(env, record)
	t.headers = slices.DeleteFunc(t.headers, func(own ownHeader) bool {
		header := &own.certified.Header
		if header.Height <= record.Head.Height || header.Term < record.Term.Number {
			return true
		}
		dueTicks := progressTicks - responseTicks
		if env.root.Timestamp.Sub(record.ProgressTime) < env.parameters.IdleBlockInterval { // Otherwise the pipeline may be filling.
			dueTicks += countExtraTicks(int(header.TransferCount))
		}
		isDue := header.Term == record.Term.Number && env.Loop.Elapsed()-own.proposed >= time.Duration(dueTicks)*env.getTickInterval()
		if isDue {
			env.Loop.Send(&OmittedHeader{Certified: *own.certified}, record.Term.Committee.Members...)
		}
		return isDue
	})
}

func handleOmittedHeader(r *replica, from protocol.ValidatorID, message *OmittedHeader) error {
	term, header := &r.getRecord().Term, &message.Certified.Header
	if from != term.Leader || header.Term != term.Number || !r.watchdog.progress.isPending(header.Height) {
		return nil
	}
	items := &protocol.RootBody{Headers: []*protocol.CertifiedHeader{&message.Certified}}
	if err := r.root.VerifySignatures(r.Signer.BLS(), items); err != nil {
		return fmt.Errorf("omitted header at height %d: %w", header.Height, err)
	}
	r.watchdog.progress.observeCertificate(header.Height)
	r.omissions.addReceived(r.environment, term, &message.Certified)
	return nil
}
