package assignmentmodel

import (
	"context"
	"fmt"
	"math"

	"github.com/salvora/salvora/internal/lab/svgplot"
	"github.com/salvora/salvora/internal/platform/parallel"
	"github.com/salvora/salvora/protocol"
)

// RenderPlot runs the main rules against the main strategies, ignoring options.Rule and
// options.Strategy. It returns an SVG plot of the tail of each Report.EpochsByMaxAttackers.
func RenderPlot(ctx context.Context, options Options) ([]byte, error) {
	if err := options.validateRanges(); err != nil {
		return nil, err
	}
	p := newPlot(options)
	strategyCount := len(p.Series) - 1
	err := parallel.Run(ctx, len(p.Panels)*strategyCount, func(index int) error {
		panel, seriesIndex, runOptions := p.Panels[index/strategyCount], index%strategyCount, options
		runOptions.Rule, runOptions.Strategy = panel.Title, p.Series[seriesIndex].Name
		report, err := Run(ctx, runOptions)
		if err == nil {
			panel.Lines[seriesIndex] = p.listPoints(report.computeTailShare)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return p.RenderSVG()
}

// plot has a panel for each rule. Its series are the strategies, followed by the binomial bound.
type plot struct {
	svgplot.Figure
	seatCount, decadeCount int
}

// newPlot returns a plot without the lines of the strategies.
func newPlot(o Options) *plot {
	const xTickCount = 5
	p := &plot{seatCount: o.ValidatorCount / o.CommitteeCount, decadeCount: len(fmt.Sprint(o.EpochCount - 1))}
	p.Figure = svgplot.Figure{
		Title: fmt.Sprintf("Simulated: %d validators, %d committees, %.4g%% attackers, %d epochs for each line",
			o.ValidatorCount, o.CommitteeCount, 100*o.AttackerShare, o.EpochCount),
		XLabel: "Some committee has at least this many attackers",
		YLabel: "Share of epochs",
		Series: []svgplot.Series{
			{Name: "mimic", Color: svgplot.Blue}, {Name: "top-score", Color: svgplot.Green},
			{Name: "steer", Color: svgplot.Orange}, {Name: "rejoin", Color: svgplot.Purple},
			{Name: "binomial bound", Color: svgplot.Black, IsDashed: true},
		},
		Markers: []svgplot.Marker{
			{Tick: svgplot.Tick{Position: p.computeX(protocol.CountOverThird(p.seatCount)), Text: "over 1/3"}, Color: svgplot.Black},
			{Tick: svgplot.Tick{Position: p.computeX(protocol.ShardQuorum(p.seatCount)), Text: "quorum"}, Color: svgplot.Black},
		},
	}
	for tick := range xTickCount + 1 {
		count := p.seatCount * tick / xTickCount
		p.XTicks = append(p.XTicks, svgplot.Tick{Position: p.computeX(count), Text: fmt.Sprint(count)})
	}
	var yTicks []svgplot.Tick
	for decade := range p.decadeCount + 1 {
		share := math.Pow10(-decade)
		yTicks = append(yTicks, svgplot.Tick{Position: p.computeY(share), Text: fmt.Sprintf("%.3g%%", 100*share)})
	}
	bound := p.listPoints(func(attackerCount int) float64 {
		return o.getParameters().ComputeCommitteeRisk(o.ValidatorCount, o.AttackerShare, func(int) int { return attackerCount })
	})
	for _, rule := range []string{"uniform", "greedy", ProductRule} {
		p.Panels = append(p.Panels, svgplot.Panel{Title: rule, YTicks: yTicks, Lines: append(make([][]svgplot.Point, len(p.Series)-1), bound)})
	}
	return p
}

func (p *plot) computeX(attackerCount int) float64 { return computeRatio(attackerCount, p.seatCount) }

// computeY is logarithmic. A share below the axis, such as zero, lies on the axis.
func (p *plot) computeY(share float64) float64 {
	return max(1+math.Log10(share)/float64(p.decadeCount), 0)
}

// listPoints returns a line that ends where it reaches the horizontal axis.
func (p *plot) listPoints(getShare func(attackerCount int) float64) []svgplot.Point {
	points := []svgplot.Point{{X: 0, Y: 1}}
	for count := 1; count <= p.seatCount && points[count-1].Y > 0; count++ {
		points = append(points, svgplot.Point{X: p.computeX(count), Y: p.computeY(getShare(count))})
	}
	return points
}
