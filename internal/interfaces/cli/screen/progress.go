package screen

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/mattn/go-runewidth"
)

const (
	barWidth = 20
	// logEvery is how often progress is told to something that can't redraw a line.
	logEvery = 5 * time.Second
)

// Progress shows how a transfer is going: on a terminal as one line that is redrawn, and elsewhere as a line now and then.
type Progress struct {
	w     io.Writer
	shown time.Time
}

// NewProgress returns a display that has drawn nothing yet.
func NewProgress(w io.Writer) *Progress { return &Progress{w: w, shown: time.Now()} }

// Show replaces what was shown before.
func (p *Progress) Show(line string) {
	if IsTerminal(p.w) {
		fmt.Fprint(p.w, "\r\x1b[K", runewidth.Truncate(Safe(line), max(Width(p.w)-1, barWidth), ""))
	} else if time.Since(p.shown) >= logEvery {
		fmt.Fprintln(p.w, Safe(line))
		p.shown = time.Now()
	}
}

// Clear takes the line away.
func (p *Progress) Clear() {
	if IsTerminal(p.w) {
		fmt.Fprint(p.w, "\r\x1b[K")
	}
}

// Bar describes a transfer of bytes. The total and the time left are 0 when unknown.
func Bar(done, total uint64, left time.Duration) string {
	if total == 0 {
		return humanize.Bytes(done) + " so far"
	}
	done = min(done, total)
	filled := int(done * barWidth / total)
	bar := fmt.Sprintf("[%s%s] %d%%, %s of %s", strings.Repeat("#", filled), strings.Repeat(".", barWidth-filled),
		done*100/total, humanize.Bytes(done), humanize.Bytes(total))
	if left > 0 {
		bar += fmt.Sprintf(", %v left", max(left.Round(time.Second), time.Second))
	}
	return bar
}
