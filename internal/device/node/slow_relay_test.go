// This test simulates thousands of payments, which is slow under the race detector.

//go:build !race

package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/lab/packetnet"
)

func TestALossyRelaySoonCostsPaymentsNothing(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		voters, phones := w.onBroadband()
		w.list(voters[0], w.relays[1], nil)
		load := &timedLoad{phones: phones}
		load.pay(2 * time.Second)
		calm := load.pay(3 * time.Second)
		leader := w.leader()
		first := leader.term()
		host, _, _ := strings.Cut(phones[0].node.Network().Path(leader.id).Via, ":")
		w.packets.SetLink(host, packetnet.Link{Loss: 0.3})
		load.pay(8 * time.Second)
		late := load.pay(4 * time.Second)
		if late() > calm()*3/2 || leader.term() != first {
			w.Errorf("the p99 went from %v to %v, with %d elections", calm(), late(), leader.term()-first)
		}
	})
}
