package assignmentmodel

import (
	"bytes"
	"context"
	_ "embed" // For plotTemplate.
	"fmt"
	"math"
	"strings"
	"text/template"

	"github.com/salvora/salvora/internal/parallel"
	"github.com/salvora/salvora/protocol"
)

// The geometry of a panel, in the units of plotTemplate.
const (
	panelWidth  = 270
	panelHeight = 240
	panelStride = 300
	xTickCount  = 5
)

//go:embed plot.svg.tmpl
var plotTemplate string

type plotLabel struct {
	Offset float64
	Text   string
}

type plotSeries struct {
	plotLabel // In the legend.
	Color     string
}

type plotPanel struct {
	plotLabel
	Points []string // Of the polyline of each series.
}

// plot is the data of plotTemplate. Each panel is a rule, and each series a strategy.
type plot struct {
	Title                      string
	Panels                     []plotPanel
	Series                     []plotSeries
	BoundPoints                string
	XTicks, YTicks, Thresholds []plotLabel
	Width, Height              int

	seatCount, decadeCount int
}

// RenderPlot runs the main rules against the main strategies, ignoring options.Rule and
// options.Strategy. It returns an SVG plot of the tail of each Report.EpochsByMaxAttackers.
func RenderPlot(ctx context.Context, options Options) ([]byte, error) {
	if err := options.validateRanges(); err != nil {
		return nil, err
	}
	p := newPlot(options)
	err := parallel.Run(ctx, len(p.Panels)*len(p.Series), func(index int) error {
		panel, seriesIndex, runOptions := p.Panels[index/len(p.Series)], index%len(p.Series), options
		runOptions.Rule, runOptions.Strategy = panel.Text, p.Series[seriesIndex].Text
		report, err := Run(ctx, runOptions)
		if err == nil {
			panel.Points[seriesIndex] = p.formatPoints(report.computeTailShare)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	var svg bytes.Buffer
	err = template.Must(template.New("plot").Parse(plotTemplate)).Execute(&svg, p)
	return svg.Bytes(), err
}

// newPlot returns a plot without the points of its panels.
func newPlot(o Options) *plot {
	p := &plot{
		Title: fmt.Sprintf("Simulated: %d validators, %d committees, %.4g%% attackers, %d epochs for each line",
			o.ValidatorCount, o.CommitteeCount, 100*o.AttackerShare, o.EpochCount),
		Series: []plotSeries{
			{plotLabel{0, "mimic"}, "#0072b2"}, {plotLabel{130, "top-score"}, "#009e73"},
			{plotLabel{260, "steer"}, "#d55e00"}, {plotLabel{390, "rejoin"}, "#cc79a7"},
		},
		Width: panelWidth, Height: panelHeight,
		seatCount: o.ValidatorCount / o.CommitteeCount, decadeCount: len(fmt.Sprint(o.EpochCount - 1)),
	}
	for index, rule := range []string{"uniform", "greedy", ProductRule} {
		p.Panels = append(p.Panels, plotPanel{plotLabel{float64(index * panelStride), rule}, make([]string, len(p.Series))})
	}
	for tick := range xTickCount + 1 {
		count := p.seatCount * tick / xTickCount
		p.XTicks = append(p.XTicks, plotLabel{p.computeX(count), fmt.Sprint(count)})
	}
	for decade := range p.decadeCount + 1 {
		share := math.Pow10(-decade)
		p.YTicks = append(p.YTicks, plotLabel{p.computeY(share), fmt.Sprintf("%.3g%%", 100*share)})
	}
	p.Thresholds = []plotLabel{
		{p.computeX(protocol.CountOverThird(p.seatCount)), "over 1/3"},
		{p.computeX(protocol.ShardQuorum(p.seatCount)), "quorum"},
	}
	p.BoundPoints = p.formatPoints(func(attackerCount int) float64 {
		return o.getParameters().ComputeCommitteeRisk(o.ValidatorCount, o.AttackerShare, func(int) int { return attackerCount })
	})
	return p
}

func (p *plot) computeX(attackerCount int) float64 {
	return computeRatio(attackerCount*panelWidth, p.seatCount)
}

// computeY is logarithmic. A share below the axis, such as zero, lies on the axis.
func (p *plot) computeY(share float64) float64 {
	return math.Round(panelHeight * min(math.Log10(1/share)/float64(p.decadeCount), 1))
}

// formatPoints returns a polyline that ends where it reaches the horizontal axis.
func (p *plot) formatPoints(getShare func(attackerCount int) float64) string {
	points := []string{"0,0"}
	for count, y := 1, 0.0; count <= p.seatCount && y < panelHeight; count++ {
		y = p.computeY(getShare(count))
		points = append(points, fmt.Sprintf("%.1f,%g", p.computeX(count), y))
	}
	return strings.Join(points, " ")
}
