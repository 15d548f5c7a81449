package sequencer

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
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
	err = first.System(func(s programs.System) error {
		return errors.Join(CreateTables(s), s.Exec(upsertScrub, row), s.Exec(`DROP VIEW strand_quarantine; CREATE TABLE t(a); CREATE INDEX i ON t(round(a))`))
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
	h := &head{roster: new(roster.Roster), Sequencer: s, writer: writer, open: newBatch(time.Now(), time.Now())}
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
	h, source := upgradedHead(t, bytes.Repeat(done, 4)) // the third release had finished, but an earlier one may have led since
	source.short = true
	h.runAll(t)
	scrub := &h.memory.scrub
	if !scrub.checking.Done || scrub.checking.PutOff != 1 || source.refused != 1 {
		t.Fatalf("after %d refused reads the scrub is at %+v", source.refused, scrub.Scrub)
	}
	if next, err := openMemory(h.writer, nil); err != nil || next.scrub.checking.Done {
		t.Errorf("the next leader would not check the index: %v", err)
	}
	if scrub.retryAt.IsZero() {
		t.Fatal("this leader would not check it again")
	}
	source.short, scrub.retryAt = false, scrub.retryAt.Add(-2*scrubRetry)
	h.runAll(t)
	if next, err := openMemory(h.writer, nil); err != nil || !next.scrub.checking.Done {
		t.Errorf("with room again, the index is unchecked: %v", err)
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
