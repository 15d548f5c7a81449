package doctor_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestHealthShowsTheOneStrandInWhichARunningFellowDoesNotVote(t *testing.T) {
	for _, strands := range []int{2, 12} {
		t.Run(fmt.Sprint(strands), func(t *testing.T) {
			testkit.Uninterrupted(t, func(e *testkit.Errands) {
				founder, watcher, small := e.Open(nil), e.Open(new(node.HostQuota)), e.Open(&node.HostQuota{Bytes: 20 << 20, BytesEach: 1 << 20})
				o := strandline.CreateOptions{Hosts: []string{watcher.HostAddress(), e.Open(new(node.HostQuota)).HostAddress(), small.HostAddress()}}
				for i := range strands - 1 {
					must(founder.Create(e.Context(), fmt.Sprint("circle", i), o))
				}
				large := must(e.Open(nil).Create(e.Context(), "large", o))
				time.Sleep(time.Minute)
				for i := range 12 {
					if _, err := large.Exec(e.Context(), fmt.Sprintf("CREATE TABLE t%d AS SELECT zeroblob(500000)", i)); err != nil {
						time.Sleep(time.Second) // for the small host to give up the lead
					}
				}
				time.Sleep(time.Minute)
				if h := must(watcher.Health(e.Context())); h.Healthy || h.Fragile != 1 {
					e.Errorf("the health is %+v", h)
				}
				for _, g := range must(watcher.Guests(e.Context())).Guests {
					if g.Degraded != (g.Strand == "large") {
						e.Errorf("a guest is listed as %+v", g)
					}
				}
			})
		})
	}
}

func TestHealthAsksTheFellowsThatItDoesNotList(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		host, founders := e.Open(new(node.HostQuota)), make([]*strandline.Node, 65)
		for i := range founders {
			founders[i] = e.Open(nil)
			must(founders[i].Create(e.Context(), "circle", strandline.CreateOptions{Hosts: []string{host.HostAddress()}}))
		}
		time.Sleep(time.Second)
		listed := must(host.Health(e.Context())).Peers
		for _, founder := range founders {
			if !slices.ContainsFunc(listed, func(p strandline.Peer) bool { return p.Device == founder.Device() }) {
				founder.Close()
			}
		}
		time.Sleep(11 * time.Second) // for which the last answer is used again
		if h := must(host.Health(e.Context())); h.Healthy || h.Fragile != 1 {
			e.Errorf("%d strands are fragile", h.Fragile)
		}
	})
}
