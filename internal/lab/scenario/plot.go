package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/salvora/salvora/internal/command/bench"
	"github.com/salvora/salvora/internal/lab/svgplot"
)

// RenderPlot returns an SVG plot of the throughput and the p99 latency over time, from the JSON reports
// of a scenario or a benchmark at reportPaths.
func RenderPlot(title string, reportPaths []string) ([]byte, error) {
	colors := []string{svgplot.Blue, svgplot.Orange, svgplot.Green, svgplot.Purple}
	if err := checkRange("the number of reports", len(reportPaths), 1, len(colors)); err != nil {
		return nil, err
	}
	figure := svgplot.Figure{Title: title, XLabel: "Seconds of load; vertical lines are epoch switches"}
	var rates, latencies, switchTimes [][]float64
	secondCount := 0
	for index, path := range reportPaths {
		impact, err := readReshuffleImpact(path)
		if err != nil {
			return nil, fmt.Errorf("report %s: %w", path, err)
		}
		figure.Series = append(figure.Series, svgplot.Series{Name: strings.TrimSuffix(filepath.Base(path), ".json"), Color: colors[index]})
		rates, latencies = append(rates, impact.SettledBySecond), append(latencies, impact.SettleP99MillisBySecond)
		switchTimes = append(switchTimes, impact.SwitchSeconds)
		secondCount = max(secondCount, len(impact.SettledBySecond), len(impact.SettleP99MillisBySecond))
	}
	var xLimit float64
	figure.XTicks, xLimit = svgplot.BuildLinearAxis(float64(secondCount))
	for index, seconds := range switchTimes {
		for _, second := range seconds {
			figure.Markers = append(figure.Markers, svgplot.Marker{Tick: svgplot.Tick{Position: min(second/xLimit, 1)}, Color: colors[index]})
		}
	}
	figure.Panels = []svgplot.Panel{
		buildTimePanel("Settled transfers per second", rates, xLimit),
		buildTimePanel("p99 from submit to settled, ms", latencies, xLimit),
	}
	return figure.RenderSVG()
}

func readReshuffleImpact(path string) (*bench.ReshuffleImpact, error) {
	var report struct {
		Impact bench.ReshuffleImpact `json:"reshuffle_impact"`
	}
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if err == nil && len(report.Impact.SettledBySecond) == 0 {
		err = errors.New("reshuffle_impact.settled_by_second is missing, expected the output of a scenario with --json")
	}
	return &report.Impact, err
}

// buildTimePanel takes, for each series, one value per second.
func buildTimePanel(title string, series [][]float64, xLimit float64) svgplot.Panel {
	ticks, yLimit := svgplot.BuildLinearAxis(slices.Max(append(slices.Concat(series...), 0)))
	panel := svgplot.Panel{Title: title, YTicks: ticks, Lines: make([][]svgplot.Point, len(series))}
	for index, values := range series {
		for second, value := range values {
			panel.Lines[index] = append(panel.Lines[index], svgplot.Point{X: float64(second) / xLimit, Y: value / yLimit})
		}
	}
	return panel
}
