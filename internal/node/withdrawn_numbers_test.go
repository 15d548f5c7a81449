package node_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/strand"
	"github.com/strandline/strandline/internal/wire"
)

// This is expected to fail: it shows an open fault, and passes only for as long as that is there.
// A leader of the second release runs a request's write unless it finds a row under that write's own number.
func TestAnEarlierLeaderFindsTheSecondWriteOfAWithdrawnKeyClosed(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		voter := c.devices[0]
		if _, err := voter.strand().Submit(c.Context(), strand.Request{Key: "k", Harmless: true}); !errors.Is(err, failure.Rejected) {
			c.Fatal("the withdrawal gave", err)
		}
		r, err := voter.strand().Roster()
		c.must(err)
		isClosed := func(number int) bool {
			name := sha256.Sum256([]byte(r.Devices[voter.id].Member + "\x00" + wire.NumberedKey("k", number)))
			return voter.number(fmt.Sprintf("SELECT count(*) FROM strand_private_keys WHERE name = x'%x'", name[:16])) == 1
		}
		if !isClosed(1) {
			c.Fatal("not even the first write is closed")
		}
		if isClosed(2) {
			c.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
		}
	})
}
