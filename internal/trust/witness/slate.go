package witness

import (
	"sync"

	"github.com/strandline/strandline/internal/disk/store"
)

// A Slate is a few bytes of the machine's memory, which outlast a process but not a boot, and which no restore of a disk
// brings back. One process has it at a time.
type Slate interface {
	// Read returns the zero Note if nothing has been written in this boot.
	Read() (Note, error)
	// Write replaces the note. A kill never leaves half of one.
	Write(Note) error
	Close() error
}

// A Note is what a slate says of the disk that the last process to have it was using.
type Note struct {
	// Token names the last run that saved its token on the disk, and Next one that was about to.
	Token, Next uint64
	// Folder is the store's id, and Synced how much it has made durable.
	Folder uint64
	Synced store.Progress
}

// Told is for [store.Options.Told]. Only a run that has settled keeps its count on the slate.
func Told(s Slate) store.LogMark {
	if note, err := s.Read(); err == nil && note.Token != 0 && note.Next == 0 {
		return note.Synced.Log
	}
	return 0 // the witness reads it again, and reports any failure
}

// HeapSlate is the [Slate] of a simulated machine. The zero value is that of one which has just booted.
type HeapSlate struct {
	mu   sync.Mutex
	note Note
}

// Read implements [Slate].
func (s *HeapSlate) Read() (Note, error) { return s.Clone().note, nil }

// Write implements [Slate].
func (s *HeapSlate) Write(n Note) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.note = n
	return nil
}

// Close implements [Slate].
func (s *HeapSlate) Close() error { return nil }

// Clone returns what a kill would leave now. It must be taken before the image of the disk that goes with it.
func (s *HeapSlate) Clone() *HeapSlate {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &HeapSlate{note: s.note}
}
