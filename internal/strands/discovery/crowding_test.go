package discovery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestARecordOfManyRelaysDisplacesNoOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listed, moved := address("a:1", 1), address("b:1", 2)
		p, n := start()
		n.working, n.records = []string{listed}, map[ids.Device][]string{voter: {moved}}
		p.Update(view(roster.Device{}, listed))
		p.LookUp(t.Context())
		var junk []string
		for i := range byte(64) {
			junk = append(junk, address(fmt.Sprint("junk:", 1+i), 100+i))
		}
		n.records = map[ids.Device][]string{other: junk}
		if p.LookUp(t.Context()); !slices.Contains(n.hinted(), moved) {
			t.Error("it no longer tries the voter's relay")
		}
	})
}
