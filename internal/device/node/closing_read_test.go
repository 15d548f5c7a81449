package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/strands/strand"
)

func TestAStaleReadThatItsStrandsClosingOvertakesSaysSo(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		time.Sleep(time.Minute)
		c.overhear(func(e *wire.Envelope) bool { return e.GetFeed() != nil }, func() {
			phone.mustExec(increment)
			s, read := phone.strand(), make(chan error)
			go func() {
				_, err := s.Read(c.Context(), strand.Stale) // waits for the phone's own commit
				read <- err
			}()
			time.Sleep(oneWay)
			phone.stop()
			if err := <-read; !errors.Is(err, strand.ErrClosed) {
				c.Fatal("the read got", err)
			}
		})
	})
}
