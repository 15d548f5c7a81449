package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestKeysAreSaidToCrowdAStrandLongBeforeTheyFillIt(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		admin := c.devices[0]
		c.hostedOnly(2 << 20)
		c.must(admin.op(roster.SetKeyLifetime(time.Hour)))
		warning := func() string {
			_, err := admin.count(strand.Fresh)
			c.must(err)
			c.must(admin.strand().Poll(c.Context()))
			return strings.Join(admin.strand().CrowdedByKeys(), " ")
		}
		for keys := 0; warning() == ""; c.must(admin.strand().Outbox().Drain(c.Context())) {
			if keys > 20_000 {
				c.Fatal("there is no warning")
			}
			for range 1000 {
				keys++
				admin.queueUnder(fmt.Sprint("order-", keys), increment)
			}
		}
		if paid, _ := admin.count(strand.Fresh); paid < 2000 || admin.warnsOf("nearly full") || !strings.Contains(warning(), "`strandline forget-keys s always`") {
			c.Fatalf("after %d keys the warning is %q, beside %v", paid, warning(), admin.strand().Status().Warnings)
		}
		time.Sleep(2 * time.Hour)
		c.must(admin.op(roster.ForgetKeys()))
		c.eventually("the warning's end", func() bool {
			admin.mustExec(increment)
			return warning() == ""
		})
	})
}
