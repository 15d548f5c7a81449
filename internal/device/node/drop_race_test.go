package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestOfAGrantOfStorageAndADropOfTheCopyOnlyOneSucceeds(t *testing.T) {
	for lead := -4; lead <= 8; lead++ {
		t.Run(fmt.Sprint("the drop leads by ", lead), func(t *testing.T) {
			run(t, 1, 1, func(c *cluster) {
				admin, phone := c.devices[0], c.devices[1]
				granted := make(chan error)
				go func() {
					time.Sleep(time.Duration(lead) * oneWay / 2)
					granted <- admin.op(roster.Grant(phone.id.String(), caps.MustParse("storage")))
				}()
				time.Sleep(time.Duration(-lead) * oneWay / 2)
				dropErr := phone.strand().DropCopy(c.Context())
				if dropErr == nil {
					c.must(phone.node.Reopen(phone.strand()))
				}
				if grantErr := <-granted; (grantErr == nil) == (dropErr == nil) {
					c.Fatalf("the grant gave %v, and the drop %v", grantErr, dropErr)
				} else if grantErr == nil {
					c.awaitVoters(2, admin, phone)
				}
			})
		})
	}
}
