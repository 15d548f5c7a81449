package contention

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestARoundRunsFirstWhatStandsInTheWayOfFewest(t *testing.T) {
	// Each entry is named by its rows, of which the first is also its device.
	for _, c := range []struct {
		name      string
		entries   []string
		overdue   byte
		want      string
		competing int
	}{
		{"a popular payee comes last", []string{"ah", "ax", "bh", "by", "ch"}, 0, "ax by ch ah bh ", 3},
		{"an overdue device goes first, with its best rival", []string{"ax", "bh", "by", "ch", "dx"}, 'b', "by bh ax ch dx ", 4},
		{"single rows keep their order", []string{"a", "ba", "c"}, 0, "a c ba ", 1},
		{"a device doesn't compete with itself", []string{"ax", "ay", "bz"}, 0, "ax ay bz ", 0},
	} {
		var entries []Entry[string]
		for _, name := range c.entries {
			e := Entry[string]{From: ids.Device{name[0]}, Work: name}
			for _, row := range name {
				e.Rows = append(e.Rows, uint32(row))
			}
			entries = append(entries, e)
		}
		competing, order := Match(entries, func(d ids.Device) bool { return d[0] == c.overdue }), ""
		for _, e := range entries {
			order += e.Work + " "
		}
		if order != c.want || len(competing) != c.competing {
			t.Errorf("%s: the order is %s, and %d devices compete", c.name, order, len(competing))
		}
	}
}

// winners runs entries in order, and returns the work of those whose rows were still free.
func winners(entries []Entry[int]) (won []int) {
	var taken []uint32
	for _, e := range entries {
		if !slices.ContainsFunc(e.Rows, func(row uint32) bool { return slices.Contains(taken, row) }) {
			taken, won = append(taken, e.Rows...), append(won, e.Work)
		}
	}
	return won
}

func TestTwoEntriesGiveWayToThree(t *testing.T) {
	var entries []Entry[int]
	for _, row := range []uint32{2, 4, 1, 3, 5} {
		entries = append(entries, Entry[int]{Rows: []uint32{row, row + 1}, Work: int(row)})
	}
	if choose(nil, entries); !slices.Equal(winners(entries), []int{1, 3, 5}) {
		t.Errorf("the winners are %v", winners(entries))
	}
}

// Devices may name any rows, and the same one twice.
func TestChoosingLosesNoEntryAndNoWinner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		entries := make([]Entry[int], 1+random.IntN(20))
		for i := range entries {
			entries[i].Work = i
			for range random.IntN(4) {
				entries[i].Rows = append(entries[i].Rows, random.Uint32N(12))
			}
		}
		fixed, before, seen := random.IntN(len(entries))/2, winners(entries), map[int]bool{}
		choose(entries[:fixed], entries[fixed:])
		for _, e := range entries {
			seen[e.Work] = true
		}
		if len(seen) != len(entries) || len(winners(entries)) < len(before) {
			t.Fatalf("%v would have won, but the order is now %v", before, entries)
		}
	}
}

func TestADeviceThatHasLostGoesBeforeItsEqual(t *testing.T) {
	entries := []Entry[int]{{From: ids.Device{1}, Rows: []uint32{1, 9}, Work: 1}, {From: ids.Device{2}, Rows: []uint32{2, 9}, Losses: 1, Work: 2}}
	if Match(entries, func(ids.Device) bool { return false }); !slices.Equal(winners(entries), []int{2}) {
		t.Errorf("the winners are %v", winners(entries))
	}
}
