// Package display renders answers and cluster state as text for a terminal.
package display

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode"

	"github.com/rivo/uniseg"
	"golang.org/x/term"
)

// maxCellWidth is the most terminal columns that a field's value occupies in a table of hits.
const maxCellWidth = 40

// Style is an ANSI graphic rendition.
type Style string

// The styles.
const (
	StyleBold    Style = "1"
	StyleHealthy Style = "32"
	StyleAlert   Style = "1;37;41"
)

// Printer writes to one output, with color if that is a terminal and NO_COLOR is not set.
type Printer struct {
	output   io.Writer
	hasColor bool
}

// NewPrinter returns a Printer for output.
func NewPrinter(output io.Writer) *Printer {
	return &Printer{output: output, hasColor: IsTerminal(output) && os.Getenv("NO_COLOR") == ""}
}

// IsTerminal reports whether stream is an open terminal.
func IsTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// Printf writes formatted text.
func (p *Printer) Printf(format string, arguments ...any) {
	fmt.Fprintf(p.output, format, arguments...)
}

// ApplyStyle returns text in the given style.
func (p *Printer) ApplyStyle(style Style, text string) string {
	if !p.hasColor {
		return text
	}
	return "\x1b[" + string(style) + "m" + text + "\x1b[0m"
}

// PrintTable aligns rows by display width. The first row is the header.
func (p *Printer) PrintTable(rows [][]string) {
	widths := make([]int, len(rows[0]))
	for _, row := range rows {
		for index, text := range row {
			widths[index] = max(widths[index], uniseg.StringWidth(escapeControls(text)))
		}
	}
	for rowIndex, row := range rows {
		var builder strings.Builder
		for index, text := range row {
			text = escapeControls(text)
			builder.WriteString(text)
			if index < len(row)-1 {
				builder.WriteString(strings.Repeat(" ", widths[index]-uniseg.StringWidth(text)+2))
			}
		}
		line := strings.TrimRight(builder.String(), " ")
		if rowIndex == 0 {
			line = p.ApplyStyle(StyleBold, line)
		}
		p.Printf("%s\n", line)
	}
}

// escapeControls keeps stored text from moving the cursor, changing colors or reordering a line.
func escapeControls(text string) string {
	var builder strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) {
			builder.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			builder.WriteRune(character)
		}
	}
	return builder.String()
}

func truncateCell(text string) string {
	text = escapeControls(text)
	width, end := 0, 0
	for graphemes := uniseg.NewGraphemes(text); graphemes.Next(); {
		width += graphemes.Width()
		if width > maxCellWidth {
			return text[:end] + "…"
		}
		if width < maxCellWidth {
			_, end = graphemes.Positions()
		}
	}
	return text
}

// FormatShards writes a sorted list with ranges, such as "3, 7-9".
func FormatShards(shards []int) string {
	var ranges []string
	for start := 0; start < len(shards); {
		end := start
		for end+1 < len(shards) && shards[end+1] == shards[end]+1 {
			end++
		}
		text := strconv.Itoa(shards[start])
		if end > start {
			text += "-" + strconv.Itoa(shards[end])
		}
		ranges, start = append(ranges, text), end+1
	}
	return strings.Join(ranges, ", ")
}

// FormatCount writes a count with its noun, such as "1 hit" or "2 hits".
func FormatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
