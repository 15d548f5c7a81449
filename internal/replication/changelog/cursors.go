package changelog

import (
	"context"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
)

// A consumer of the feed stores a bare position, and a strand that is rolled back gives its positions out again.
// But it does so in another tenure. So a position and the tenure that committed it name one commit for ever.

// maxSpans is how many tenures a device remembers.
const maxSpans = 256

// Cursors remembers which commits a device's consumers may have meant by their positions. It is safe for concurrent use.
type Cursors struct {
	Disk kv.Disk
	// Prefix comes from [PrefixOf].
	Prefix []byte
	Lock   task.LongLock

	given *pb.Spans // nil until it has been read
}

// key comes after that of an archive's contents, and before those of its records.
func (c *Cursors) key() []byte { return append(slices.Clip(c.Prefix), 0) }

func (c *Cursors) load() error {
	if c.given != nil {
		return nil
	}
	given := new(pb.Spans)
	stored, err := c.Disk.Get(c.key())
	if stored != nil {
		err = wire.Unmarshal(stored, given)
	}
	if err == nil {
		c.given = given
	}
	return err
}

// Note precedes the giving out of some positions. They are then durable, but on a full disk last only as long as the process.
func (c *Cursors) Note(ctx context.Context, spans ...*pb.Span) error {
	err := c.Disk.Attend(ctx, func(func() error) error { return c.save(spans) }) // it does no harm if it finishes late
	switch {
	case errors.Is(err, kv.ErrFull):
		return nil
	case errors.Is(err, kv.ErrUnfinished): // a reader has no outcome to doubt
		return kv.ErrHung
	}
	return err
}

func (c *Cursors) save(spans []*pb.Span) error {
	c.Lock.Lock()
	defer c.Lock.Unlock()
	if err := c.load(); err != nil {
		return err
	}
	changed := false
	for _, span := range spans {
		changed = c.add(span) || changed
	}
	if !changed || errors.Is(c.Disk.Writable(), kv.ErrFull) {
		return nil
	}
	batch := c.Disk.NewBatch()
	batch.Set(c.key(), wire.Marshal(c.given))
	return batch.Commit(true)
}

func (c *Cursors) add(span *pb.Span) (changed bool) {
	if span.GetTenure() == 0 {
		return false
	}
	i := slices.IndexFunc(c.given.Spans, func(s *pb.Span) bool {
		return s.Tenure == span.Tenure && s.First <= span.Last+1 && span.First <= s.Last+1
	})
	if i < 0 {
		c.given.Spans = append(c.given.Spans[max(len(c.given.Spans)+1-maxSpans, 0):], span)
		return true
	}
	known := c.given.Spans[i]
	changed = span.First < known.First || span.Last > known.Last
	known.First, known.Last = min(known.First, span.First), max(known.Last, span.Last)
	return changed
}

// Check fails if a position may stand for another commit than the one that a tenure made there.
func (c *Cursors) Check(position, tenure uint64) error {
	c.Lock.Lock()
	defer c.Lock.Unlock()
	if err := c.load(); err != nil {
		return err
	}
	if slices.ContainsFunc(c.given.Spans, func(s *pb.Span) bool { return s.First <= position && position <= s.Last && s.Tenure != tenure }) {
		return ErrAbandoned(position)
	}
	return nil
}

// ErrAbandoned answers a cursor from a history that the strand has gone on without.
func ErrAbandoned(position uint64) error {
	return failure.New(failure.HistoryGone, "the strand has gone on without the commit that had position %d, after a rollback or a choice between histories. "+
		"Start again from an export, and follow the feed from 0, passing over the commits that the export holds", position)
}

// SpansOf returns the positions of an answer to a query forwards, and the one that they follow.
func SpansOf(answer *pb.Answer) []*pb.Span {
	spans := []*pb.Span{{Tenure: answer.GetTenure(), First: answer.GetPosition(), Last: answer.GetPosition()}}
	for _, r := range answer.GetRecords() {
		spans = append(spans, &pb.Span{Tenure: r.GetTenure(), First: startOf(r).GetPosition() + 1, Last: r.GetPosition()})
	}
	return spans
}
