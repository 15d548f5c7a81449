package localtxn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// ExpireSnapshot does to a snapshot that is no longer the newest what hundreds of megabytes of changes would.
func ExpireSnapshot(tx *txn.Tx) {
	t := tx.Local().(*transaction)
	t.reading.Snapshot.Release()
	t.reading.Snapshot.Retain()
}

// SecondServer returns a second server on a voter, and the history that it serves.
func SecondServer(voter *txn.Manager) (*Server, uint64) {
	m := voter.Copy().(*Manager)
	return NewServer(m.reader, NewServing(), func() bool { return true }), m.strand.History()
}

// Occupy takes a device's turns for a while, as slow reads would if they took any time on a virtual clock.
func (s *Server) Occupy(device ids.Device, while time.Duration) {
	for range 2 {
		go func() {
			_ = s.shared.turns.do(context.Background(), context.Background(), caller{s.ID, device}, false, func(context.Context) error { time.Sleep(while); return nil })
		}()
	}
	time.Sleep(time.Millisecond)
}

// Crowd gives a device the longest rest, as thousands of others' looks would if they took any time on a virtual clock.
func (s *Server) Crowd(device ids.Device) {
	s.shared.holds.mu.Lock()
	defer s.shared.holds.mu.Unlock()
	s.shared.holds.rested[holder{caller: caller{s.ID, device}}] = rest{shared: time.Now().Add(txn.LongestRest)}
}

// Remembered returns the index at which each remembered result was computed.
func (s *Server) Remembered() (indexes []uint64) {
	for e := s.shared.recent.byUse.Front(); e != nil; e = e.Next() {
		indexes = append(indexes, e.Value.(*recentEntry).last.index)
	}
	return indexes
}
