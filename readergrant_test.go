package strandline_test

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline"
)

func TestAReadersBatchRunsBeforeItsDeviceKnowsOfTheGrant(t *testing.T) {
	n := newNetwork(t)
	ada := n.joinWithoutCopy("ada", "write")
	idle := statements("CREATE TABLE IF NOT EXISTS notes(id)", "SELECT 7")
	must(ada.Batch(n.ctx, idle))
	granted := must(n.root.Grant(n.ctx, "ada", "read"))
	for _, opts := range [][]strandline.Option{nil, {strandline.Key("k")}, {strandline.Key("k")}} {
		reply, err := ada.Batch(n.ctx, idle, opts...)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(reply.Results[1].Rows); got != "[[7]]" || reply.Position != granted {
			t.Errorf("the query gave %s at %d, after a grant at %d", got, reply.Position, granted)
		}
	}
}
