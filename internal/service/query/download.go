package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/ledger"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/protocol"
)

const (
	// maxHolders is the number of members at which a router leases a state. If a fifth of the validators is faulty,
	// all of them are faulty for 1 state in 625.
	maxHolders = 4
	// maxDownloads bounds route.downloads.
	maxDownloads = 64
)

// download is a state whose chunks this node's clients read.
type download struct {
	header *protocol.ShardHeader // Final. It outlasts the root history.
	client ClientID              // The first.
	// holders probably lease the state. They serve in rotation, which renews each lease.
	holders []protocol.ValidatorID
	useTime time.Duration
}

// findHolder returns the least recently used holder that isEligible. d may be nil.
func (d *download) findHolder(isEligible func(protocol.ValidatorID) bool) (holder protocol.ValidatorID, found bool) {
	if d == nil || !slices.ContainsFunc(d.holders, isEligible) {
		return 0, false
	}
	return d.holders[slices.IndexFunc(d.holders, isEligible)], true
}

// useHolder does nothing if d is nil, or member is no holder.
func (d *download) useHolder(member protocol.ValidatorID) {
	if d != nil && slices.Contains(d.holders, member) {
		d.removeHolder(member, 0)
		d.addHolder(member)
	}
}

// addHolder does nothing if d is nil.
func (d *download) addHolder(member protocol.ValidatorID) {
	if d != nil && !slices.Contains(d.holders, member) {
		d.holders = bounded.Append(d.holders, member, maxHolders)
	}
}

// removeHolder keeps at least minCount holders. It does nothing if d is nil.
func (d *download) removeHolder(member protocol.ValidatorID, minCount int) {
	if d != nil && len(d.holders) > minCount {
		d.holders = slices.DeleteFunc(d.holders, func(holder protocol.ValidatorID) bool { return holder == member })
	}
}

// openDownload returns the download that c belongs to, or nil if this node does not know the state's header.
func (r *router) openDownload(c *call) *download {
	known, now := r.getRoute(c.Shard), r.Loop.Elapsed()
	known.downloads = slices.DeleteFunc(known.downloads, func(d *download) bool { return now-d.useTime >= leaseIdleTimeout })
	for _, d := range known.downloads {
		if d.header.Height == c.Height {
			d.useTime = now
			return d
		}
	}
	header := r.roots.findHeader(c.Shard, c.Height)
	if header == nil {
		return nil
	}
	d := &download{header: new(*header), client: c.Client, useTime: now}
	known.addDownload(d)
	if !r.server.canServe(&c.Request) {
		r.requestLeases(c, d)
	}
	return d
}

// addDownload evicts, beyond maxDownloads, the least recently used download of the client with the most.
func (r *route) addDownload(added *download) {
	if r.downloads = append(r.downloads, added); len(r.downloads) <= maxDownloads {
		return
	}
	counts := make(map[ClientID]int)
	for _, d := range r.downloads {
		counts[d.client]++
	}
	evicted := slices.MinFunc(r.downloads, func(a, b *download) int {
		return cmp.Or(cmp.Compare(counts[b.client], counts[a.client]), cmp.Compare(a.useTime, b.useTime))
	})
	r.downloads = slices.DeleteFunc(r.downloads, func(d *download) bool { return d == evicted })
}

// requestLeases selects the holders of d. c itself goes to the first. The others get a request whose response no call awaits.
func (r *router) requestLeases(c *call, d *download) {
	members, request := r.getRoute(c.Shard).members, c.Request
	request.ID, request.Index = r.Loop.Random().Uint64(), 0
	for offset := 0; offset < len(members) && len(d.holders) < maxHolders; offset++ {
		if member := members[(c.seat+offset)%len(members)]; r.isDialable(member) {
			if d.addHolder(member); len(d.holders) > 1 {
				r.Loop.Send(&request, member)
			}
		}
	}
}

// handleChunk passes on a peer's chunk only after it has verified it, because the client cannot name the sender.
// Without the header it leaves that to the client, whose repeated read then starts at a random member.
func (r *router) handleChunk(from protocol.ValidatorID, c *call, response *Response) {
	rejectChunk := func(result Result) {
		if from == c.member && !c.isRefused {
			r.handleRefusal(c, result)
		}
	}
	if c.download == nil {
		c.download = r.openDownload(c)
	}
	switch {
	case c.download == nil && c.Height > r.roots.getState().GetHead(c.Shard).Height:
		rejectChunk(ResultNotServing) // This node is behind.
	case c.download == nil:
		_ = r.handleResult(from, c, response) // It fails only for a response without data.
	case !slices.Contains(c.verifyingMembers, from):
		c.verifyingMembers = append(c.verifyingMembers, from)
		var err error
		header, index := c.download.header, int(c.Index)
		r.Loop.RunBackground(func() { _, err = ledger.DecodeChunkAt(header, index, response.Data[0]) }, func() {
			c.verifyingMembers = slices.DeleteFunc(c.verifyingMembers, func(member protocol.ValidatorID) bool { return member == from })
			switch {
			case c.isDone:
			case err == nil:
				_ = r.handleResult(from, c, response) // It fails only for a response without data.
			default:
				r.Loop.Logger().Debug("invalid chunk", "peer", from, "error", err)
				c.download.removeHolder(from, 0)
				rejectChunk(ResultNotServing)
			}
		})
	}
}
