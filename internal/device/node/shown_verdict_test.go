package node_test

import (
	"testing"

	"github.com/strandline/strandline/internal/commit/outbox"
)

func TestAVerdictThatWasShownOutlastsAPowerCut(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		phone := c.devices[3]
		id := phone.queue("UPDATE t SET n = n - 5")
		shown, err := phone.strand().Await(c.Context(), id)
		c.must(err)
		phone.crash()
		c.isolate(phone)
		phone.start()
		if kept, err := phone.strand().Outbox().Get(id); err != nil || shown.State != outbox.Rejected || kept.State != shown.State {
			t.Errorf("it was shown as %s, and is now %s (%v)", shown.State, kept.State, err)
		}
	})
}
