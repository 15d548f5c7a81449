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
