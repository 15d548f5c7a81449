package hosts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestGuestsWithNoMajorityAreAllWaitedForAtOnce(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		const count = 257 // one more than are visited at a time
		creator, host := e.Open(nil), e.Open(new(node.HostQuota))
		for i := range count {
			must(creator.Create(e.Context(), fmt.Sprint("g", i), strandline.CreateOptions{Hosts: []string{host.HostAddress()}}))
		}
		time.Sleep(10 * time.Second)
		creator.Close()
		began := time.Now()
		guests := must(host.Guests(e.Context())).Guests
		if took := time.Since(began); took > 9*time.Second || len(guests) != count || slices.ContainsFunc(guests, func(g strandline.Guest) bool { return g.Majority }) {
			e.Error("after", took, "it lists", len(guests), "such as", guests[0])
		}
	})
}
