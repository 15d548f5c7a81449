package early

import (
	"bytes"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

const secret = "a balance that has not committed"

// words returns what a leader and its followers would send, in that order.
func words(index uint64, followers int) []*wire.Synced {
	parts := NewKey(followers)
	sealed := Seal(&wire.Early{Verdicts: &wire.Verdicts{Verdicts: []*wire.Verdict{{Results: []byte(secret)}}}}, parts)
	all := []*wire.Synced{{Index: index, Sealed: sealed}}
	for _, part := range parts {
		all = append(all, &wire.Synced{Index: index, KeyPart: part})
	}
	return all
}

func TestVerdictsOpenWithTheLastVotersWordAndNoSooner(t *testing.T) {
	for _, order := range [][]byte{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}, {0, 1, 1, 0, 2}} {
		var tally Tally
		all := words(7, 2)
		if bytes.Contains(all[0].GetSealed(), []byte(secret)) {
			t.Fatal("the verdicts are in the clear")
		}
		for i, voter := range order {
			leader, opened := tally.Add(ids.Device{voter + 1}, all[voter])
			if last := i == len(order)-1; (opened != nil) != last || last && leader != (ids.Device{1}) {
				t.Errorf("after %v: %v from %v", order[:i+1], opened, leader)
			}
		}
	}
}

func TestAPartForAnotherEntryAtTheSameIndexOpensNothing(t *testing.T) {
	var tally Tally
	tally.Add(ids.Device{1}, words(7, 1)[0])
	if _, opened := tally.Add(ids.Device{2}, words(7, 1)[1]); opened != nil {
		t.Error("it opened")
	}
}

func TestATallyIsBounded(t *testing.T) {
	var tally Tally
	for index := range uint64(1000) {
		tally.Add(ids.Device{1}, words(index, 1)[0])
	}
	if len(tally.entries) != maxEntries {
		t.Errorf("it holds %d entries", len(tally.entries))
	}
	if tally.Forget(998); len(tally.entries) != 1 {
		t.Errorf("it kept %d entries", len(tally.entries))
	}
}

func FuzzTally(f *testing.F) {
	f.Add([]byte{}, make([]byte, 33))
	f.Add([]byte("short"), []byte{1})
	f.Fuzz(func(t *testing.T, sealed, part []byte) {
		var tally Tally
		tally.Add(ids.Device{1}, words(7, 1)[0])
		if _, opened := tally.Add(ids.Device{2}, &wire.Synced{Index: 7, Sealed: sealed, KeyPart: part}); opened != nil {
			t.Error("it opened")
		}
	})
}
