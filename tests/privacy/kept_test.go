package privacy_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

var stale = strandline.Stale()

// newKeeper returns a confined member that keeps its messages and the accounts.
func newKeeper(t *testing.T) (*testkit.Network, *testkit.Peer) {
	n := newCircle(t)
	eve := n.Join("eve", confined+",select:accounts,select:notes")
	send(n, n.Root, n.Root, "a planted secret")
	send(n, n.Root, eve, "first message")
	n.Is(eve.KeepViews(n.Ctx, "DM", "accounts", "dm"), nil)
	return n, eve
}

// shows reports whether a stale read gives some rows.
func shows(n *testkit.Network, p *testkit.Peer, query, want string) bool {
	r, err := p.Query(n.Ctx, strandline.SQL(query), stale)
	return err == nil && fmt.Sprint(r.Rows) == want
}

func wantKept(n *testkit.Network, p *testkit.Peer, want string) {
	n.Helper()
	if got := strings.Join(must(p.Status(n.Ctx)).Kept, ","); got != want {
		n.Errorf("it keeps %q, want %q", got, want)
	}
}

func TestKeptViewsFollowCommitsAndWorkOffline(t *testing.T) {
	n, eve := newKeeper(t)
	wantKept(n, eve, "accounts,dm")
	send(n, n.Root, eve, "Second")
	n.Eventually("it has the second", func() bool { return shows(n, eve, inbox, "[[first message] [Second]]") })
	eve.Restart()
	send(n, n.Root, eve, "third")
	n.Eventually("it follows after a restart", func() bool { return shows(n, eve, "SELECT count(*) FROM dm", "[[3]]") })

	eve.Node.Suspend()
	send(n, n.Root, eve, "fourth")
	n.Is(eve.Node.SyncOnce(n.Ctx), nil)
	last := must(n.Root.Status(n.Ctx)).Position
	n.Root.Node.Close()
	eve.Restart()
	r := n.Shows(eve, "SELECT body, balance FROM dm JOIN accounts ON id = 1 WHERE body LIKE '%OU%' AND recipient = strand_member()", "[[fourth 100]]", stale)
	if !r.Stale || r.LacksOwnWrites || r.Position != last {
		t.Errorf("the stamp is %+v, want position %d", r.Stamp, last)
	}
	var count int
	n.Is(eve.DB(stale).QueryRowContext(n.Ctx, "SELECT count(*) FROM dm").Scan(&count), nil)
	if d := must(eve.Describe(n.Ctx, inbox, stale)); count != 4 || len(d.Columns) != 1 {
		t.Errorf("database/sql counts %d, and the description is %v", count, d)
	}
	if first := <-watch(n.Ctx, eve, "SELECT count(*) FROM dm"); first != "[[4]]" {
		t.Errorf("a live query gave %q", first)
	}
	n.Is(errOf(eve.Query(n.Ctx, strandline.SQL("SELECT * FROM notes"), stale)), strandline.ErrInvalid)
	needsRead(n, "an export", errOf(eve.Export(n.Ctx, filepath.Join(t.TempDir(), "file"), stale)))
	tx := must(eve.Begin(n.Ctx, stale))
	defer tx.Discard()
	n.Is(errOf(tx.Exec("INSERT INTO dm(body) VALUES ('lost')")), strandline.ErrSQL)

	n.Is(eve.KeepViews(n.Ctx, "accounts"), nil) // which needs no network
	if wantKept(n, eve, "accounts"); holds(eve, "first message") {
		t.Error("a view that is no longer kept is on disk")
	}
}

func TestAViewThatCannotBeKeptLeavesTheOthers(t *testing.T) {
	n, eve := newKeeper(t)
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) SELECT hex(randomblob(5e5)) FROM generate_series(1, 9)"))
	n.Is(eve.KeepViews(n.Ctx, "dm", "dms"), strandline.ErrForbidden)
	n.Is(eve.KeepViews(n.Ctx, "notes"), strandline.ErrTooLarge)
	n.Is(eve.KeepViews(n.Ctx, ""), strandline.ErrInvalid)
	n.Is(eve.KeepViews(n.Ctx, strings.Fields(fmt.Sprint(rand.Perm(65)))...), strandline.ErrTooLarge)
	n.Is(n.Root.KeepViews(n.Ctx, "dm"), strandline.ErrInvalid)
	n.Root.Node.Close()
	eve.Restart()
	wantKept(n, eve, "accounts,dm")
	n.Shows(eve, inbox, "[[first message]]", stale)
}

func TestViewsThatOutgrowTheirRoomLeaveTheDiskAndWarn(t *testing.T) {
	n, eve := newKeeper(t)
	n.Is(eve.KeepViews(n.Ctx, "dm", "notes"), nil)
	must(n.Root.Exec(n.Ctx, "INSERT INTO notes(body) SELECT hex(randomblob(5e5)) FROM generate_series(1, 9)"))
	n.Shows(eve, "SELECT count(*) FROM notes", "[[9]]")
	n.Shows(eve, "SELECT count(*) FROM notes", "[[9]]", stale)
	if warnings := fmt.Sprint(must(eve.Status(n.Ctx)).Warnings); !strings.Contains(warnings, "8 MiB") || holds(eve, "first message") {
		t.Errorf("older views may be on disk, with the warnings %s", warnings)
	}
	must(n.Root.Exec(n.Ctx, "DELETE FROM notes"))
	n.Shows(eve, "SELECT count(*) FROM notes", "[[0]]")
	if !holds(eve, "first message") {
		t.Error("they fit again, and are not on disk")
	}
}

func TestAMembersFilesLoseWhatItIsNoLongerGranted(t *testing.T) {
	root := func(sql string) func(*testkit.Network, *testkit.Peer) {
		return func(n *testkit.Network, _ *testkit.Peer) { must(n.Root.Batch(n.Ctx, must(strandline.Script(sql)))) }
	}
	for name, c := range map[string]struct {
		take func(*testkit.Network, *testkit.Peer)
		left string
	}{
		"a revoked grant": {func(n *testkit.Network, _ *testkit.Peer) { must(n.Root.Grant(n.Ctx, "eve", "select:accounts")) }, "accounts"},
		"only a key": {func(n *testkit.Network, _ *testkit.Peer) {
			must(n.Root.Grant(n.Ctx, "eve", "select:accounts,select:dm/body"))
		}, "accounts"},
		"a dropped view":   {root("DROP VIEW dm"), "accounts"},
		"a narrower view":  {root("DROP VIEW dm; CREATE VIEW dm AS SELECT sender FROM dms WHERE recipient = strand_member()"), "accounts,dm"},
		"a row that hides": {root("UPDATE dms SET recipient = 'ann'"), "accounts,dm"},
		"a removal":        {func(n *testkit.Network, _ *testkit.Peer) { must(n.Root.Remove(n.Ctx, "eve")) }, ""},
	} {
		for _, away := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", away ", away), func(t *testing.T) {
				n, eve := newKeeper(t)
				if !holds(eve, "first message") || holds(eve, "a planted secret") {
					t.Error("its files lack its own message, or have another's")
				}
				if away {
					eve.Node.Close()
				}
				if c.take(n, eve); away {
					eve.Restart()
				}
				// A newer state is on disk before it is shown, so once no stale read has the message, no file may.
				n.Eventually("the message has gone", func() bool {
					return !shows(n, eve, inbox, "[[first message]]") && strings.Join(eve.Kept(), ",") == c.left
				})
				if c.left == "" { // a removed device shows nothing, even before it has deleted them
					n.Eventually("its files have gone", func() bool { return !holds(eve, "first message") })
				} else if holds(eve, "first message") {
					t.Error("its files still have it")
				}
			})
		}
	}
}

func TestKeptViewsGoWithTheirReason(t *testing.T) {
	for name, end := range map[string]func(*testkit.Network, *testkit.Peer){
		"drop": func(n *testkit.Network, eve *testkit.Peer) { n.Is(eve.DropCopy(n.Ctx), nil) },
		"forget": func(n *testkit.Network, eve *testkit.Peer) {
			must(eve.Leave(n.Ctx))
			n.Is(eve.Node.Forget("market"), nil)
		},
		"fetch": func(n *testkit.Network, eve *testkit.Peer) {
			must(n.Root.Grant(n.Ctx, "eve", "read"))
			n.Eventually("it may fetch a copy", func() bool { return !must(eve.Status(n.Ctx)).Confined })
			n.Is(errors.Join(eve.FetchCopy(), eve.WaitReady(n.Ctx, nil)), nil)
			n.Shows(eve, "SELECT count(*) FROM dms", "[[2]]")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, eve := newKeeper(t)
			end(n, eve)
			if left := must(os.ReadDir(filepath.Join(eve.Config.Dir, "kept"))); len(left) > 0 || len(eve.Kept()) > 0 {
				t.Errorf("it keeps %v, in %v", eve.Kept(), left)
			}
		})
	}
}

func TestDamagedOrOldKeptViewsAreNotShown(t *testing.T) {
	for name, spoil := range map[string]func(*testkit.Network, *testkit.Peer){
		"damaged": func(n *testkit.Network, eve *testkit.Peer) {
			path := filepath.Join(eve.Config.Dir, "kept", eve.ID(), "results")
			n.Is(os.WriteFile(path, []byte(strings.Replace(string(must(os.ReadFile(path))), "first", "worst", 1)), 0o600), nil)
		},
		"restored": func(n *testkit.Network, eve *testkit.Peer) {
			restored := filepath.Join(n.TempDir(), "restored")
			n.Is(os.CopyFS(restored, os.DirFS(eve.Config.Dir)), nil)
			eve.Config.Dir = restored
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, eve := newKeeper(t)
			eve.Node.Close()
			n.Root.Node.Close()
			spoil(n, eve)
			eve.Restart()
			defer eve.Node.Close()
			n.Is(errOf(eve.Query(n.Ctx, strandline.SQL(inbox), stale)), strandline.ErrCatchingUp)
			n.Root.Restart()
			n.Eventually("it has them again", func() bool { return shows(n, eve, inbox, "[[first message]]") })
		})
	}
}

func TestAStaleReadOfKeptViewsNeverGoesBack(t *testing.T) {
	testkit.InSmallWorld(t, func(w *testkit.SmallWorld) {
		ctx, stop := context.WithCancel(w.Context())
		defer stop()
		must(w.Strand.Exec(ctx, "CREATE TABLE other(x)"))
		phone := w.Open()
		eve := w.Admit(phone, "select:t,select:other,insert:t,insert:other")
		must(0, eve.KeepViews(ctx, "t"))
		count := strandline.SQL("SELECT count(*) FROM t")
		for round := range 20 {
			table := []string{"t", "other"}[round%2]
			must(w.Strand.Exec(ctx, "INSERT INTO "+table+" VALUES (1)"))
			var fresh strandline.Stamp
			if round%4 < 2 {
				fresh = must(eve.Query(ctx, count)).Stamp
			} else {
				fresh = must(eve.View(ctx, func(tx *strandline.Tx) error { return errOf(tx.Query(count.SQL)) }))
			}
			phone.Suspend()
			if r := must(eve.Query(ctx, count, stale)); r.Position < fresh.Position || r.Rows[0][0] != int64(round/2+1) {
				t.Fatalf("after a read at %d, a stale one gave %v at %d", fresh.Position, r.Rows, r.Position)
			}
			phone.Resume()
		}

		own := must(eve.Exec(ctx, "INSERT INTO other VALUES (1)"))
		if r := must(eve.Query(ctx, count, stale)); r.Position < own.Position || r.LacksOwnWrites {
			t.Errorf("after its own commit at %d, a stale read has the stamp %+v", own.Position, r.Stamp)
		}
		must(eve.Exec(ctx, "INSERT INTO other VALUES (1)"))
		phone.Suspend()
		if r := must(eve.Query(ctx, count, stale)); !r.LacksOwnWrites {
			t.Errorf("with no word of its own commit, a stale read has the stamp %+v", r.Stamp)
		}
		phone.Resume()

		must(w.Strand.Grant(ctx, eve.Member(), "select:other"))
		time.Sleep(time.Minute)
		if _, err := eve.Query(ctx, count, stale); !errors.Is(err, strandline.ErrForbidden) || !strings.Contains(fmt.Sprint(must(eve.Status(ctx)).Warnings), "select:t") {
			t.Errorf("without its grant, a stale read gave %v, or the status has no warning", err)
		}
		must(w.Strand.Grant(ctx, eve.Member(), "select:t"))
		time.Sleep(15 * time.Minute)
		must(eve.Query(ctx, count, stale))
	})
}
