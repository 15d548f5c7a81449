package programs

import (
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

func TestTheHashOfWorkIsThatOfTheBareProgram(t *testing.T) {
	program := func(h Header, state byte, seen string) []byte {
		w := StepWriter{Steps: h.Append(nil)}
		for range 2 {
			w.Add("UPDATE t SET n = 1", []byte{0, 0})
			w.Steps = AppendBytes(append(w.Steps, state), seen)
		}
		return w.Steps
	}
	bare := Header{Mode: ModeCommit}
	dressed := Header{Mode: ModeCommit, Flags: FlagClock | FlagSeed | FlagPosition, Now: time.Now(), Seed: [32]byte{1}, Position: 7}
	want := xxh3.Hash(program(bare, StepAnswered, "rows"))
	if HashOfWork(program(bare, StepAnswered, "rows")) != want || HashOfWork(program(dressed, StepAsked, "rows")) != want {
		t.Error("the same work has another hash")
	}
	if HashOfWork(program(bare, StepFailed, "rows")) == want || HashOfWork(program(bare, StepAsked, "others")) == want {
		t.Error("other answers have the same hash")
	}
}

// The second release noted nothing of an insert that gave no row id.
func TestTheHashOfWorkHasOnlyTheEffectsThatWereShown(t *testing.T) {
	hash := func(takings ...Taking) uint64 {
		h := Header{Mode: ModeCommit, Taken: encodeTakings(takings)}
		return HashOfWork(h.Append(nil))
	}
	count, id := Taking{1, TookCount, 1}, Taking{2, TookRowID, 7}
	want := xxh3.Hash((&Header{Mode: ModeCommit, Taken: encodeTakings([]Taking{count, id})}).Append(nil))
	if hash(count, id) != want || hash(count, Taking{1, TookNoRowID, 5}, id) != want {
		t.Error("the same work has another hash")
	}
	if hash(count, Taking{2, TookRowID, 8}) == want || hash(count, Taking{2, TookNoRowID, 7}) == want {
		t.Error("another row id has the same hash")
	}
}
