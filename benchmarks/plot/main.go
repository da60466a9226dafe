// Command plot draws each CSV file that it is given as a line chart, in an SVG file beside it.
// The columns are the series, x and y. The header row holds the title and the two axis labels;
// a label that ends in "(log scale)" makes its axis logarithmic.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
)

func main() {
	for _, path := range os.Args[1:] {
		if err := drawChart(path); err != nil {
			fmt.Fprintf(os.Stderr, "plot %s: %v\n", path, err)
			os.Exit(1)
		}
	}
}

func drawChart(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil || len(rows) < 2 || len(rows[0]) != 3 {
		return errors.Join(err, errors.New("expected a header and rows of series, x and y"))
	}
	lines, err := parseLines(rows[1:])
	if err != nil {
		return err
	}
	chart := plot.New()
	chart.Title.Text, chart.Legend.Top = rows[0][0], true
	if err := plotutil.AddLinePoints(chart, lines...); err != nil {
		return err
	}
	labelAxis(&chart.X, rows[0][1])
	labelAxis(&chart.Y, rows[0][2])
	return chart.Save(20*vg.Centimeter, 11*vg.Centimeter, strings.TrimSuffix(path, ".csv")+".svg")
}

// parseLines returns each series' name followed by its points.
func parseLines(rows [][]string) (lines []any, err error) {
	pointsBySeries := map[string]*plotter.XYs{}
	for _, row := range rows {
		x, xErr := strconv.ParseFloat(row[1], 64)
		y, yErr := strconv.ParseFloat(row[2], 64)
		if err := errors.Join(xErr, yErr); err != nil {
			return nil, err
		}
		points := pointsBySeries[row[0]]
		if points == nil {
			points = new(plotter.XYs)
			pointsBySeries[row[0]], lines = points, append(lines, row[0], points)
		}
		*points = append(*points, plotter.XY{X: x, Y: y})
	}
	return lines, nil
}

func labelAxis(axis *plot.Axis, label string) {
	axis.Label.Text = label
	if strings.HasSuffix(label, "(log scale)") {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	}
}
