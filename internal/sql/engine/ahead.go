package engine

import "github.com/strandline/strandline/internal/disk/pages"

const (
	// A scan is taken to have begun after scanAfter reads that each came at most maxSkip pages after the one before.
	scanAfter, maxSkip = 4, 2
	// maxAhead is how many pages it then reads at once, which fit in the processor's cache.
	maxAhead = 16
)

// readAhead spares a scan a system call for each page. Its zero value holds nothing.
type readAhead struct {
	last   uint32
	streak int
	first  uint32
	held   []pages.Page
}

// page returns page n of src, or nil if it is better read alone. It is valid until the next call.
func (r *readAhead) page(src pages.Source, n uint32) *pages.Page {
	if n-r.first < uint32(len(r.held)) {
		r.last = n
		return &r.held[n-r.first]
	}
	if r.streak++; n-r.last-1 > maxSkip {
		r.streak = 0
	}
	runs, ok := src.(pages.RunReader)
	if r.last = n; r.streak < scanAfter || !ok {
		return nil
	}
	if r.held == nil {
		r.held = make([]pages.Page, maxAhead)
	}
	if r.first, r.held = n, r.held[:runs.ReadRun(n, r.held[:maxAhead])]; len(r.held) == 0 {
		return nil
	}
	return &r.held[0]
}
