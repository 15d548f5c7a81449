package screen

import (
	"bufio"
	"io"
	"slices"
	"strings"

	"github.com/mattn/go-runewidth"
)

const (
	gap = "  "
	// narrowest is the width below which a column is not squeezed to fit the terminal.
	narrowest = 12
)

// Table is text in columns. Its cells may hold anything: they are made safe, and long ones wrap rather than being cut.
type Table struct {
	Header []string // optional
	Rows   [][]string
	// Right marks the columns that align to the right.
	Right []bool
}

// Add appends a row.
func (t *Table) Add(cells ...string) { t.Rows = append(t.Rows, cells) }

// Write draws the table, fitting it to w if that is a terminal.
func (t *Table) Write(w io.Writer) error { return t.write(w, Width(w)) }

func (t *Table) write(w io.Writer, limit int) error {
	out := bufio.NewWriter(w)
	widths := t.widths(limit)
	if len(t.Header) > 0 {
		t.writeRow(out, t.Header, widths)
		rules := make([]string, len(widths))
		for i, width := range widths {
			rules[i] = strings.Repeat("-", width)
		}
		t.writeRow(out, rules, widths)
	}
	for _, row := range t.Rows {
		t.writeRow(out, row, widths)
	}
	return out.Flush()
}

// widths gives each column the room it wants, and then takes from the widest until the table fits.
func (t *Table) widths(limit int) []int {
	var widths []int
	for _, row := range slices.Concat([][]string{t.Header}, t.Rows) {
		for i, cell := range row {
			if i == len(widths) {
				widths = append(widths, 1)
			}
			widths[i] = max(widths[i], runewidth.StringWidth(Safe(cell)))
		}
	}
	if limit == 0 || len(widths) == 0 {
		return widths
	}
	excess := len(gap)*(len(widths)-1) - limit
	for i := range widths {
		widths[i] = min(widths[i], limit)
		excess += widths[i]
	}
	for ; excess > 0 && slices.Max(widths) > narrowest; excess-- {
		widths[slices.Index(widths, slices.Max(widths))]--
	}
	return widths
}

func (t *Table) writeRow(out *bufio.Writer, row []string, widths []int) {
	cells := make([][]string, len(row))
	height := 1
	for i, cell := range row {
		cells[i] = strings.Split(runewidth.Wrap(Safe(cell), widths[i]), "\n")
		height = max(height, len(cells[i]))
	}
	parts := make([]string, len(row))
	for line := range height {
		for i, cell := range cells {
			text := ""
			if line < len(cell) {
				text = cell[line]
			}
			if i < len(t.Right) && t.Right[i] {
				parts[i] = runewidth.FillLeft(text, widths[i])
			} else {
				parts[i] = runewidth.FillRight(text, widths[i])
			}
		}
		_, _ = out.WriteString(strings.TrimRight(strings.Join(parts, gap), " ") + "\n") // Flush reports the error
	}
}
