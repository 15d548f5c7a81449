package strandline_test

import (
	"testing"

	"github.com/strandline/strandline"
)

func TestATransactionThatMovesToANewCopyHasItsLevelsLabel(t *testing.T) {
	n := newNetwork(t)
	for name, options := range map[string][]strandline.Option{"ada": nil, "ben": {strandline.Optimistic()}, "cleo": {strandline.Chained()}} {
		device := n.joinWithoutCopy(name, "write")
		tx := must(device.Begin(n.ctx, options...))
		n.is(device.FetchCopy(), nil)
		read, stale := must(tx.Query("SELECT strand_stale()")), options != nil
		if read.Remote || read.Stale != stale || (read.Rows[0][0] == int64(1)) != stale {
			t.Errorf("%s read %+v", name, read)
		}
		tx.Discard()
	}
}
