package strandline_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
)

func (n *network) addHost() *peer {
	host := n.open(strandline.Config{Relays: []string{n.relay.Address()}, Host: true})
	n.is(n.root.AddHost(n.ctx, host.node.HostAddress()), nil)
	return host
}

func TestDoctorNamesAVoterThatIsOnlineWithoutTheStrand(t *testing.T) {
	n := newNetwork(t)
	ada, host := n.join("ada", "storage"), n.addHost()
	n.awaitVoters(n.root, 3)
	named := func() bool { return strings.Contains(fmt.Sprint(n.root.Doctor(n.ctx)), host.node.Device()[:8]) }
	n.eventually("all vote", func() bool { return !named() })
	n.root.node.Close()
	ada.node.Close()
	must(host.node.Evict(n.ctx, "market", strandline.Force()))
	n.root.restart()
	ada.restart()
	n.awaitCommit(n.root)
	n.eventually("the host is found", func() bool {
		return must(n.root.Status(n.ctx)).Paths[host.node.Device()].Kind != "none" && named()
	})
}

func TestDoctorFindsNoProblemInAGuestThatHasRemovedTheHost(t *testing.T) {
	n := newNetwork(t)
	host := n.addHost()
	n.awaitVoters(n.root, 2)
	must(n.root.Remove(n.ctx, host.node.Device()))
	n.eventually("the host knows", func() bool { return must(host.node.Guests(n.ctx)).Guests[0].Removed })
	if findings := host.node.Doctor(n.ctx); slices.ContainsFunc(findings, func(f strandline.Finding) bool { return f.Severity != strandline.Healthy }) {
		t.Error("the host's findings are", findings)
	}
}
