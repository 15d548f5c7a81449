package testkit

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/lab/simnet"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// Hop is how long a message takes among [Errands].
const Hop = 10 * time.Millisecond

// Errands is a strand on a virtual clock, with one voter and an admin's device, in which commands are interrupted.
type Errands struct {
	*testing.T
	Net          *simnet.Net
	Voter, Admin *strandline.Strand
	Stalled      atomic.Bool
	CloseVoter   func() error
}

func (e *Errands) Open(host *node.HostQuota) *strandline.Node { return e.OpenOn(vfs.NewMem(), host) }

func (e *Errands) OpenOn(fs vfs.FS, host *node.HostQuota) *strandline.Node {
	relays := []string{relayaddr.Address{HostPort: "relay.invalid:1"}.String()}
	n := must(node.Open(node.Config{Dir: "/data", FS: fs, Connect: e.Net.Connect, Relays: relays, Host: host}))
	e.Cleanup(func() { n.Close() })
	return Wrap(n)
}

func (e *Errands) Link(o strandline.InviteOptions) string {
	return must(e.Voter.Invite(e.Context(), o)).Link
}

// InterruptEverywhere runs a story once for each message that its command may wait for. There interrupt stalls the
// network, ends the command's context, and restores the network. It returns the command's error.
func InterruptEverywhere(t *testing.T, story func(e *Errands, interrupt func(func(context.Context) error) error)) {
	for after, finished := Hop/2, false; !finished && !t.Failed(); after += Hop {
		finished = true
		bubble.Test(t, func(t *testing.T) {
			t.Log("interrupted after", after)
			t.Cleanup(func() { time.Sleep(time.Minute) }) // for what is still in the network
			e := &Errands{T: t}
			e.Net = simnet.New(func(_, _ ids.Device, _ link.Lane, _ []byte) (time.Duration, bool) {
				if e.Stalled.Load() {
					return time.Second, false
				}
				return Hop, false
			})
			founder := e.Open(nil)
			e.Voter, e.CloseVoter = must(founder.Create(t.Context(), "s", strandline.CreateOptions{})), founder.Close
			e.Admin = must(e.Open(nil).Join(t.Context(), e.Link(strandline.InviteOptions{Can: "admin"}), strandline.JoinOptions{}))
			story(e, func(command func(context.Context) error) error {
				ctx, cancel := context.WithTimeout(t.Context(), after)
				defer cancel()
				defer e.Stalled.Store(false)
				stalled := make(chan struct{})
				stall := time.AfterFunc(after, func() { e.Stalled.Store(true); close(stalled) })
				defer func() {
					if !stall.Stop() { // it fires with the deadline, and must not stall the network after that has been mended
						<-stalled
					}
				}()
				err := command(ctx)
				finished = err == nil || after > 40*Hop
				return err
			})
		})
	}
}

func (e *Errands) Succeeds(err error) {
	e.Helper()
	if err != nil {
		e.Fatal("the repeat failed:", err)
	}
}

func (e *Errands) AwaitVoters(count int) {
	e.Helper()
	for began := time.Now(); len(must(e.Voter.Status(e.Context())).Storage) != count; time.Sleep(time.Second) {
		if time.Since(began) > time.Minute {
			e.Fatal("the strand never had", count, "voters")
		}
	}
}

// FaultIsGone is what a test that is expected to fail says if it no longer does.
const FaultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

// Uninterrupted tells a story of [Errands] once, with no interruption.
func Uninterrupted(t *testing.T, story func(*Errands)) {
	InterruptEverywhere(t, func(e *Errands, _ func(func(context.Context) error) error) { story(e) })
}

// MakeKeyUnhurried hides the context's deadline, since the leader would drop a call whose deadline is so near.
func (e *Errands) MakeKeyUnhurried(ctx context.Context) error {
	unhurried, cancel := context.WithCancel(e.Context())
	defer cancel()
	context.AfterFunc(ctx, cancel)
	return errOf(e.Admin.NewRecoveryKey(unhurried))
}
