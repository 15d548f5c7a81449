package contention

import (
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
