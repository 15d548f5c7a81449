package doctor_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestTheDoctorLetsIdleStrandsSleep(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		isProblem := func(f strandline.Finding) bool { return f.Severity == strandline.Problem }
		time.Sleep(time.Hour)
		b.Overhear.Store(new(func(e *wire.Envelope) {
			if e.GetPeer() != nil {
				b.Error("the voters woke:", e)
			}
		}))
		for _, server := range b.Voters {
			if findings := server.Doctor(b.Context()); slices.ContainsFunc(findings, isProblem) {
				b.Error("in a healthy strand, the doctor finds", findings)
			}
		}
		time.Sleep(time.Minute)
		b.Overhear.Store(nil)

		b.Silenced.Store(new(b.Voters[1].Device()))
		if findings := b.Voters[1].Doctor(b.Context()); !isProblem(findings[0]) {
			b.Error("on a server that is cut off, the doctor finds", findings)
		}
		b.Silenced.Store(nil)
	})
}

func TestTheDoctorNamesALeaderThatIsOutOfReach(t *testing.T) {
	testkit.Simulate(t, testkit.Broadband, load.Economy{Accounts: 2, Members: 1}, func(b *testkit.BusyStrand) {
		leader := must(must(b.Voters[0].Strand("busy")).Status(b.Context())).Leader
		b.Parted.Store(&[2]string{leader, b.Devices[0].Device()})
		defer b.Parted.Store(nil)
		time.Sleep(time.Minute)
		findings := b.Devices[0].Doctor(b.Context())
		if f := findings[0]; !strings.Contains(f.Summary, "can't reach its leader") || !strings.Contains(f.Summary, leader[:8]) || strings.Contains(fmt.Sprint(findings), "`strandline recover`") {
			b.Error("the doctor finds", findings)
		}
	})
}

func TestDoctorNamesAWrongClock(t *testing.T) {
	n := testkit.NewNetwork(t)
	slow := n.Open(strandline.Config{Now: func() time.Time { return time.Now().Add(-time.Hour) }})
	slow.Strand = must(slow.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	if findings := fmt.Sprint(slow.Doctor(n.Ctx)); !strings.Contains(findings, "behind the strand's time") {
		t.Error("the slow device's findings are", findings)
	}
	if findings := fmt.Sprint(n.Root.Doctor(n.Ctx)); strings.Contains(findings, "clock") {
		t.Error("the right device's findings are", findings)
	}
}

func TestTheDoctorPromisesStaleReadsOnlyWhereTheyWork(t *testing.T) {
	n := testkit.NewNetwork(t)
	with, without := n.Join("with", "write"), n.JoinWithoutCopy("without", "write")
	n.Is(n.Root.Node.Close(), nil)
	for p, works := range map[*testkit.Peer]bool{with: true, without: false} {
		_, err := p.Query(n.Ctx, strandline.SQL("SELECT 1"), strandline.Stale())
		findings := fmt.Sprint(p.Doctor(n.Ctx))
		if (err == nil) != works || strings.Contains(findings, "stale reads") != works || !strings.Contains(findings, "queued writes") {
			t.Errorf("a stale read gives %v, and the doctor finds %s", err, findings)
		}
	}
}

// withRelayClocks is a network that has a relay for each clock, which is so far ahead.
type withRelayClocks struct {
	link.Network
	ahead *atomic.Pointer[[]time.Duration]
}

func (n withRelayClocks) Relays(ids.Strand) (relays []link.RelayState) {
	for _, ahead := range *n.ahead.Load() {
		relays = append(relays, link.RelayState{Reserved: true, Time: time.Now().Add(ahead)})
	}
	return relays
}

func TestTheDoctorComparesAVotersClockWithItsRelays(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		var ahead atomic.Pointer[[]time.Duration]
		ahead.Store(new([]time.Duration))
		voter := testkit.Wrap(must(node.Open(node.Config{Dir: "/data", FS: vfs.NewMem(), Connect: func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			network, err := e.Net.Connect(key, h)
			return withRelayClocks{network, &ahead}, err
		}})))
		defer voter.Close()
		must(voter.Create(e.Context(), "own", strandline.CreateOptions{}))
		for _, clocks := range [][]time.Duration{{2 * time.Hour, 3 * time.Hour}, {2 * time.Hour, 0}} {
			ahead.Store(&clocks)
			time.Sleep(time.Hour) // until the strand is idle
			if findings := fmt.Sprint(voter.Doctor(e.Context())); strings.Contains(findings, "2h0m0s behind its relays'") != (clocks[1] != 0) {
				e.Errorf("with relays that are %v ahead, the doctor finds %s", clocks, findings)
			}
		}
	})
}

// shortDisk says that it has no space once full is set, but refuses no write.
type shortDisk struct {
	vfs.FS
	full *atomic.Bool
}

func (d shortDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{TotalBytes: 64 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 64 << 20, AvailBytes: 60 << 20}, nil
}

func TestTheDoctorPromisesNoQueuedWritesOnAFullDisk(t *testing.T) {
	testkit.Uninterrupted(t, func(e *testkit.Errands) {
		var full atomic.Bool
		voter, phone := e.Open(nil), e.OpenOn(shortDisk{vfs.NewMem(), &full}, nil)
		own := must(voter.Create(e.Context(), "own", strandline.CreateOptions{}))
		s := must(phone.Join(e.Context(), must(own.Invite(e.Context(), strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
		voter.Close()
		full.Store(true)
		time.Sleep(time.Minute)
		_, err := s.Queue(e.Context(), testkit.Statements("CREATE TABLE t(v)"))
		if findings := fmt.Sprint(s.Doctor(e.Context())); !errors.Is(err, strandline.ErrDiskFull) || !strings.Contains(findings, "only stale reads work") {
			e.Errorf("queueing gives %v, and the doctor finds %s", err, findings)
		}
	})
}

func addHost(n *testkit.Network) *testkit.Peer {
	host := n.Open(strandline.Config{Relays: []string{n.Relay.Address()}, Host: true})
	n.Is(n.Root.AddHost(n.Ctx, host.Node.HostAddress()), nil)
	return host
}

func TestDoctorNamesAVoterThatIsOnlineWithoutTheStrand(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada, host := n.Join("ada", "storage"), addHost(n)
	n.AwaitVoters(n.Root, 3)
	named := func() bool { return strings.Contains(fmt.Sprint(n.Root.Doctor(n.Ctx)), host.Node.Device()[:8]) }
	n.Eventually("all vote", func() bool { return !named() })
	n.Root.Node.Close()
	ada.Node.Close()
	must(host.Node.Evict(n.Ctx, "market", strandline.Force()))
	n.Root.Restart()
	ada.Restart()
	n.AwaitCommit(n.Root)
	n.Eventually("the host is found", func() bool {
		return must(n.Root.Status(n.Ctx)).Paths[host.Node.Device()].Kind != "none" && named()
	})
}

func TestDoctorFindsNoProblemInAGuestThatHasRemovedTheHost(t *testing.T) {
	n := testkit.NewNetwork(t)
	host := addHost(n)
	n.AwaitVoters(n.Root, 2)
	must(n.Root.Remove(n.Ctx, host.Node.Device()))
	n.Eventually("the host knows", func() bool { return must(host.Node.Guests(n.Ctx)).Guests[0].Removed })
	if findings := host.Node.Doctor(n.Ctx); slices.ContainsFunc(findings, func(f strandline.Finding) bool { return f.Severity != strandline.Healthy }) {
		t.Error("the host's findings are", findings)
	}
}

func TestTheDoctorNamesAStorageDeviceThatHasNoVote(t *testing.T) {
	testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
		admin, id := b.Voters[0].Strands()[0], b.Devices[0].Device()
		b.Devices[0].Suspend()
		must(admin.Grant(b.Context(), device.Member(), "write,storage"))
		time.Sleep(time.Minute)
		if findings := fmt.Sprint(admin.Doctor(b.Context())); !strings.Contains(findings, id[:8]) || !strings.Contains(findings, "doesn't vote") {
			b.Error("while the device sleeps, the doctor finds", findings)
		}
		b.Devices[0].Resume()
		time.Sleep(time.Minute)
		if findings := fmt.Sprint(admin.Doctor(b.Context())); strings.Contains(findings, "doesn't vote") {
			b.Error("once it has woken, the doctor finds", findings)
		}
	})
}
