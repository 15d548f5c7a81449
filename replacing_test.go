package strandline_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestARecoveryKeyRemovesAnAdminThatJoinedWhileTheClockWasAhead(t *testing.T) {
	n := newNetwork(t)
	var ahead atomic.Int64
	n.root.config.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	n.root.restart()
	link := must(n.root.Invite(n.ctx, strandline.InviteOptions{Can: "admin"})).Link
	ahead.Store(int64(time.Hour))
	lost := must(n.open(strandline.Config{}).node.Join(n.ctx, link, strandline.JoinOptions{As: "ada"}))
	n.is(n.root.node.Close(), nil)
	ahead.Store(0)
	n.root.restart()
	var key strandline.RecoveryKey
	n.eventually("a key is made", func() (made bool) {
		var err error
		key, err = lost.NewRecoveryKey(n.ctx)
		return err == nil
	})
	replacement := n.open(strandline.Config{})
	replacement.Strand = must(replacement.node.Join(n.ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	n.shows(replacement, "SELECT id = strand_device() FROM strand_devices WHERE member = strand_member() AND removed_at IS NULL", "[[1]]")
}

func TestAnInterruptedJoinWithARecoveryKeyStillRemovesTheLostDevice(t *testing.T) {
	for name, restarts := range map[string]bool{"the call is given up": false, "the node restarts too": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			key, replacement := must(n.root.NewRecoveryKey(n.ctx)), n.open(strandline.Config{})
			// The lost device is the only voter, so its removal waits for the new one to copy the strand and take over.
			ctx, interrupt := context.WithCancel(n.ctx)
			go func() {
				defer interrupt()
				for ctx.Err() == nil && !slices.ContainsFunc(replacement.node.Strands(), func(s *strandline.Strand) bool { return s.Member() != "" }) {
					time.Sleep(100 * time.Microsecond)
				}
			}()
			_, err := replacement.node.Join(ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key})
			t.Log("the join gave", err)
			if replacement.Strand = must(replacement.node.Strand("market")); restarts {
				replacement.restart()
			}
			n.eventually("the lost device is removed", func() bool {
				r, err := replacement.Query(n.ctx, strandline.SQL("SELECT id FROM strand_devices WHERE removed_at IS NULL"))
				return err == nil && len(r.Rows) == 1
			})
			n.eventually("the warning ends", func() bool {
				return !strings.Contains(strings.Join(must(replacement.Status(n.ctx)).Warnings, ""), "lost one")
			})
		})
	}
}
