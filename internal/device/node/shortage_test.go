package node_test

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/strands/strand"
)

// sorting adds 1 to the counter, after a sort of 20 MB.
const sorting = "UPDATE t SET n = n + (SELECT count(*) / 2000 FROM (SELECT hex(zeroblob(5000)) || value FROM generate_series(1, 2000) GROUP BY 1))"

func TestALeaderWithoutTemporarySpaceGivesNoVerdict(t *testing.T) {
	tmp := t.TempDir()
	t.Setenv("TMPDIR", filepath.Join(tmp, "missing"))
	runAlone(t, 1, 1, func(c *cluster) {
		phone := c.devices[1]
		keyed := strand.Request{Program: phone.program(sorting), Key: "k"}
		if _, err := phone.strand().Submit(c.Context(), keyed); !errors.Is(err, failure.DiskFull) {
			c.Fatal("without room:", err)
		}
		first, second := phone.queue(sorting), phone.queue("UPDATE t SET n = n * 10")
		time.Sleep(time.Second)
		c.devices[0].mustExec(increment)
		if waiting := phone.strand().Outbox().Waiting(); waiting != 2 {
			c.Fatalf("%d queued writes wait", waiting)
		}

		t.Setenv("TMPDIR", tmp)
		for _, id := range []string{first, second} {
			if w := phone.settled(id); w.State != outbox.Committed {
				c.Fatalf("settled as %+v", w)
			}
		}
		_, err := phone.strand().Submit(c.Context(), keyed)
		c.must(err)
		phone.wantCount(strand.Fresh, 21)
	})
}

func TestALeaderWithoutTemporarySpaceLetsAnotherTry(t *testing.T) {
	tmp := t.TempDir()
	t.Setenv("TMPDIR", filepath.Join(tmp, "missing"))
	runAlone(t, 3, 1, func(c *cluster) {
		short, phone := c.leader(), c.devices[3]
		for _, d := range c.devices[:3] {
			if d != short {
				d.stop()
				d.tempDir = filepath.Join(tmp, d.name)
				d.start()
				phone.mustExec("SELECT 1")
			}
		}
		if c.leader() != short {
			c.Fatal("the leader changed too soon")
		}
		if w := phone.settled(phone.queue(sorting)); w.State != outbox.Committed {
			c.Fatalf("settled as %+v", w)
		}
		phone.wantCount(strand.Fresh, 1)
	})
}
