package engine

import (
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

func TestTheHashOfWorkIsThatOfTheBareProgram(t *testing.T) {
	program := func(h header, state byte, seen string) []byte {
		w := stepWriter{steps: h.append(nil)}
		for range 2 {
			w.add("UPDATE t SET n = 1", []byte{0, 0})
			w.steps = appendBytes(append(w.steps, state), seen)
		}
		return w.steps
	}
	bare := header{mode: modeCommit}
	dressed := header{mode: modeCommit, flags: flagClock | flagSeed | flagPosition, now: time.Now(), seed: [32]byte{1}, position: 7}
	want := xxh3.Hash(program(bare, stepAnswered, "rows"))
	if HashOfWork(program(bare, stepAnswered, "rows")) != want || HashOfWork(program(dressed, stepAsked, "rows")) != want {
		t.Error("the same work has another hash")
	}
	if HashOfWork(program(bare, stepFailed, "rows")) == want || HashOfWork(program(bare, stepAsked, "others")) == want {
		t.Error("other answers have the same hash")
	}
}

// The second release noted nothing of an insert that gave no row id.
func TestTheHashOfWorkHasOnlyTheEffectsThatWereShown(t *testing.T) {
	hash := func(takings ...taking) uint64 {
		h := header{mode: modeCommit, taken: encodeTakings(takings)}
		return HashOfWork(h.append(nil))
	}
	count, id := taking{1, tookCount, 1}, taking{2, tookRowID, 7}
	want := xxh3.Hash((&header{mode: modeCommit, taken: encodeTakings([]taking{count, id})}).append(nil))
	if hash(count, id) != want || hash(count, taking{1, tookNoRowID, 5}, id) != want {
		t.Error("the same work has another hash")
	}
	if hash(count, taking{2, tookRowID, 8}) == want || hash(count, taking{2, tookNoRowID, 7}) == want {
		t.Error("another row id has the same hash")
	}
}
