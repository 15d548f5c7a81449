package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/strands/strand"
)

// The repeat commits nothing itself. When its answer is lost, the results must still be found under the first one's position.
func TestARepeatedKeyWhoseAnswerIsLost(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		request := strand.Request{Program: phone.program("UPDATE t SET n = n + 1 RETURNING n"), Key: "k"}
		first, err := phone.strand().Submit(c.Context(), request)
		c.must(err)

		healed := time.Now().Add(10 * oneWay)
		c.net.SetFate(func(_, to ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
			return oneWay, to == phone.id && time.Now().Before(healed)
		})
		again, err := phone.strand().Submit(c.Context(), request)
		c.must(err)
		if again.Position != first.Position || !bytes.Equal(again.Results, first.Results) {
			c.Fatalf("got %+v, want %+v", again, first)
		}
	})
}
