package hosts_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// standing describes all that a command of several steps can change, in the strand and on the node that ran it.
func standing(e *testkit.Errands, n *strandline.Node) string {
	devices := must(e.Voter.Query(e.Context(), strandline.SQL("SELECT id, storage, removed_at FROM strand_devices ORDER BY id")))
	return fmt.Sprint(devices.Rows, len(n.Strands()), must(n.Guests(e.Context())).Barred)
}

func TestACommandThatIsCutOffNeverDeniesWhatItDid(t *testing.T) {
	type command = func(context.Context) error
	asAdmin := func(e *testkit.Errands, n *strandline.Node, can string) *strandline.Strand {
		return must(n.Join(e.Context(), e.Link(strandline.InviteOptions{Can: can}), strandline.JoinOptions{}))
	}
	for name, prepare := range map[string]func(*testkit.Errands, *strandline.Node) command{
		"create": func(e *testkit.Errands, n *strandline.Node) command {
			o := strandline.CreateOptions{DeviceName: "phone", Hosts: []string{e.Open(new(node.HostQuota)).HostAddress()}}
			return func(ctx context.Context) error { return errOf(n.Create(ctx, "own", o)) }
		},
		"join": func(e *testkit.Errands, n *strandline.Node) command {
			link := e.Link(strandline.InviteOptions{})
			return func(ctx context.Context) error {
				return errOf(n.Join(ctx, link, strandline.JoinOptions{DeviceName: "phone"}))
			}
		},
		"join with a recovery key": func(e *testkit.Errands, n *strandline.Node) command {
			key := must(e.Admin.NewRecoveryKey(e.Context()))
			return func(ctx context.Context) error {
				return errOf(n.Join(ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
			}
		},
		"hosts add": func(e *testkit.Errands, n *strandline.Node) command {
			s, host := asAdmin(e, n, "admin"), e.Open(new(node.HostQuota))
			return func(ctx context.Context) error { return s.AddHost(ctx, host.HostAddress()) }
		},
		"leave": func(e *testkit.Errands, n *strandline.Node) command {
			s := asAdmin(e, n, "admin,storage")
			return func(ctx context.Context) error { return errOf(s.Leave(ctx)) }
		},
		"evict": func(e *testkit.Errands, n *strandline.Node) command {
			e.Succeeds(e.Admin.AddHost(e.Context(), n.HostAddress()))
			return func(ctx context.Context) error { return errOf(n.Evict(ctx, "s")) }
		},
	} {
		for _, closes := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, by its node closing: %v", name, closes), func(t *testing.T) {
				t.Parallel()
				cutOff := 0
				testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(command) error) {
					fs := vfs.NewMem()
					n := e.OpenOn(fs, new(node.HostQuota))
					run := prepare(e, n)
					time.Sleep(5 * time.Second)
					before := standing(e, n)
					err := interrupt(func(timed context.Context) error {
						ctx, cancel := context.WithCancel(e.Context()) // the leader would drop a call whose deadline is so near
						defer cancel()
						if closes {
							cancel = func() { n.Close() }
						}
						defer context.AfterFunc(timed, cancel)()
						return run(ctx)
					})
					if err == nil {
						return
					}
					cutOff++
					time.Sleep(time.Second)
					e.Stalled.Store(false)
					n.Close()
					n = e.OpenOn(fs, new(node.HostQuota))
					time.Sleep(20 * time.Second)
					if after := standing(e, n); after != before && !errors.Is(err, strandline.ErrUnknownOutcome) {
						e.Errorf("it gave %q, and yet\n%s has become\n%s", err, before, after)
					}
				})
				if cutOff == 0 {
					t.Error("it was never cut off")
				}
			})
		}
	}
}
