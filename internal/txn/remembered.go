package txn

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/outbox"
	"github.com/strandline/strandline/internal/sequencer"
)

// Await is [outbox.Outbox.Await]. If the outbox lacks the write and may have lost it, the strand's own record answers.
// Where that has none there is no verdict to give: the id may as well be mistyped, or another device's.
func (m *Manager) Await(ctx context.Context, text string) (outbox.Write, error) {
	write, err := m.submitter.Outbox.Await(ctx, text)
	id, valid := outbox.ParseID(text)
	if !errors.Is(err, failure.NotFound) || !valid || !m.mayHaveLostWrites() || m.strand.KeepsNoCopy() || m.strand.Removed() {
		return write, err
	}
	r, err := m.reader.Fresh(ctx)
	if err != nil {
		return outbox.Write{}, err
	}
	defer r.Release()
	writer, err := m.pool.NewWriter(r.Base.Pages)
	if err != nil {
		return outbox.Write{}, err
	}
	defer writer.Close()
	verdict, err := sequencer.VerdictsIn(writer, r.Env.Device, r.Env.Member).Of(id.Incarnation, id.Sequence)
	if err != nil {
		return outbox.Write{}, err
	} else if verdict == nil {
		return outbox.Write{}, failure.New(failure.NotFound, "the outbox has no write %q, and the strand has no verdict on one from this device", text)
	}
	return outbox.Settled(id, verdict), nil
}

func (m *Manager) mayHaveLostWrites() bool {
	membership := m.strand.Membership()
	return !m.strand.Verified() || membership.GetRestoredMs() != 0 || membership.GetSalvagedMs() != 0
}
