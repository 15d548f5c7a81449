package strand

import (
	"cmp"
	"context"
	"errors"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/replication/changelog"
	"github.com/strandline/strandline/internal/replication/changelog/changelogpb"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

// AskChangelog puts queries to the voters.
func (s *Strand) AskChangelog() changelog.Ask { return local.AskChangelog(s.remote.AskOfChangelog) }

// Cursors returns what this device has told its feeds' consumers.
func (s *Strand) Cursors() *changelog.Cursors { return s.local.Cursors() }

// noteAbandoned precedes the loss of a state. Any read or export may have given a consumer one of its positions.
func (h *histories) noteAbandoned(last *replica.Draft) error {
	if r := h.Replica.State().Roster; r == nil || r.Changelog.From == 0 {
		return nil
	}
	spans, err := sequencer.State{Pages: last, Position: last.Position}.Spans(h.Device.Pool)
	return cmp.Or(err, h.Cursors().Note(h.Context(), spans...))
}

// KeepsChangelog reports whether the strand does, as far as this device knows.
func (s *Strand) KeepsChangelog() bool {
	r, err := s.Roster()
	return err == nil && r.Changelog.Keep != 0
}

// TrimChangelog drops the records that no longer have room.
func (s *Strand) TrimChangelog() {
	_, done, err := s.local.Bind(context.Background())
	if err != nil {
		return
	}
	defer done()
	if err := s.local.TrimArchive(); err != nil {
		s.local.Log.Debug("the history could not be trimmed", "error", err)
	}
}

// ChangelogLacking asks a storage device how many positions its archive lacks.
func (s *Strand) ChangelogLacking(ctx context.Context, device ids.Device) (uint64, error) {
	answer, err := s.local.ArchiveOf(device, link.Urgent)(ctx, &changelogpb.Query{Progress: true}) // as bulk it would wait behind the history
	return answer.GetLacking(), err
}

// AtPosition lends fn the strand's pages as they were at a position, and the mark of their export.
func (s *Strand) AtPosition(ctx context.Context, position uint64, fn func(engine.Base, engine.Mark) error) error {
	return s.withPast(ctx, func(r *localtxn.Reading, past *changelog.Past) error {
		if err := past.Rewind(ctx, s.AskChangelog(), position, nil); err != nil {
			return err
		}
		base := engine.Base{Strand: s.ID(), Pages: past, Provisional: true}
		mark, err := s.markAt(r, position)
		if err != nil {
			return err
		}
		return fn(base, mark)
	})
}

// Differences returns a way to find the rows of commits that have none on record.
func (s *Strand) Differences() *changelog.Differences {
	return &changelog.Differences{Temp: s.tempSpace(), Walk: func(ctx context.Context, to uint64, each changelog.Visit) error {
		return s.withPast(ctx, func(_ *localtxn.Reading, past *changelog.Past) error {
			return past.Rewind(ctx, s.AskChangelog(), to, each)
		})
	}}
}

// withPast lends fn a past that starts at a fresh read.
func (s *Strand) withPast(ctx context.Context, fn func(*localtxn.Reading, *changelog.Past) error) (err error) {
	r, err := s.Read(ctx, Fresh)
	if err != nil {
		return err
	}
	defer r.Release()
	past := changelog.NewPast(r.Base.Pages, r.Env.Position, r.Snapshot.Checksum, s.tempSpace())
	defer func() { err = errors.Join(err, past.Close()) }()
	return fn(r, past)
}

func (s *Strand) tempSpace() dbfile.TempSpace {
	return dbfile.TempSpace{Dir: s.local.Device.Pool.TempDir(), Room: s.local.Device.Disk.SpareForTemp}
}
