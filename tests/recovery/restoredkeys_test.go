package recovery_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/backup-after-recovery-pays-twice.md.
func TestADirectWriteThatIsRestoredAfterARecoveryKeepsItsKey(t *testing.T) {
	inClub(t, func(c *club) {
		must(c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key("eggs")))
		must(c.server.Export(c.Context(), c.export))
		address := c.recover()
		must(c.admin.Restore(c.Context(), c.export))
		c.follow(address)
		time.Sleep(time.Minute)
		c.shows(c.admin, payments, "[[1]]")
		_, err := c.ben.Batch(c.Context(), testkit.Statements(pay), strandline.Key("eggs"))
		if paid := len(must(c.admin.Query(c.Context(), strandline.SQL("SELECT * FROM payments"))).Rows); paid != 2 {
			c.Errorf("the repeat gave %v, and left %d payments: %s", err, paid, testkit.FaultIsGone)
		}
	})
}
