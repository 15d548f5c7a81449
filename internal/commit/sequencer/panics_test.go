package sequencer

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestAPanicUnderTheLockLetsTheSequencerClose(t *testing.T) {
	s := newSoleLeader(t).found(1, "CREATE TABLE t(v)")
	s.held = nil
	if task.Catch(func() {
		s.Submit(founder, &wire.Submit{Incarnation: 1, Transactions: []*wire.Transaction{{Sequence: 1}}})
	}) == nil {
		t.Error("the planted fault had no effect")
	}
	if !s.mu.TryLock() {
		t.Error("the lock is still held")
	}
	s.mu.Unlock()
}
