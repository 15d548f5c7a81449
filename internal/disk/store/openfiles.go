package store

import (
	"slices"
	"sync"
)

// openFiles keeps the page files within their share of the process's descriptors. A nil one sets no bound.
type openFiles struct {
	most int

	mu    sync.Mutex
	files []*slotFile // oldest first
}

// add lists a file that has just been opened, and closes older ones that are surplus.
func (o *openFiles) add(f *slotFile) {
	if o == nil {
		return
	}
	for _, surplus := range o.lockSurplus(f) {
		file := surplus.file
		surplus.file = nil
		surplus.mu.Unlock()
		_ = file.Close() // it has been synced
	}
}

// lockSurplus passes over the files that are in use. Also those with writes, whose failure a new descriptor might not report.
func (o *openFiles) lockSurplus(added *slotFile) (surplus []*slotFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for i := 0; i < len(o.files) && len(o.files) >= o.most; {
		switch f := o.files[i]; {
		case !f.mu.TryLock():
			i++
		case f.dirty.Load():
			f.mu.Unlock()
			i++
		default:
			surplus, o.files = append(surplus, f), slices.Delete(o.files, i, i+1)
		}
	}
	o.files = append(o.files, added)
	return surplus
}

// remove is called under the file's lock, as add is.
func (o *openFiles) remove(f *slotFile) {
	if o == nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if i := slices.Index(o.files, f); i >= 0 {
		o.files = slices.Delete(o.files, i, i+1)
	}
}
