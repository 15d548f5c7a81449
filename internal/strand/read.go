package strand

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/txn"
	"github.com/strandline/strandline/internal/wire"
)

// Level says how current a read must be.
type Level int

// The levels.
const (
	// Fresh reflects every commit acknowledged, to anyone, before the read began. It needs a quorum.
	Fresh Level = iota
	// Stale reads the local replica, after a moment's wait for this device's own commits.
	Stale
)

// longestCatchUp is how long a request waits for the replica.
const longestCatchUp = 3 * courier.GiveUpAfter

// Read returns a snapshot. Its position is never lower than that of an earlier one on this device.
func (s *Strand) Read(ctx context.Context, level Level) (*txn.Reading, error) {
	if level == Stale {
		return s.readStale(ctx, txn.OwnWritesWait)
	}
	return s.readFresh(ctx, s.device.Self, time.Now(), 0)
}

// readFresh shows a device the replica once that has reached a read index. It asks for one if index is 0.
func (s *Strand) readFresh(ctx context.Context, reader ids.Device, began time.Time, index uint64) (*txn.Reading, error) {
	if s.KeepsNoCopy() {
		return nil, s.errNoCopy()
	}
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if index != 0 && s.verified() {
		err = s.finishWaiting(ctx, began, index)
	}
	// A replica that was replaced during that wait is a new one, and has yet to be verified.
	if err == nil && (index == 0 || !s.verified()) {
		_, err = s.catchUp(ctx)
	}
	if err != nil {
		return nil, err
	}
	return s.reading(ctx, reader, Fresh)
}

// readStale waits at most a while for the device's own commits.
func (s *Strand) readStale(ctx context.Context, wait time.Duration) (*txn.Reading, error) {
	if s.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if s.KeepsNoCopy() {
		return nil, s.errNoCopy()
	}
	if !s.verified() && s.replica.State().Roster != nil {
		return nil, failure.New(failure.CatchingUp, "this device's data was restored or copied, and it has not reached the strand's storage members since")
	}
	s.need(0)
	if !s.Removed() {
		s.recallOwnCommits()
		if own := s.local.Own.Acknowledged(); wait > 0 && s.replica.State().Index < own {
			s.waitBriefly(ctx, wait, own)
		}
	}
	return s.reading(ctx, s.device.Self, Stale)
}

func (s *Strand) reading(ctx context.Context, reader ids.Device, level Level) (*txn.Reading, error) {
	snapshot, err := s.show(ctx, level)
	if err != nil {
		return nil, err
	}
	r := &txn.Reading{Snapshot: snapshot, Base: snapshot.Base(), LacksOwnWrites: level == Stale && s.local.Own.MayLack(snapshot.Index)}
	if r.Env, err = s.env(snapshot, reader); err != nil {
		snapshot.Release()
		return nil, err
	}
	r.Env.Stale = level == Stale
	return r, nil
}

// show returns the replica's present state once it is safe on disk. Only a fresh read insists on that very state.
func (s *Strand) show(ctx context.Context, level Level) (replica.Snapshot, error) {
	index, wait := s.replica.State().Index, courier.GiveUpAfter
	if level != Fresh {
		wait = max(txn.OwnWritesWait-s.device.Disk.Stalled(), 0)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	snapshot, err := s.replica.Show(ctx, index)
	if err == nil && level == Fresh && snapshot.Index < index {
		snapshot.Release()
		return replica.Snapshot{}, failure.New(failure.CatchingUp, "this device's disk is full or too slow to store the latest commits")
	}
	return snapshot, err
}

func (s *Strand) env(snapshot replica.Snapshot, d ids.Device) (env engine.Env, err error) {
	env.Device, env.Position = d, snapshot.Position
	s.freshen(&env)
	env.Member, env.Caps, err = snapshot.Roster.Authority(d)
	return env, err
}

// freshen gives env a new seed and the present time.
func (s *Strand) freshen(env *engine.Env) {
	rand.Read(env.Seed[:])
	var known bool
	if env.Now, known = s.courier.LeaderTime(); !known {
		env.Now = s.device.Now()
	}
}

// readIndex returns a log index that covers every commit acknowledged before the call.
func (s *Strand) readIndex(ctx context.Context) (uint64, error) {
	if s.Removed() {
		return 0, errRemoved
	}
	s.need(0)
	before, own := s.replica.State(), s.local.Own.Acknowledged()
	claim, err := s.courier.ReadIndex(ctx)
	index := claim.GetIndex()
	if err == nil {
		s.checkReadIndex(before, claim)
		s.local.Own.Recall(index)
		if index < own { // the voters have lost a commit of this device's
			s.outbox.Confirm()
		}
	}
	if errors.Is(err, failure.Removed) {
		s.NoteRemoval()
	}
	return index, err
}

// catchUp returns once the replica holds every commit acknowledged before the call.
func (s *Strand) catchUp(ctx context.Context) (uint64, error) {
	began, disk := time.Now(), s.device.Witness.Disk()
	index, err := s.readIndex(ctx)
	if err == nil {
		err = s.finishWaiting(ctx, began, index)
	}
	if err == nil && !s.verified() && !s.KeepsNoCopy() {
		err = s.remember(func(m *wire.Membership) { m.VerifiedDisk = disk })
	}
	return index, err
}

// finishWaiting is WaitApplied for a request that may have waited long for the voters already, as it does across a recovery.
func (s *Strand) finishWaiting(ctx context.Context, began time.Time, index uint64) error {
	const longestRequest = 20 * time.Second
	ctx, cancel := context.WithDeadlineCause(ctx, began.Add(longestRequest), replica.ErrCopying)
	defer cancel()
	return s.WaitApplied(ctx, index)
}

// WaitApplied returns once the replica has reached a committed index. It gives up if that takes so long that the caller
// had better hear of it, and sooner if the replica stands still for a reason that won't soon pass.
func (s *Strand) WaitApplied(ctx context.Context, index uint64) error {
	if s.KeepsNoCopy() {
		return s.RenewOutline(ctx)
	}
	for began := time.Now(); ; {
		state := s.replica.State()
		if state.Usable() && state.Index >= index {
			return nil
		}
		s.need(index)
		wait, cancel := context.WithTimeout(ctx, courier.GiveUpAfter)
		_ = s.replica.Advanced().Until(wait, func() bool { // the cases below tell why it ended
			now := s.replica.State()
			return now.Usable() && now.Index >= index || s.Removed()
		})
		cancel()
		switch now := s.replica.State(); {
		case now.Usable() && now.Index >= index:
		case s.Removed():
			return errRemoved
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case now.Index == state.Index && s.stuck() || time.Since(began) >= longestCatchUp:
			return replica.ErrCopying
		}
	}
}

// stuck reports whether the replica is held up by a full disk, a long copy or a metered network,
// rather than by a queue at the voters.
func (s *Strand) stuck() bool {
	const shortCopy = 32 << 20 // bytes
	p := s.copying.Load()
	return s.replica.Full() || p != nil && (p.Total > shortCopy || s.device.Metered.Load())
}

// WaitReady returns once the device has a copy of the strand that it can read, or needs none.
func (s *Strand) WaitReady(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	err = s.replica.Advanced().Until(ctx, func() bool { return s.ready() || s.Removed() })
	if s.Removed() {
		return errRemoved
	}
	return err
}
