package sequencer

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/roster"
)

// shortPages fails as a machine that is short of space does.
type shortPages struct {
	pages.Source
	short   bool
	refused int
}

func (s *shortPages) Read(n uint32, dst *pages.Page) error {
	if s.short && n == s.Count()-1 {
		s.refused++
		return failure.New(failure.DiskFull, "no room")
	}
	return s.Source.Read(n, dst)
}

type ampleRoom struct{ Room }

func (ampleRoom) MaxPages() uint32 { return MaxStrandPages }
func (ampleRoom) OwnPages() uint32 { return MaxStrandPages }

// upgradedHead opens a strand whose row about the scrub is given. Its last page is an index on a function that has changed.
func upgradedHead(t *testing.T, row []byte) (*head, *shortPages) {
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(pool.Close)
	first, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	err = first.System(func(s engine.System) error {
		return errors.Join(CreateTables(s), s.Exec(upsertScrub, row), s.Exec(`CREATE TABLE t(a); CREATE INDEX i ON t(round(a))`))
	})
	changes, _ := first.Cut()
	source := &shortPages{Source: pages.Overlay{Base: pages.Empty{}, Changes: changes}}
	first.Close()
	pool = engine.NewPool(t.TempDir()) // whose connections have read nothing
	t.Cleanup(pool.Close)
	writer, unopened := pool.NewWriter(source)
	if err = errors.Join(err, unopened); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(writer.Close)
	s := New(Options{Logger: slog.New(slog.DiscardHandler), Room: ampleRoom{}})
	h := &head{roster: new(roster.Roster), Sequencer: s, writer: writer, turn: new(turn), open: newBatch(time.Now(), time.Now())}
	if h.memory, err = openMemory(writer, nil); err != nil {
		t.Fatal(err)
	}
	return h, source
}

func (h *head) runAll(t *testing.T) {
	for ran := true; ran; {
		var err error
		if ran, err = h.runNext(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestIndexesAreCheckedBeforeAnyJobAndAgainAfterAShortage(t *testing.T) {
	done := append([]byte{0x7f}, bytes.Repeat([]byte{0xff}, 7)...)
	h, source := upgradedHead(t, bytes.Repeat(done, 3)) // a row without the fields about indexes
	source.short = true
	h.runAll(t)
	scrub := &h.memory.scrub
	if scrub.ChecksIndexes() || scrub.Stale == 0 || source.refused != 1 {
		t.Fatalf("after %d refused reads the scrub is at %+v", source.refused, scrub.Scrub)
	}
	if next, err := openMemory(h.writer, nil); err != nil || !next.scrub.ChecksIndexes() {
		t.Errorf("the next leader would not check the index: %v", err)
	}
	if scrub.retryAt.IsZero() {
		t.Fatal("this leader would not check it again")
	}
	source.short, scrub.retryAt = false, scrub.retryAt.Add(-2*scrubRetry)
	if h.runAll(t); !scrub.Done() || scrub.Stale != 0 {
		t.Errorf("with room again, the scrub is at %+v", scrub.Scrub)
	}
}

func TestAJoinDoesNotWaitForALargeIndexToBeSearched(t *testing.T) {
	h, _ := upgradedHead(t, []byte{})
	h.runAll(t)
	err := h.writer.System(func(s engine.System) error {
		return s.Exec(`CREATE VIRTUAL TABLE f USING fts5(a, content = ''); INSERT INTO f(f, rank) VALUES('secure-delete', 1);
			INSERT INTO f(rowid, a) SELECT value, replace(hex(zeroblob(70000)), '00', value || ' ') FROM generate_series(1, 36)`)
	})
	if err == nil {
		err = h.scrub(joinSweepPages)
	}
	if err != nil || !h.memory.scrub.SearchesWords() {
		t.Errorf("after one batch the scrub is at %+v: %v", h.memory.scrub.Scrub, err)
	}
}

func TestAScrubThatIsShortOfRoomHoldsUpNoWrite(t *testing.T) {
	h, source := upgradedHead(t, []byte{})
	source.short = true
	h.runAll(t)
	h.memory.scrub.retryAt, source.refused = time.Time{}, 0
	for range 5 {
		h.open = newBatch(time.Now(), time.Now())
		if err := h.scrub(0); err != nil {
			t.Fatalf("the batch's writes were refused: %v", err)
		}
	}
	if source.refused != 1 {
		t.Errorf("the step was tried %d times", source.refused)
	}
}
