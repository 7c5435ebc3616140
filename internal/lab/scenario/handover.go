package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/salvora/internal/lab/adversary"
	"github.com/salvora/salvora/internal/service/statesync"
)

// HandoverLimits require that faults really hit the downloads of honest validators. A zero field sets none.
type HandoverLimits struct {
	MinDownloads     int `toml:"min_downloads"`
	MinResumed       int `toml:"min_resumed"`
	MinRerouted      int `toml:"min_rerouted"`
	MinInvalidChunks int `toml:"min_invalid_chunks"`
	MinLateMovers    int `toml:"min_late_movers"`
}

// Handovers summarizes the snapshot downloads in the logs of honest validators.
type Handovers struct {
	DownloadCount     int `json:"downloads"` // that finished
	ResumedCount      int `json:"resumed"`   // started with chunks from before a restart
	ReroutedCount     int `json:"rerouted"`  // finished after the loss of a source that a fault killed
	InvalidChunkCount int `json:"invalid_chunks"`
	LateMoverCount    int `json:"late_movers"` // epochs that a member began without the state of its shard
	// CatchUpSeconds runs from the opening of a shard until its head is reached.
	CatchUpSeconds  Spread `json:"catch_up_seconds"`
	DownloadSeconds Spread `json:"download_seconds"`
}

// readEventLog returns this machine's log lines about the handovers of honest validators and the offenses of attackers.
func (r *runner) readEventLog(report *Report) string {
	var lines strings.Builder
	for _, index := range r.cluster.ListLocal() {
		messages := []string{statesync.LogDownloadStarted, statesync.LogDownloadFinished, statesync.LogCaughtUp, statesync.LogLateMover}
		if slices.Contains(r.attackers, index) {
			messages = []string{adversary.LogOffense}
		}
		text, err := r.cluster.Validators[index].ReadLog()
		if err != nil {
			report.addViolation("read handovers: %v", err)
		}
		for line := range strings.Lines(string(text)) {
			if slices.ContainsFunc(messages, func(message string) bool { return strings.Contains(line, message) }) {
				lines.WriteString(line)
			}
		}
	}
	return lines.String()
}

// checkHandovers adds Handovers to report and checks its limits, if it has the logs of any machine.
func (r *runner) checkHandovers(report *Report, logs []string) {
	if len(logs) == 0 {
		return
	}
	var killed []int
	for _, fault := range report.Faults {
		if fault.Action == ActionKill {
			killed = mergeIndices(killed, fault.Targets)
		}
	}
	report.Handovers = parseHandovers(strings.Join(logs, ""), killed)
	r.scenario.Limits.Handover.checkCounts(report)
}

func parseHandovers(logs string, killed []int) *Handovers {
	attributePattern := regexp.MustCompile(`(\w+)=("[^"]*"|\S*)`)
	isKilled := func(text string) bool {
		index, err := strconv.Atoi(text)
		return err == nil && slices.Contains(killed, index)
	}
	var h Handovers
	var downloadSeconds, catchUpSeconds []float64
	for line := range strings.Lines(logs) {
		attributes := make(map[string]string)
		for _, match := range attributePattern.FindAllStringSubmatch(line, -1) {
			attributes[match[1]] = strings.Trim(match[2], `"[]`)
		}
		// An absent attribute counts as zero.
		duration, _ := time.ParseDuration(attributes["duration"])
		storedCount, _ := strconv.Atoi(attributes["stored_chunks"])
		invalidCount, _ := strconv.Atoi(attributes["invalid_chunks"])
		switch attributes["msg"] {
		case statesync.LogDownloadStarted:
			h.ResumedCount += min(storedCount, 1)
		case statesync.LogDownloadFinished:
			downloadSeconds = append(downloadSeconds, duration.Seconds())
			h.InvalidChunkCount += invalidCount
			if slices.ContainsFunc(strings.Fields(attributes["lost_sources"]), isKilled) {
				h.ReroutedCount++
			}
		case statesync.LogCaughtUp:
			catchUpSeconds = append(catchUpSeconds, duration.Seconds())
		case statesync.LogLateMover:
			h.LateMoverCount++
		}
	}
	h.DownloadCount, h.DownloadSeconds, h.CatchUpSeconds = len(downloadSeconds), computeSpread(downloadSeconds), computeSpread(catchUpSeconds)
	return &h
}

func (l *HandoverLimits) checkCounts(report *Report) {
	h := report.Handovers
	for _, limit := range []struct {
		key            string
		minimum, count int
	}{
		{"min_downloads", l.MinDownloads, h.DownloadCount},
		{"min_resumed", l.MinResumed, h.ResumedCount},
		{"min_rerouted", l.MinRerouted, h.ReroutedCount},
		{"min_invalid_chunks", l.MinInvalidChunks, h.InvalidChunkCount},
		{"min_late_movers", l.MinLateMovers, h.LateMoverCount},
	} {
		if limit.count < limit.minimum {
			report.addViolation("limits.handover.%s is %d, but the count was %d", limit.key, limit.minimum, limit.count)
		}
	}
}

// String returns one line of text.
func (h *Handovers) String() string {
	return fmt.Sprintf("Downloads: %d finished, %d resumed, %d rerouted, %d invalid chunks, %d late movers; median catch-up %.1f s",
		h.DownloadCount, h.ResumedCount, h.ReroutedCount, h.InvalidChunkCount, h.LateMoverCount, h.CatchUpSeconds.Median)
}
