// Package svgplot owns the layout of the lab's line plots: panels side by side, rendered as SVG.
package svgplot

import (
	"bytes"
	_ "embed"
	"fmt"
	"text/template"
)

// The geometry of figureTemplate, in pixels.
const (
	contentWidth = 1040
	leftMargin   = 20
	axisWidth    = 55
	panelHeight  = 240
)

// Colors that people with color vision deficiency can tell apart.
const (
	Blue   = "#0072b2"
	Green  = "#009e73"
	Orange = "#d55e00"
	Purple = "#cc79a7"
	Black  = "#000000"
)

//go:embed figure.svg.tmpl
var figureTemplate string

// Figure is a row of panels that share their horizontal axis and their series.
type Figure struct {
	Title, XLabel, YLabel string
	Series                []Series
	XTicks                []Tick
	Markers               []Marker
	Panels                []Panel
}

// Series is an entry of the legend.
type Series struct {
	Name, Color string
	IsDashed    bool
}

// Panel holds one line for each series.
type Panel struct {
	Title  string
	YTicks []Tick
	Lines  [][]Point
}

// Point is a position in a panel, from (0, 0) at the bottom left to (1, 1).
type Point struct{ X, Y float64 }

// Tick labels a position from 0 to 1 on an axis.
type Tick struct {
	Position float64
	Text     string
}

// Marker is a vertical line in every panel.
type Marker struct {
	Tick
	Color string
}

// RenderSVG returns the figure as an SVG document.
func (f *Figure) RenderSVG() ([]byte, error) {
	stride := contentWidth / len(f.Panels)
	functions := template.FuncMap{
		"scaleX":     func(x float64) string { return fmt.Sprintf("%.1f", x*float64(stride-axisWidth)) },
		"scaleY":     func(y float64) string { return fmt.Sprintf("%.1f", (1-y)*panelHeight) },
		"panelLeft":  func(index int) int { return leftMargin + axisWidth + index*stride },
		"legendLeft": func(index int) int { return leftMargin + axisWidth + index*contentWidth/len(f.Series) },
	}
	var svg bytes.Buffer
	err := template.Must(template.New("figure").Funcs(functions).Parse(figureTemplate)).Execute(&svg, f)
	return svg.Bytes(), err
}
