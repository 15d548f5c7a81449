package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
)

// The voters rightly tell a read that overlaps the redemption that the device has been removed.
func TestReadingWhileJoiningAgainDoesNotUndoTheJoin(t *testing.T) {
	run(t, 1, 1, func(c *cluster) {
		admin, phone := c.devices[0], c.devices[1]
		admin.remove(phone)
		c.eventually("the phone hears", func() bool { _, _ = phone.exec(increment); return phone.strand().Removed() })
		// The phone has forgotten the strand, so that its join is the first that the voters hear of the new link.
		c.must(phone.node.Forget(phone.strand()))
		invitation := admin.invite("write")
		var reads sync.WaitGroup
		for i := range 40 {
			reads.Go(func() {
				time.Sleep(time.Duration(i) * oneWay / 4)
				if s, err := phone.node.Strand("s"); err == nil {
					if reading, err := s.Read(c.Context(), strand.Fresh); err == nil {
						reading.Release()
					}
				}
			})
		}
		_, err := phone.node.Join(c.Context(), invitation, "again")
		reads.Wait()
		c.must(err)
		phone.mustExec(increment)
		c.converge(1, phone)
	})
}
