package recovery_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestARecoveryKeyRemovesAFounderWhoseClockWasAhead(t *testing.T) {
	n := testkit.NewNetwork(t)
	var ahead atomic.Int64
	ahead.Store(int64(time.Hour))
	old := n.Open(strandline.Config{Relays: []string{n.Relay.Address()}, Now: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }})
	old.Strand = must(old.Node.Create(n.Ctx, "club", strandline.CreateOptions{}))
	ahead.Store(0)
	key := must(old.NewRecoveryKey(n.Ctx))
	replacement := n.Open(strandline.Config{})
	replacement.Strand = must(replacement.Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.Shows(replacement, "SELECT id = strand_device() FROM strand_devices WHERE removed_at IS NULL", "[[1]]")
}

func TestTheRecoveryKeyOfAStorageDeviceNeedsACopy(t *testing.T) {
	for name, wasMember := range map[string]bool{"on a new device": false, "on one that was removed": true} {
		t.Run(name, func(t *testing.T) {
			n := testkit.NewNetwork(t)
			ada := n.Join("ada", "")
			device := ada.Node
			must(n.Root.Remove(n.Ctx, "ada"))
			if !wasMember {
				device = n.Open(strandline.Config{}).Node
			}
			key := must(n.Root.NewRecoveryKey(n.Ctx))
			n.Is(errOf(device.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key, NoCopy: true})), strandline.ErrInvalid)
			n.Shows(n.Root, "SELECT state FROM strand_invitations WHERE kind = 'recovery'", "[[open]]")
		})
	}
}

func TestARecoveryKeyInDoubtSaysThatTheEarlierOneMayHaveEnded(t *testing.T) {
	ended := false
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		paper := must(e.Admin.NewRecoveryKey(e.Context()))
		err := interrupt(e.MakeKeyUnhurried)
		if !errors.Is(err, strandline.ErrUnknownOutcome) {
			return
		}
		must(e.Admin.Await(e.Context(), failure.From(err).ID))
		if _, joining := e.Open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: paper.Key}); joining != nil {
			if ended = true; !strings.Contains(err.Error(), "earlier recovery key") {
				e.Error("the key on paper has ended, and its owner was told only:", err)
			}
		}
	})
	if !ended {
		t.Error("no interruption ends the earlier key")
	}
}

func TestARecoveryKeyInDoubtIsHandedOver(t *testing.T) {
	committed := false
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		paper := must(e.Admin.NewRecoveryKey(e.Context()))
		doubt := failure.From(interrupt(e.MakeKeyUnhurried))
		if doubt == nil || doubt.Code != strandline.ErrUnknownOutcome {
			return
		}
		if strings.Contains(doubt.Error(), doubt.RecoveryKey) {
			e.Fatalf("the key is %q, and the message %q", doubt.RecoveryKey, doubt)
		}
		if must(e.Admin.Await(e.Context(), doubt.ID)).State == strandline.Committed {
			committed, paper.Key = true, doubt.RecoveryKey
		}
		must(e.Open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: paper.Key}))
	})
	if !committed {
		t.Error("no key in doubt committed")
	}
}

func TestARecoveryKeyInDoubtCanBeCommittedAgain(t *testing.T) {
	testkit.InterruptEverywhere(t, func(e *testkit.Errands, interrupt func(func(context.Context) error) error) {
		doubt := failure.From(interrupt(e.MakeKeyUnhurried))
		if doubt == nil || doubt.Code != strandline.ErrUnknownOutcome {
			return
		}
		paper := must(e.Admin.CommitRecoveryKey(e.Context(), doubt.RecoveryKey))
		must(e.Admin.Await(e.Context(), doubt.ID)) // the first attempt may come last
		must(e.Open(nil).Join(e.Context(), paper.Address, strandline.JoinOptions{RecoveryKey: doubt.RecoveryKey}))
	})
}

func TestARecoveryKeyRemovesAnAdminThatJoinedWhileTheClockWasAhead(t *testing.T) {
	n := testkit.NewNetwork(t)
	var ahead atomic.Int64
	n.Root.Config.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	n.Root.Restart()
	link := must(n.Root.Invite(n.Ctx, strandline.InviteOptions{Can: "admin"})).Link
	ahead.Store(int64(time.Hour))
	lost := must(n.Open(strandline.Config{}).Node.Join(n.Ctx, link, strandline.JoinOptions{As: "ada"}))
	n.Is(n.Root.Node.Close(), nil)
	ahead.Store(0)
	n.Root.Restart()
	var key strandline.RecoveryKey
	n.Eventually("a key is made", func() (made bool) {
		var err error
		key, err = lost.NewRecoveryKey(n.Ctx)
		return err == nil
	})
	replacement := n.Open(strandline.Config{})
	replacement.Strand = must(replacement.Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.Shows(replacement, "SELECT id = strand_device() FROM strand_devices WHERE member = strand_member() AND removed_at IS NULL", "[[1]]")
}

func TestAnInterruptedJoinWithARecoveryKeyStillRemovesTheLostDevice(t *testing.T) {
	for name, restarts := range map[string]bool{"the call is given up": false, "the node restarts too": true} {
		t.Run(name, func(t *testing.T) {
			n := testkit.NewNetwork(t)
			key, replacement := must(n.Root.NewRecoveryKey(n.Ctx)), n.Open(strandline.Config{})
			// The lost device is the only voter, so its removal waits for the new one to copy the strand and take over.
			ctx, interrupt := context.WithCancel(n.Ctx)
			go func() {
				defer interrupt()
				for ctx.Err() == nil && !slices.ContainsFunc(replacement.Node.Strands(), func(s *strandline.Strand) bool { return s.Member() != "" }) {
					time.Sleep(100 * time.Microsecond)
				}
			}()
			_, err := replacement.Node.Join(ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key})
			t.Log("the join gave", err)
			if replacement.Strand = must(replacement.Node.Strand("market")); restarts {
				replacement.Restart()
			}
			n.Eventually("the lost device is removed", func() bool {
				r, err := replacement.Query(n.Ctx, strandline.SQL("SELECT id FROM strand_devices WHERE removed_at IS NULL"))
				return err == nil && len(r.Rows) == 1
			})
			n.Eventually("the warning ends", func() bool {
				return !strings.Contains(strings.Join(must(replacement.Status(n.Ctx)).Warnings, ""), "lost one")
			})
		})
	}
}
