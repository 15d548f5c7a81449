package hosts_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestAddingAHostCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		add := func(host *strandline.Node) func(context.Context) error {
			return func(ctx context.Context) error { return e.Admin.AddHost(ctx, host.HostAddress()) }
		}(e.Open(new(node.HostQuota)))
		_ = interrupt(add)
		e.Succeeds(add(e.Context()))
		e.AwaitVoters(2)
	})
}

func TestRemovingAHostCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		host := e.Open(new(node.HostQuota)).HostAddress()
		e.Succeeds(e.Admin.AddHost(e.Context(), host))
		e.AwaitVoters(2)
		remove := func(ctx context.Context) error { return errOf(e.Admin.RemoveHost(ctx, host)) }
		_ = interrupt(remove)
		e.Succeeds(remove(e.Context()))
		e.AwaitVoters(1)
	})
}

func TestAHostWhoseDeviceWasRemovedCanBeAddedAgain(t *testing.T) {
	n := testkit.NewNetwork(t)
	host := n.Open(strandline.Config{Host: true, Relays: []string{n.Relay.Address()}}).Node
	n.Is(n.Root.AddHost(n.Ctx, host.HostAddress()), nil)
	n.AwaitVoters(n.Root, 2)
	must(n.Root.Remove(n.Ctx, host.Device())) // its member stays, and keeps its name
	n.Is(n.Root.AddHost(n.Ctx, host.HostAddress()), nil)
	n.AwaitVoters(n.Root, 2)
}

func TestAJoinCanBeRepeatedWithAnotherLinkAndName(t *testing.T) {
	for _, firstName := range []string{"ada", "founder"} { // the second is taken
		testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
			device, first := e.Open(nil), must(e.Voter.Invite(e.Context(), strandline.InviteOptions{}))
			err := interrupt(func(ctx context.Context) error {
				return errOf(device.Join(ctx, first.Link, strandline.JoinOptions{As: firstName}))
			})
			if _, revoking := e.Voter.Revoke(e.Context(), first.ID); revoking != nil && !errors.Is(revoking, strandline.ErrInviteUsed) {
				e.Fatal(revoking)
			}
			e.Log("the first try gave", err)
			s, err := device.Join(e.Context(), e.Link(strandline.InviteOptions{}), strandline.JoinOptions{As: "ada", DeviceName: "phone"})
			e.Succeeds(err)
			time.Sleep(time.Minute) // the first try's end must not undo the second
			e.Succeeds(errOf(s.NameDevice(e.Context(), "ada/phone", "old phone")))
		})
	}
}

func TestAJoinWithARecoveryKeyCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		device, key := e.Open(nil), must(e.Admin.NewRecoveryKey(e.Context()))
		join := func(ctx context.Context) error {
			return errOf(device.Join(ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key, DeviceName: "new"}))
		}
		_ = interrupt(join)
		e.Succeeds(join(e.Context()))
		left := must(e.Voter.Query(e.Context(), strandline.SQL("SELECT count(*), count(removed_at) FROM strand_devices")))
		if fmt.Sprint(left.Rows) != "[[3 1]]" {
			e.Fatal("devices, and those removed:", left.Rows)
		}
	})
}

func TestAHostThatEvictedAStrandUnheardCanBeAddedAgain(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.Open(new(node.HostQuota)), e.Open(new(node.HostQuota))}
		for _, host := range hosts {
			e.Succeeds(e.Admin.AddHost(e.Context(), host.HostAddress()))
		}
		e.AwaitVoters(3)
		e.Net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, true })
		must(hosts[0].Evict(e.Context(), "s", strandline.Force()))
		e.Net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return testkit.Hop, false })
		e.Succeeds(hosts[0].Unbar(e.Admin.ID()))
		time.Sleep(time.Minute)
		e.Succeeds(e.Admin.AddHost(e.Context(), hosts[0].HostAddress()))
		time.Sleep(time.Minute)
		e.Succeeds(hosts[1].Close()) // so that a commit needs the first
		e.Succeeds(errOf(e.Admin.Exec(e.Context(), "CREATE TABLE t(n)")))
	})
}

// The leader has the host's leaving in its log, and reads don't show it until the other voters acknowledge that.
func TestAHostStaysIfItIsAddedWhileItsLeavingHasYetToCommit(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.Open(new(node.HostQuota)), e.Open(new(node.HostQuota))}
		for _, host := range hosts {
			e.Succeeds(e.Admin.AddHost(e.Context(), host.HostAddress()))
		}
		e.AwaitVoters(3)
		time.Sleep(time.Minute)
		mended := time.Now().Add(40 * testkit.Hop)
		e.Net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope, m := new(wire.Envelope), new(raftpb.Message)
			must(0, errors.Join(wire.Unmarshal(message, envelope), proto.Unmarshal(envelope.GetPeer().GetRaft(), m)))
			return testkit.Hop, m.GetType() == raftpb.MsgAppResp && time.Now().Before(mended)
		})
		ctx, cancel := context.WithTimeout(e.Context(), 10*testkit.Hop)
		defer cancel()
		if _, err := hosts[0].Evict(ctx, "s"); err == nil {
			e.Fatal("the eviction was not interrupted")
		}
		e.Succeeds(e.Admin.AddHost(e.Context(), hosts[0].HostAddress()))
		time.Sleep(time.Minute)
		e.AwaitVoters(3)
	})
}

// A TCP connection delivers all that was sent during an outage once that is over.
func TestAHostStaysIfItsLeavingArrivesWhileItIsAddedAgain(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 14 * time.Second, 17 * time.Second, 22 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) { addHostAgainAsOutageEnds(t, outage) })
	}
}

func addHostAgainAsOutageEnds(t *testing.T, outage time.Duration) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.Open(new(node.HostQuota)), e.Open(new(node.HostQuota)), e.Open(new(node.HostQuota))}
		for _, host := range hosts {
			e.Succeeds(e.Admin.AddHost(e.Context(), host.HostAddress()))
		}
		time.Sleep(time.Minute)
		host, voters := hosts[0], len(must(e.Admin.Status(e.Context())).Storage)
		if host.Device() == must(e.Admin.Status(e.Context())).Leader {
			host = hosts[1]
		}
		mended := time.Now().Add(outage)
		e.Net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope := new(wire.Envelope)
			must(0, wire.Unmarshal(message, envelope))
			if from.String() != host.Device() || envelope.GetSubmit() == nil && !e.Stalled.Load() {
				return testkit.Hop, false
			}
			e.Stalled.Store(true) // from the request to leave on
			return max(time.Until(mended), testkit.Hop), false
		})
		must(host.Evict(e.Context(), "s", strandline.Force()))
		e.Succeeds(host.Unbar(e.Admin.ID()))
		time.Sleep(time.Until(mended) - time.Second)
		e.Succeeds(e.Admin.AddHost(e.Context(), host.HostAddress()))
		time.Sleep(time.Minute)
		if status := must(e.Admin.Status(e.Context())); len(status.Storage) != voters || !slices.Contains(status.Storage, host.Device()) {
			e.Error("the voters are", status.Storage)
		}
	})
}
