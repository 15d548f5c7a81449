package member

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// ErrRemoved answers whatever a device tries once it is no longer a member.
var ErrRemoved = failure.New(failure.Removed, "this device has been removed from the strand")

// MembershipPrefix starts the key of each strand's [wire.Membership].
const MembershipPrefix = 's'

// MembershipKey is where a strand's membership is stored.
func MembershipKey(id ids.Strand) []byte { return append([]byte{MembershipPrefix}, id[:]...) }

// record is the membership as it is on disk.
type record struct {
	saving       task.LongLock
	current      atomic.Pointer[wire.Membership]
	awaitingRoom atomic.Bool
}

// Membership returns what the device has recorded of the strand. The caller must not change it.
func (s *Strand) Membership() *wire.Membership { return s.record.current.Load() }

// Removed reports whether this device knows that it is no longer a member.
func (s *Strand) Removed() bool { return s.Membership().GetRemoved() }

// Joined reports whether the device has been admitted.
func (s *Strand) Joined() bool { return s.Membership().GetJoinedAt() != 0 }

// KeepsNoCopy reports whether the device does without a replica.
func (s *Strand) KeepsNoCopy() bool { return s.Membership().GetNoCopy() }

// Remember changes the membership, durably.
func (s *Strand) Remember(change func(*wire.Membership)) error {
	s.record.saving.Lock()
	defer s.record.saving.Unlock()
	before := s.Membership()
	next := proto.CloneOf(before)
	change(next)
	s.keeper.Amend(before, next)
	if proto.Equal(before, next) {
		return nil
	}
	if err := s.keeper.Save(next); err != nil {
		s.Log.Error("the strand's membership was not saved", "error", err)
		return err
	}
	s.record.current.Store(next)
	s.Changed()
	s.Advanced().Broadcast()
	return nil
}

// RememberWithin is Remember for an application's call, which can't wait for ever. The change may still be made after an error.
func (s *Strand) RememberWithin(ctx context.Context, change func(*wire.Membership)) error {
	if !s.differs(change) {
		return nil
	}
	return s.Device.Records.Attend(ctx, kv.Guarded(s.Panicked, func(begin func() error) error {
		_, done, err := s.Bind(context.Background()) // or it could outlast the strand, and bring back its record
		if err != nil {
			return err
		}
		defer done()
		if err := begin(); err != nil {
			return err
		}
		return s.Remember(change)
	}))
}

func (s *Strand) differs(change func(*wire.Membership)) bool {
	before := s.Membership()
	next := proto.CloneOf(before)
	change(next)
	return !proto.Equal(before, next)
}

// RememberIfRoom is Remember for a change that is made again at each Changed. It doesn't wait for a full disk.
func (s *Strand) RememberIfRoom(change func(*wire.Membership)) {
	switch {
	case !s.differs(change):
	case !errors.Is(s.Device.Records.Writable(), kv.ErrFull):
		_ = s.Remember(change) // which has logged a failure
	default:
		s.Once(&s.record.awaitingRoom, func(ctx context.Context) {
			if s.Device.Records.AwaitRoom(ctx) == nil {
				s.Changed()
			}
		})
	}
}

// HeedRemoval records the device's removal if err is the voters' word of it, in answer to a request that was made with
// the given membership. One that was made before the device had joined may have been told of an earlier removal.
func (s *Strand) HeedRemoval(asked *wire.Membership, err error) {
	if asked.GetJoinedAt() != 0 && errors.Is(err, failure.Removed) && failure.From(err).Message != protocol.ErrJoinedAgain.Message {
		s.NoteRemoval()
	}
}

// NoteRemoval records that the device's removal has committed.
func (s *Strand) NoteRemoval() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	remove := func(m *wire.Membership) { m.Removed, m.Link = true, "" }
	if s.RememberWithin(ctx, remove) == nil || !errors.Is(s.Device.Records.Writable(), kv.ErrFull) {
		return // if it failed, the voters will say it again
	}
	// Deleting the strand may be the only way to make room. So the device acts on its removal unsaved, and hears of it again if it restarts.
	before := s.Membership()
	next := proto.CloneOf(before)
	if remove(next); s.record.current.CompareAndSwap(before, next) {
		s.Changed()
		s.Advanced().Broadcast()
	}
}

// learned records voters that the replica doesn't know of yet.
func (s *Strand) learned(newest *wire.Council) {
	s.Go(func() {
		_ = s.Remember(func(m *wire.Membership) { // if this fails, they are learned again after a restart
			if council.History(newest) == council.History(m.GetCouncil()) && council.Compare(newest, m.GetCouncil()) > 0 {
				m.Council = newest
			}
		})
	})
	s.Changed()
}
