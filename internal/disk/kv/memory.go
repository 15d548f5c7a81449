package kv

import (
	"slices"
	"strings"
	"sync"
)

// Memory is a Store for a few thousand records at most. The zero value is empty.
type Memory struct {
	mu      sync.Mutex
	entries []entry // in the order of their keys
	// unsynced reverses, last first, the changes since the last sync.
	unsynced []change
}

type entry struct{ key, value string }

// change puts some entries in place of those in [from, to).
type change struct {
	from, to string
	with     []entry
}

// span returns where the keys in [from, to) are. The caller holds m.mu.
func (m *Memory) span(from, to string) (start, end int) {
	compare := func(e entry, key string) int { return strings.Compare(e.key, key) }
	start, _ = slices.BinarySearchFunc(m.entries, from, compare)
	end, _ = slices.BinarySearchFunc(m.entries, to, compare)
	return start, max(start, end)
}

// apply returns the change that reverses c. The caller holds m.mu.
func (m *Memory) apply(c change) change {
	start, end := m.span(c.from, c.to)
	reverse := change{c.from, c.to, slices.Clone(m.entries[start:end])}
	m.entries = slices.Replace(m.entries, start, end, c.with...)
	return reverse
}

// after returns the least key above the given one.
func after(key []byte) string { return string(key) + "\x00" }

func (m *Memory) Get(key []byte) (value []byte, _ error) {
	err := m.Scan(key, []byte(after(key)), func(_, found []byte) bool {
		value = found
		return false
	})
	return value, err
}

func (m *Memory) Scan(from, to []byte, each func(key, value []byte) bool) error {
	m.mu.Lock()
	start, end := m.span(string(from), string(to))
	found := slices.Clone(m.entries[start:end])
	m.mu.Unlock()
	for _, e := range found {
		if !each([]byte(e.key), []byte(e.value)) {
			break
		}
	}
	return nil
}

func (m *Memory) Sync() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsynced = nil
	return nil
}

// Crash returns a copy that holds only what has been synced.
func (m *Memory) Crash() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	left := &Memory{entries: slices.Clone(m.entries)}
	for _, reverse := range slices.Backward(m.unsynced) {
		left.apply(reverse)
	}
	return left
}

func (m *Memory) NewBatch() Batch { return &memoryBatch{memory: m} }

type memoryBatch struct {
	memory  *Memory
	changes []change
}

func (b *memoryBatch) Set(key, value []byte) {
	b.changes = append(b.changes, change{string(key), after(key), []entry{{string(key), string(value)}}})
}

func (b *memoryBatch) Delete(key []byte) { b.DeleteRange(key, []byte(after(key))) }

func (b *memoryBatch) DeleteRange(from, to []byte) {
	b.changes = append(b.changes, change{from: string(from), to: string(to)})
}

func (b *memoryBatch) Commit(sync bool) error {
	m := b.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, c := range b.changes {
		m.unsynced = append(m.unsynced, m.apply(c))
	}
	if sync {
		m.unsynced = nil
	}
	return nil
}
