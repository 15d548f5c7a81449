package strandline_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/node"
	"github.com/strandline/strandline/internal/relayaddr"
	"github.com/strandline/strandline/internal/wire"
)

const hop = 10 * time.Millisecond

// errands is a strand on a virtual clock, with one voter and an admin's device, in which commands are interrupted.
type errands struct {
	*testing.T
	net          *simnet.Net
	voter, admin *strandline.Strand
	stalled      atomic.Bool
}

func (e *errands) open(host *node.HostQuota) *strandline.Node { return e.openOn(vfs.NewMem(), host) }

func (e *errands) openOn(fs vfs.FS, host *node.HostQuota) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: fs, Connect: e.net.Connect, Relays: relays, Host: host}))
	e.Cleanup(func() { n.Close() })
	return strandline.Wrap(n)
}

func (e *errands) link(o strandline.InviteOptions) string {
	return must(e.voter.Invite(e.Context(), o)).Link
}

// interruptEverywhere runs a story once for each message that its command may wait for. There interrupt stalls the
// network, ends the command's context, and restores the network. It returns the command's error.
func interruptEverywhere(t *testing.T, story func(e *errands, interrupt func(func(context.Context) error) error)) {
	for after, finished := hop/2, false; !finished && !t.Failed(); after += hop {
		finished = true
		bubble.Test(t, func(t *testing.T) {
			t.Log("interrupted after", after)
			t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
			e := &errands{T: t}
			e.net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				if e.stalled.Load() {
					return time.Second, false
				}
				return hop, false
			})
			e.voter = must(e.open(nil).Create(t.Context(), "s", strandline.CreateOptions{}))
			e.admin = must(e.open(nil).Join(t.Context(), e.link(strandline.InviteOptions{Can: "admin"}), strandline.JoinOptions{}))
			story(e, func(command func(context.Context) error) error {
				ctx, cancel := context.WithTimeout(t.Context(), after)
				defer cancel()
				defer e.stalled.Store(false)
				defer time.AfterFunc(after, func() { e.stalled.Store(true) }).Stop()
				err := command(ctx)
				finished = err == nil || after > 40*hop
				return err
			})
		})
	}
}

func (e *errands) succeeds(err error) {
	e.Helper()
	if err != nil {
		e.Fatal("the repeat failed:", err)
	}
}

func (e *errands) awaitVoters(count int) {
	e.Helper()
	for began := time.Now(); len(must(e.voter.Status(e.Context())).Storage) != count; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			e.Fatal("the strand never had", count, "voters")
		}
	}
}

func TestAddingAHostCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		add := func(host *strandline.Node) func(context.Context) error {
			return func(ctx context.Context) error { return e.admin.AddHost(ctx, host.HostAddress()) }
		}(e.open(new(node.HostQuota)))
		_ = interrupt(add)
		e.succeeds(add(e.Context()))
		e.awaitVoters(2)
	})
}

func TestRemovingAHostCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		host := e.open(new(node.HostQuota)).HostAddress()
		e.succeeds(e.admin.AddHost(e.Context(), host))
		e.awaitVoters(2)
		remove := func(ctx context.Context) error { return errOf(e.admin.RemoveHost(ctx, host)) }
		_ = interrupt(remove)
		e.succeeds(remove(e.Context()))
		e.awaitVoters(1)
	})
}

func TestAHostWhoseDeviceWasRemovedCanBeAddedAgain(t *testing.T) {
	n := newNetwork(t)
	host := n.open(strandline.Config{Host: true, Relays: []string{n.relay.Address()}}).node
	n.is(n.root.AddHost(n.ctx, host.HostAddress()), nil)
	n.awaitVoters(n.root, 2)
	must(n.root.Remove(n.ctx, host.Device())) // its member stays, and keeps its name
	n.is(n.root.AddHost(n.ctx, host.HostAddress()), nil)
	n.awaitVoters(n.root, 2)
}

func TestAJoinCanBeRepeatedWithAnotherLinkAndName(t *testing.T) {
	for _, firstName := range []string{"ada", "founder"} { // the second is taken
		interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
			device, first := e.open(nil), must(e.voter.Invite(e.Context(), strandline.InviteOptions{}))
			err := interrupt(func(ctx context.Context) error {
				return errOf(device.Join(ctx, first.Link, strandline.JoinOptions{As: firstName}))
			})
			if _, revoking := e.voter.Revoke(e.Context(), first.ID); revoking != nil && !errors.Is(revoking, strandline.ErrInviteUsed) {
				e.Fatal(revoking)
			}
			e.Log("the first try gave", err)
			s, err := device.Join(e.Context(), e.link(strandline.InviteOptions{}), strandline.JoinOptions{As: "ada", DeviceName: "phone"})
			e.succeeds(err)
			time.Sleep(time.Minute) // the first try's end must not undo the second
			e.succeeds(errOf(s.NameDevice(e.Context(), "ada/phone", "old phone")))
		})
	}
}

func TestAJoinWithARecoveryKeyCanBeRepeatedAfterAnyInterruption(t *testing.T) {
	interruptEverywhere(t, func(e *errands, interrupt func(func(context.Context) error) error) {
		device, key := e.open(nil), must(e.admin.NewRecoveryKey(e.Context()))
		join := func(ctx context.Context) error {
			return errOf(device.Join(ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key, DeviceName: "new"}))
		}
		_ = interrupt(join)
		e.succeeds(join(e.Context()))
		left := must(e.voter.Query(e.Context(), strandline.SQL("SELECT count(*), count(removed_at) FROM strand_devices")))
		if fmt.Sprint(left.Rows) != "[[3 1]]" {
			e.Fatal("devices, and those removed:", left.Rows)
		}
	})
}

func TestAHostThatEvictedAStrandUnheardCanBeAddedAgain(t *testing.T) {
	interruptEverywhere(t, func(e *errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.open(new(node.HostQuota)), e.open(new(node.HostQuota))}
		for _, host := range hosts {
			e.succeeds(e.admin.AddHost(e.Context(), host.HostAddress()))
		}
		e.awaitVoters(3)
		e.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return hop, true })
		must(hosts[0].Evict(e.Context(), "s", strandline.Force()))
		e.net.SetFate(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) { return hop, false })
		e.succeeds(hosts[0].Unbar(e.admin.ID()))
		time.Sleep(time.Minute)
		e.succeeds(e.admin.AddHost(e.Context(), hosts[0].HostAddress()))
		time.Sleep(time.Minute)
		e.succeeds(hosts[1].Close()) // so that a commit needs the first
		e.succeeds(errOf(e.admin.Exec(e.Context(), "CREATE TABLE t(n)")))
	})
}

// The leader has the host's leaving in its log, and reads don't show it until the other voters acknowledge that.
func TestAHostStaysIfItIsAddedWhileItsLeavingHasYetToCommit(t *testing.T) {
	interruptEverywhere(t, func(e *errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.open(new(node.HostQuota)), e.open(new(node.HostQuota))}
		for _, host := range hosts {
			e.succeeds(e.admin.AddHost(e.Context(), host.HostAddress()))
		}
		e.awaitVoters(3)
		time.Sleep(time.Minute)
		mended := time.Now().Add(40 * hop)
		e.net.SetFate(func(_, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope, m := new(wire.Envelope), new(raftpb.Message)
			must(0, errors.Join(wire.Unmarshal(message, envelope), proto.Unmarshal(envelope.GetPeer().GetRaft(), m)))
			return hop, m.GetType() == raftpb.MsgAppResp && time.Now().Before(mended)
		})
		ctx, cancel := context.WithTimeout(e.Context(), 10*hop)
		defer cancel()
		if _, err := hosts[0].Evict(ctx, "s"); err == nil {
			e.Fatal("the eviction was not interrupted")
		}
		e.succeeds(e.admin.AddHost(e.Context(), hosts[0].HostAddress()))
		time.Sleep(time.Minute)
		e.awaitVoters(3)
	})
}

// A TCP connection delivers all that was sent during an outage once that is over.
func TestAHostStaysIfItsLeavingArrivesWhileItIsAddedAgain(t *testing.T) {
	for _, outage := range []time.Duration{8 * time.Second, 14 * time.Second, 17 * time.Second, 22 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) { addHostAgainAsOutageEnds(t, outage) })
	}
}

func addHostAgainAsOutageEnds(t *testing.T, outage time.Duration) {
	interruptEverywhere(t, func(e *errands, _ func(func(context.Context) error) error) {
		hosts := []*strandline.Node{e.open(new(node.HostQuota)), e.open(new(node.HostQuota)), e.open(new(node.HostQuota))}
		for _, host := range hosts {
			e.succeeds(e.admin.AddHost(e.Context(), host.HostAddress()))
		}
		time.Sleep(time.Minute)
		host, voters := hosts[0], len(must(e.admin.Status(e.Context())).Storage)
		if host.Device() == must(e.admin.Status(e.Context())).Leader {
			host = hosts[1]
		}
		mended := time.Now().Add(outage)
		e.net.SetFate(func(from, _ ids.Device, _ link.Lane, message []byte) (time.Duration, bool) {
			envelope := new(wire.Envelope)
			must(0, wire.Unmarshal(message, envelope))
			if from.String() != host.Device() || envelope.GetSubmit() == nil && !e.stalled.Load() {
				return hop, false
			}
			e.stalled.Store(true) // from the request to leave on
			return max(time.Until(mended), hop), false
		})
		must(host.Evict(e.Context(), "s", strandline.Force()))
		e.succeeds(host.Unbar(e.admin.ID()))
		time.Sleep(time.Until(mended) - time.Second)
		e.succeeds(e.admin.AddHost(e.Context(), host.HostAddress()))
		time.Sleep(time.Minute)
		if status := must(e.admin.Status(e.Context())); len(status.Storage) != voters || !slices.Contains(status.Storage, host.Device()) {
			e.Error("the voters are", status.Storage)
		}
	})
}
