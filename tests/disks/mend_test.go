package disks_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// rotTables damages the middle of the larger files of a node's records.
func rotTables(p *testkit.Peer) {
	for _, path := range must(filepath.Glob(filepath.Join(p.Config.Dir, "kv", "*.sst"))) {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil { // a compaction may have taken it
			if size := must(file.Stat()).Size(); size > 256<<10 {
				must(file.WriteAt([]byte("rot"), size/2))
			}
			file.Close()
		}
	}
}

func TestANodeMendsItsRecordsBeneathItsCallers(t *testing.T) {
	n := testkit.NewNetwork(t)
	ada := n.Open(strandline.Config{Metrics: prometheus.NewRegistry()})
	ada.Strand = must(ada.Node.Join(n.Ctx, must(n.Root.Invite(n.Ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	nextBalance, stop := iter.Pull2(ada.Watch(n.Ctx, strandline.SQL("SELECT balance FROM accounts WHERE id = 1")))
	defer stop()
	watched := func(want string) {
		if r, err, _ := nextBalance(); err != nil || fmt.Sprint(r.Rows) != want {
			t.Fatalf("the live query gave %v (%v), want %s", r, err, want)
		}
	}
	watched("[[100]]")

	ada.Node.Suspend()
	filler := make([]byte, 64<<10)
	for range 100 { // more than stays in memory
		rand.Read(filler)
		must(ada.Queue(n.Ctx, []strandline.Statement{strandline.SQL("SELECT length(?)", filler)}))
	}
	n.Eventually("the damage is mended", func() bool {
		status, _ := ada.Status(n.Ctx)
		if strings.Contains(fmt.Sprint(status.Warnings), "were found damaged") {
			return true
		}
		rotTables(ada)
		_, _ = ada.Outbox() // it is only to come across the damage
		return false
	})
	if findings := ada.Node.Doctor(n.Ctx); !strings.Contains(findings[0].Summary, "suspended") {
		t.Fatal("the node did not stay suspended:", findings)
	}

	ada.Node.Resume()
	id := must(ada.Queue(n.Ctx, testkit.Statements("UPDATE accounts SET balance = 7")))
	if w := must(ada.Await(n.Ctx, id)); w.State != strandline.Committed {
		t.Fatalf("a later write is %+v", w)
	}
	watched("[[7]]")
}

func TestTheFirstToReadADamagedPageWaitsForItsRepair(t *testing.T) {
	t.Run("a live query", func(t *testing.T) { readDamagedPage(t, true) })
	t.Run("a read", func(t *testing.T) { readDamagedPage(t, false) })
}

func readDamagedPage(t *testing.T, live bool) {
	n := testkit.NewNetwork(t)
	must(n.Root.Batch(n.Ctx, testkit.Statements("CREATE TABLE people(name)", "INSERT INTO people VALUES ('Cleo' || 'patra')", "CREATE TABLE payments(payer)")))
	ada := n.Join("ada", "write")
	ada.Restart()
	next, stop := iter.Pull2(ada.Watch(n.Ctx, strandline.SQL("SELECT (SELECT name FROM people WHERE rowid = payer) FROM payments")))
	defer stop()
	_, err, _ := next()
	n.Is(err, nil)
	path := must(filepath.Glob(filepath.Join(ada.Config.Dir, "pages", "*")))[0]
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	must(file.WriteAt([]byte("X"), int64(bytes.Index(must(os.ReadFile(path)), []byte("Cleopatra")))))
	if file.Close(); !live {
		_, err := ada.Query(n.Ctx, strandline.SQL("SELECT * FROM people"), strandline.Stale())
		n.Is(err, strandline.ErrCatchingUp)
	}
	must(n.Root.Exec(n.Ctx, "INSERT INTO payments VALUES (1)"))
	if r, err, _ := next(); err != nil || r == nil || fmt.Sprint(r.Rows) != "[[Cleopatra]]" {
		t.Fatalf("the live query gave %v, %v", r, err)
	}
}
