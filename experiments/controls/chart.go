package main

import (
	"bytes"
	"image/color"
	"math"
	"os"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgimg"
)

var (
	guardedStyle   = draw.GlyphStyle{Color: color.RGBA{0, 114, 178, 255}, Radius: 3, Shape: draw.CircleGlyph{}}
	unguardedStyle = draw.GlyphStyle{Color: color.RGBA{230, 159, 0, 255}, Radius: 4.5, Shape: draw.BoxGlyph{}}
	baselineStyle  = draw.LineStyle{Color: color.Gray{60}, Width: 1, Dashes: []vg.Length{3, 3}}
)

// writeChart writes a PNG with one panel for each metric and one row for each advice.
func (c *comparison) writeChart(path string) error {
	const legendHeight, labelWidth = 28, 115
	panels, legend := make([]*plot.Plot, len(metrics)), plot.NewLegend()
	for index, m := range metrics {
		var err error
		if panels[index], err = c.buildPanel(m, index == 0); err != nil {
			return err
		}
	}
	image := vgimg.NewWith(vgimg.UseWH(13*vg.Inch, 6*vg.Inch), vgimg.UseDPI(110))
	canvas := draw.Crop(draw.New(image), 6, -12, 6, -6)
	width := (canvas.Size().X - labelWidth) / vg.Length(len(panels))
	for index, panel := range panels {
		left := labelWidth + width*vg.Length(index) + 8
		if index == 0 {
			left = 0
		}
		panel.Draw(draw.Crop(canvas, left, -width*vg.Length(len(panels)-1-index), 0, -legendHeight))
	}
	legend.Top, legend.Left = true, true
	for index, entry := range []struct {
		name      string
		thumbnail plot.Thumbnailer
	}{{
		"guarded", &plotter.Scatter{GlyphStyle: guardedStyle},
	}, {"unguarded (absent if nothing was measured)", &plotter.Scatter{GlyphStyle: unguardedStyle}},
		{"baseline only", &plotter.Line{LineStyle: baselineStyle}}} {
		single := legend
		single.Add(entry.name, entry.thumbnail)
		single.Draw(draw.Crop(canvas, labelWidth+[]vg.Length{0, 100, 380}[index], 0, 0, 0))
	}
	var encoded bytes.Buffer
	if _, err := (vgimg.PngCanvas{Canvas: image}).WriteTo(&encoded); err != nil {
		return err
	}
	return os.WriteFile(path, encoded.Bytes(), 0o644)
}

func (c *comparison) buildPanel(m metric, hasLabels bool) (*plot.Plot, error) {
	var guarded, unguarded plotter.XYs
	var ticks plot.ConstantTicks
	for index, r := range c.rows {
		y := float64(len(c.rows) - index)
		for points, measured := range map[*plotter.XYs]*result{&guarded: r.guarded, &unguarded: r.unguarded} {
			if x := m.getValue(measured); !math.IsNaN(x) {
				*points = append(*points, plotter.XY{X: x, Y: y})
			}
		}
		ticks = append(ticks, plot.Tick{Value: y, Label: " "})
		if hasLabels {
			ticks[index].Label = r.advice
		}
	}
	x := m.getValue(c.baseline)
	baseline, err := plotter.NewLine(plotter.XYs{{X: x, Y: 0.5}, {X: x, Y: float64(len(c.rows)) + 0.5}})
	if err != nil {
		return nil, err
	}
	baseline.LineStyle = baselineStyle
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{225}, color.Gray{225}
	panel := plot.New()
	panel.Add(
		grid,
		baseline,
		&plotter.Scatter{XYs: unguarded, GlyphStyle: unguardedStyle},
		&plotter.Scatter{XYs: guarded, GlyphStyle: guardedStyle},
	)
	panel.Title.Text, panel.Y.Tick.Marker = m.name, ticks
	if m.isLogarithmic {
		var decades plot.ConstantTicks
		for value := 10; float64(value) < 10*panel.X.Max; value *= 10 {
			decades = append(decades, plot.Tick{Value: float64(value), Label: strconv.Itoa(value)})
		}
		panel.Title.Text = "Population " + m.name
		panel.X.Scale = plot.LogScale{}
		panel.X.Tick.Marker = decades
		panel.X.Min = math.Pow(10, math.Floor(math.Log10(panel.X.Min)))
		panel.X.Max = max(panel.X.Max, math.Pow(10, math.Round(math.Log10(panel.X.Max))))
	} else {
		panel.X.Min = 0
	}
	return panel, nil
}
