package live

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The kept results are one record, so that no crash can leave them at different positions. It is that position, and then
// each name with its program and result. It is durable before the position is shown, by a round or by any other read.

func keptKey(strand ids.Strand) []byte { return append([]byte{'q'}, strand[:]...) }

// maxKeptBytes bounds the record, which each round writes whole.
const maxKeptBytes = 8 << 20

// Load reads the kept results.
func (l *Queries) Load() error {
	record, err := l.client.Device.Records.Get(keptKey(l.client.ID))
	if record == nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	d := programs.Decoder{Rest: record}
	l.position, l.onDisk = uint64(d.Varint()), true
	for len(d.Rest) > 0 {
		name, program, result := d.Bytes(), d.Bytes(), d.Bytes()
		q, err := l.enter(program, string(name))
		if err != nil || d.Bad { // the voters can answer them again
			l.client.Log.Warn("the kept results of live queries are damaged, and have been dropped", "error", err)
			l.list = nil
			break
		}
		q.outcome, q.keptFrom = outcome{pieces: programs.Cut(result), position: l.position}, 0
	}
	return nil
}

var errTooMuchKept = errors.New("together they take over 8 MiB")

// save puts a round's kept results on disk. If they don't fit, it erases the older ones, which could no longer be shown.
func (l *Queries) save(r *round) error {
	record, needed := l.encode(r)
	if !needed {
		return nil
	}
	err := errTooMuchKept
	if len(record) <= maxKeptBytes {
		err = l.write(record)
	}
	if err != nil && record != nil {
		l.client.Log.Warn("the results of live queries can't be kept", "error", err)
		err = l.write(nil)
	}
	return err
}

// encode returns a nil record if nothing is kept.
func (l *Queries) encode(r *round) (record []byte, needed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, q := range r.queries {
		if !q.keeps(r.outcomes[i], r.position) {
			continue
		}
		for _, name := range q.names {
			record = programs.AppendBytes(programs.AppendBytes(programs.AppendBytes(record, name), q.program), r.outcomes[i].result())
		}
	}
	if record == nil {
		return nil, l.onDisk
	}
	l.onDisk = true // already, in case the last name goes while it is written
	return append(binary.AppendVarint(nil, int64(r.position)), record...), true
}

func (l *Queries) write(record []byte) error {
	records, key := l.client.Device.Records, keptKey(l.client.ID)
	// It never says that it has begun, since a record that lands late leaves no caller's write in doubt.
	if err := records.Attend(l.client.Context(), func(func() error) error {
		if old, err := records.Get(key); err == nil && slices.Equal(old, record) {
			return nil
		}
		batch := records.NewBatch()
		if batch.Delete(key); record != nil {
			batch.Set(key, record)
		}
		return batch.Commit(true)
	}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onDisk = record != nil
	return nil
}

// Forget ends the keeping of a query, and returns once its result has left the disk.
func (l *Queries) Forget(name string) error {
	return l.amend(func() {
		l.unname(name)
		l.prune()
		l.hurry()
	})
}

// amend changes what is kept, under l.mu, and saves what is left of the last round's results.
func (l *Queries) amend(change func()) error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	change()
	last := l.newRound()
	l.mu.Unlock()
	return l.save(last)
}

// ReachOrDrop is Reach for what must be shown even if the strand can no longer be asked. It then drops the kept results.
func (l *Queries) ReachOrDrop(ctx context.Context, position uint64) error {
	if l.Reach(ctx, position) == nil {
		return nil
	}
	return l.amend(func() {
		for _, q := range l.list {
			q.keptFrom = l.begun + 1
		}
		l.changed.Broadcast()
	})
}

// Reach must precede the showing of any other read, which has been answered at a position. It returns once no kept result
// is older. A round that begins now is fresh, and so can't be. A higher position proves nothing, since it may be of a
// history that has been given up.
func (l *Queries) Reach(ctx context.Context, position uint64) error {
	l.mu.Lock()
	since, lags := l.begun, l.position != position && (l.onDisk || slices.ContainsFunc(l.list, (*query).isKept))
	if lags {
		l.hurry()
	}
	if l.mu.Unlock(); !lags {
		return nil
	}
	ctx, done, err := l.client.Bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	ended := l.changed.Until(ctx, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.position != position && l.ended > since {
			err = l.trouble
		}
		return l.position == position || l.ended > since
	})
	return errors.Join(ended, err)
}
