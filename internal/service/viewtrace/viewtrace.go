// Package viewtrace owns the debug log line that times the steps of one root view at one validator.
// journal/experiments/root-trace.py merges the lines of all validators into the duration of each hop.
package viewtrace

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/salvora/salvora/internal/core/simplex"
	"github.com/salvora/salvora/internal/platform/bounded"
	"github.com/salvora/salvora/internal/platform/host"
	"github.com/salvora/salvora/protocol"
)

// Step is a key of the log line. Its value is the wall clock, in Unix milliseconds, at the first occurrence.
type Step string

// The steps of a view, in their usual order.
const (
	Entered        Step = "entered"
	BuildStarted   Step = "build"
	Built          Step = "built"
	Proposed       Step = "proposed"
	FirstFragment  Step = "fragment"
	Received       Step = "received"
	CheckStarted   Step = "check"
	Applied        Step = "applied"
	Checked        Step = "checked"
	Voted          Step = "voted"
	FirstVote      Step = "first_vote"
	LastVote       Step = "last_vote"
	Certified      Step = "certified"
	NotarizationIn Step = "notarization"
	FinalizeVoted  Step = "finalize_voted"
	FinalCertified Step = "final_certified"
	FinalizationIn Step = "finalization"
	ProofIn        Step = "proof"
	Final          Step = "final"
	TimedOut       Step = "timed_out"
)

// logDelay is the least time from a view's first step to its log line. A timer for it would change a simulated run.
const logDelay = 5 * time.Second

// maxOpenLines bounds the unwritten lines, whose views peers can name.
const maxOpenLines = 256

// Recorder collects the steps of recent views on one loop. A nil Recorder ignores them.
type Recorder struct {
	loop  host.Host
	lines []*line // Oldest first.
}

type line struct {
	position   simplex.Position
	startTime  time.Duration
	attributes []slog.Attr
}

// NewRecorder returns nil unless loop logs at the debug level.
func NewRecorder(loop host.Host) *Recorder {
	if !loop.Logger().Enabled(context.Background(), slog.LevelDebug) {
		return nil
	}
	return &Recorder{loop: loop}
}

// GetTime returns the argument for a later RecordAt.
func (r *Recorder) GetTime() protocol.Timestamp {
	if r == nil {
		return 0
	}
	return r.loop.Now()
}

// Record notes that step of view happens now.
func (r *Recorder) Record(epoch protocol.Epoch, view protocol.View, step Step) {
	r.RecordAt(epoch, view, step, r.GetTime())
}

// RecordAt notes that step of view has happened at timestamp.
func (r *Recorder) RecordAt(epoch protocol.Epoch, view protocol.View, step Step, timestamp protocol.Timestamp) {
	r.Annotate(epoch, view, slog.Uint64(string(step), uint64(timestamp)))
}

// Annotate adds attribute to the line of view, unless that has its key.
func (r *Recorder) Annotate(epoch protocol.Epoch, view protocol.View, attribute slog.Attr) {
	if r == nil {
		return
	}
	position, now := simplex.Position{Epoch: epoch, View: view}, r.loop.Elapsed()
	for len(r.lines) > 0 && (now-r.lines[0].startTime > logDelay || len(r.lines) > maxOpenLines) {
		r.loop.Logger().LogAttrs(context.Background(), slog.LevelDebug, "root view", bounded.PopFront(&r.lines).attributes...)
	}
	index := slices.IndexFunc(r.lines, func(open *line) bool { return open.position == position })
	if index < 0 {
		index = len(r.lines)
		r.lines = append(r.lines, &line{position, now, []slog.Attr{slog.Uint64("epoch", uint64(epoch)), slog.Uint64("view", uint64(view))}})
	}
	if open := r.lines[index]; !slices.ContainsFunc(open.attributes, func(old slog.Attr) bool { return old.Key == attribute.Key }) {
		open.attributes = append(open.attributes, attribute)
	}
}
