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
	// Optimistic is Stale, for a transaction that [Strand.Commit] will validate.
	Optimistic
	// Chained is Optimistic, unless the device is contended. Then it waits for a place in a chain, and sees the
	// transactions before it there, which may yet fail. So it must be validated however it ends.
	Chained
	// Retried is Chained, for a transaction that runs again by itself after a conflict.
	// It doesn't wait for the device's own commits until a conflict has shown that they may matter.
	Retried
	// foreseen is Chained, for a transaction that starts with a guard which the device's own commits leave alone.
	// It doesn't wait for them.
	foreseen
)

// ownWritesWait is how long a read that isn't fresh waits for the device's own commits.
// For one that is Retried, a longer wait than retriedWait would cost more than the conflict that it might spare.
const ownWritesWait, retriedWait = 500 * time.Millisecond, 100 * time.Millisecond

// longestCatchUp is how long a request waits for the replica.
const longestCatchUp = 3 * courier.GiveUpAfter

// Reading is a snapshot that may be shown to an application. Release it.
type Reading struct {
	Base engine.Base
	Env  engine.Env
	// LacksOwnWrites says that a commit acknowledged to this device has not reached its replica yet, or after a crash may not have.
	LacksOwnWrites bool
	// Fresh may be set to a log index that covers every commit acknowledged before the application's call began.
	// Reads of a snapshot that has reached it need no validation.
	Fresh uint64
	// Key may be set to an idempotency key for the commit.
	Key string

	snapshot replica.Snapshot
	level    Level
	// asked is set if a read index was asked for when the transaction began.
	asked *question
	// place is set if the transaction is to be a link of a chain.
	place *place
}

// Release lets go of the snapshot.
func (r *Reading) Release() {
	r.snapshot.Release()
	r.asked.drop()
	if r.place != nil {
		r.place.leave(nil)
	}
}

// Read returns a snapshot. Its position is never lower than that of an earlier one on this device.
func (s *Strand) Read(ctx context.Context, level Level) (*Reading, error) {
	return s.ReadFor(ctx, level, engine.Statement{})
}

// ReadFor is Read for a transaction whose first query is known, unless that is empty.
func (s *Strand) ReadFor(ctx context.Context, level Level, first engine.Statement) (*Reading, error) {
	if level >= Chained && s.gate.Closed() {
		if r, err := s.awaitPlace(ctx, topicOf(first)); r != nil || err != nil {
			return r, err
		}
	}
	// Update has no need to wait: it knows its retry for what it is, so a flip costs it no second round trip.
	if (level == Optimistic || level == Chained) && first.SQL != "" {
		return s.readForGuard(ctx, level, first)
	}
	return s.read(ctx, level)
}

func (s *Strand) read(ctx context.Context, level Level) (*Reading, error) {
	if err := s.prepareRead(ctx, level); err != nil {
		return nil, err
	}
	snapshot, err := s.show(ctx, level)
	if err != nil {
		return nil, err
	}
	r := &Reading{Base: snapshot.Base(), snapshot: snapshot, level: level, LacksOwnWrites: level != Fresh && s.mayLackOwnCommits(snapshot.Index)}
	if r.Env, err = s.env(snapshot, s.device.Self); err != nil {
		snapshot.Release()
		return nil, err
	}
	r.Env.Stale = level != Fresh
	return r, nil
}

// show returns the replica's present state once it is safe on disk. Only a fresh read insists on that very state.
func (s *Strand) show(ctx context.Context, level Level) (replica.Snapshot, error) {
	index, wait := s.replica.State().Index, courier.GiveUpAfter
	if level != Fresh {
		wait = max(ownWritesWait-s.device.Disk.Stalled(), 0)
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

func (s *Strand) prepareRead(ctx context.Context, level Level) error {
	if s.ctx.Err() != nil {
		return ErrClosed
	}
	if level == Fresh {
		ctx, done, err := s.bind(ctx)
		if err != nil {
			return err
		}
		defer done()
		_, err = s.catchUp(ctx)
		return err
	}
	if !s.verified() && s.replica.State().Roster != nil {
		return failure.New(failure.CatchingUp, "this device's data was restored or copied, and it has not reached the strand's storage members since")
	}
	s.need(0)
	if s.Removed() {
		return nil
	}
	s.recallOwnCommits()
	if level >= Optimistic {
		s.courier.Warm()
	}
	s.awaitOwnCommits(ctx, level)
	return nil
}

func (s *Strand) awaitOwnCommits(ctx context.Context, level Level) {
	own, wait := s.acknowledged.Load(), ownWritesWait
	if s.replica.State().Index >= own || level == foreseen || level == Retried && !s.conflicted.Load() {
		return
	}
	if level >= Optimistic {
		s.keepClose()
	}
	if level == Retried {
		wait = retriedWait
	}
	s.waitBriefly(ctx, wait, own)
}

func (s *Strand) waitBriefly(ctx context.Context, d time.Duration, index uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	return s.replica.Wait(ctx, index) == nil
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
	before := s.replica.State()
	claim, err := s.courier.ReadIndex(ctx)
	index := claim.GetIndex()
	if err == nil {
		s.checkReadIndex(before, claim)
	}
	if errors.Is(err, failure.Removed) {
		s.NoteRemoval()
	}
	if err == nil && s.forgetful.Load() {
		s.noteOwnCommits(index)
		s.forgetful.Store(false)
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
	if err == nil && !s.verified() {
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

// WaitReady returns once the device has a copy of the strand that it can read.
func (s *Strand) WaitReady(ctx context.Context) error {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return err
	}
	defer done()
	err = s.replica.Advanced().Until(ctx, func() bool { return s.replica.State().Usable() && s.verified() || s.Removed() })
	if s.Removed() {
		return errRemoved
	}
	return err
}
