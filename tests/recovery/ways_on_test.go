package recovery_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
)

func TestANewcomerWithNoCopyJoinsTheChosenHistory(t *testing.T) {
	for _, hosts := range []int{0, 3} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			onIslands(t, func(w *islands) {
				phone, noCopy := w.open(nil), strandline.JoinOptions{NoCopy: true}
				old := w.giveUpARecovery(hosts, func(recovered *strandline.Strand) { w.admit(recovered, phone, "write", noCopy) })
				w.shows(w.admit(old, phone, "write", noCopy), "SELECT state FROM voucher", "[[spent]]")
			})
		})
	}
}

func TestHistoriesAreComparedThoughASearchIndexCannotBeRead(t *testing.T) {
	onIslands(t, func(w *islands) {
		old := w.giveUpARecovery(0, func(recovered *strandline.Strand) {
			must(recovered.Exec(w.Context(), "CREATE VIRTUAL TABLE words USING fts5(body, content='', columnsize=0)"))
		})
		must(old.Exec(w.Context(), "DELETE FROM voucher"))
	})
}

func TestAKeyRecoversOnADeviceWhoseCopyIsOlder(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, lost, sleeper := w.Context(), w.open(nil), w.open(nil)
		club := must(lost.Create(ctx, "club", strandline.CreateOptions{}))
		w.succeeds(club.AddHost(ctx, w.open(&node.HostQuota{Bytes: 1 << 30}).HostAddress()))
		behind := w.admit(club, sleeper, "write", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		w.cutOff(sleeper)
		key := must(club.NewRecoveryKey(ctx)).Key
		time.Sleep(time.Minute)
		w.succeeds(lost.Close())
		time.Sleep(10 * time.Minute) // until what was sent to the sleeper has lapsed
		w.apart.Clear()
		if _, err := behind.RecoverWithKey(ctx, behind.DraftRecoveryKey(), "founder"); !errors.Is(err, strandline.ErrForbidden) {
			w.Fatal("a key that was never committed gave", err)
		}
		must(behind.RecoverWithKey(ctx, key, "founder"))
	})
}

func TestASavedKeyAndAddressOutlastTheirMakersRecovery(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, host := w.Context(), w.open(&node.HostQuota{Bytes: 1 << 30})
		club := must(w.open(nil).Create(ctx, "club", strandline.CreateOptions{}))
		w.succeeds(club.AddHost(ctx, host.HostAddress()))
		time.Sleep(time.Minute)
		paper := must(club.NewRecoveryKey(ctx))
		w.succeeds(host.Close())
		must(club.Recover(ctx))
		must(w.open(nil).Join(ctx, paper.Address, strandline.JoinOptions{RecoveryKey: paper.Key}))
	})
}

func TestAnUndoLeavesTheWarningOfARestore(t *testing.T) {
	onIslands(t, func(w *islands) {
		ctx, file := w.Context(), filepath.Join(w.TempDir(), "export.db")
		club := must(w.open(nil).Create(ctx, "club", strandline.CreateOptions{}))
		must(club.KeepHistory(ctx, 24*time.Hour))
		must(club.Exec(ctx, "CREATE TABLE notes(body)"))
		must(club.Export(ctx, file))
		note := func() strandline.Position { return must(club.Exec(ctx, "INSERT INTO notes VALUES ('')")).Position }
		note()
		note()
		restored := must(club.Restore(ctx, file))
		undone := must(club.Undo(ctx, note()))
		warnings := strings.Join(must(club.Status(ctx)).Warnings, "\n")
		for _, position := range []strandline.Position{restored, undone} {
			if !strings.Contains(warnings, fmt.Sprintf("at position %d,", position)) {
				w.Error("nothing tells of position", position, "in", warnings)
			}
		}
	})
}
