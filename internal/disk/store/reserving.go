package store

import (
	"cmp"
	"io"
)

// measureEvery is how many bytes a file may grow by between two readings of the free space.
const measureEvery = 1 << 20

// Sparing returns a writer for a temporary file in the data folder. It fails with [ErrFull] rather than use the space
// that is kept from a strand of the file's size.
func (h *health) Sparing(file io.Writer) io.Writer { return &sparingWriter{file: file, health: h} }

type sparingWriter struct {
	file             io.Writer
	health           *health
	written, allowed int64
}

func (w *sparingWriter) Write(b []byte) (int, error) {
	if size := w.written + int64(len(b)); size > w.allowed {
		w.health.measureAgain()
		room := w.health.beyond(reserveFor(size))
		if room < int64(len(b)) {
			return 0, ErrFull
		}
		w.allowed = w.written + min(room, measureEvery)
	}
	n, err := w.file.Write(b)
	w.written += int64(n)
	return n, explainFull(err)
}

// willGrow has the space measured often enough that a fast copy can't run through a reserve between two readings.
func (h *health) willGrow(bytes int64) {
	if h.unmeasured.Add(bytes) >= min(cmp.Or(h.space.Load().quarter, measureEvery), measureEvery) {
		h.unmeasured.Store(0)
		h.measureAgain()
	}
}

// SpareUntilSaved returns how many bytes one write may take for its log entry, and for new copies of its pages.
func (h *health) SpareUntilSaved() int64 { return max(h.beyond(lastReserve)-h.unsaved.Load(), 0) }

// SpareForTemp is [Store.SpareForCopy] for temporary files, of which some may just have been written.
func (h *health) SpareForTemp() int64 {
	h.measureAgain()
	return h.SpareForCopy()
}

// SpareWithout is [Store.Spare] as it will be once some temporary files have gone. size measures those.
func (h *health) SpareWithout(size func() int64, strandBytes, others int64) int64 {
	before := size()
	h.measureAgain()
	h.beyond(0)
	return h.spare(strandBytes, writeCost*others-max(before, size()), growthMargin) // they may be growing, or going
}

func (h *health) measureAgain() {
	last := h.space.Load()
	h.space.Store(&space{free: last.free, quarter: last.quarter})
}

// WriteCost returns how much of the disk [Store.Spare] counts for some bytes of growth.
func WriteCost(bytes int64) int64 { return writeCost * bytes }
