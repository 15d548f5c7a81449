package early

import (
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// MaxBytes bounds what is sealed for one device. It is all sent twice.
	MaxBytes = 16 << 10
	// maxEntries bounds those of which a device has heard in part. A leader has about eight in flight.
	maxEntries = 32
)

// Tally gathers what the voters tell one device. The zero value is ready, and it is safe for concurrent use.
type Tally struct {
	mu      sync.Mutex
	entries []*entry // in the order in which they were first heard of
}

// entry is what has been heard of one index. Two leaders may have used that, and then it may never open.
type entry struct {
	index  uint64
	voters []ids.Device
	key    key
	leader ids.Device
	sealed []byte
}

// Add takes a voter's word. If that completes a majority, it returns what their leader has sealed.
func (t *Tally) Add(voter ids.Device, m *wire.Synced) (leader ids.Device, opened *wire.Early) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entryAt(m.GetIndex())
	if slices.Contains(e.voters, voter) || len(m.GetSealed()) > 2*MaxBytes {
		return leader, nil
	}
	e.voters = append(e.voters, voter)
	e.key.add(m.GetKeyPart())
	if len(m.GetSealed()) > 0 {
		e.leader, e.sealed = voter, m.GetSealed()
	}
	if e.sealed == nil || len(e.voters) == 1 {
		return leader, nil
	}
	return e.leader, e.key.open(e.sealed)
}

func (t *Tally) entryAt(index uint64) *entry {
	if i := slices.IndexFunc(t.entries, func(e *entry) bool { return e.index == index }); i >= 0 {
		return t.entries[i]
	}
	if len(t.entries) == maxEntries {
		t.entries = slices.Delete(t.entries, 0, 1)
	}
	e := &entry{index: index}
	t.entries = append(t.entries, e)
	return e
}

// Forget drops what has been heard of the entries up to an index, whose verdicts have come.
func (t *Tally) Forget(index uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entries = slices.DeleteFunc(t.entries, func(e *entry) bool { return e.index <= index })
}
