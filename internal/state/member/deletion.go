package member

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Deleted reports whether this device knows that an admin has deleted the strand. It then counts as removed.
func (s *Strand) Deleted() bool { return len(s.Membership().GetDeletedAt()) > 0 }

// WhyRemoved is the error for whatever a device tries once it is no longer a member.
func (s *Strand) WhyRemoved() error {
	if s.Deleted() {
		return roster.ErrDeleted
	}
	return ErrRemoved
}

// NoteDeletion records that the strand's deletion has committed, and which voters will know what became of a write.
func (s *Strand) NoteDeletion(ctx context.Context, voters []ids.Device) error {
	err := s.RememberWithin(ctx, func(m *wire.Membership) {
		if len(m.GetDeletedAt()) == 0 {
			m.Removed, m.Link, m.DeletedAt = true, "", ids.BytesOf(voters)
		}
	})
	if err == nil {
		s.Courier.End(roster.ErrDeleted)
	}
	return err
}

// settle asks all of those at once, since any one can answer, and some may be gone for good.
func (s *Strand) settle(ctx context.Context, submit *wire.Submit) (*wire.Verdicts, error) {
	if proto.Size(submit) > courier.MaxIfRemoved { // it is asked about again from the outbox, without its program
		return nil, roster.ErrDeleted
	}
	ctx, cancel := context.WithTimeout(link.Awaited(ctx), timing.Search)
	defer cancel()
	voters := ids.DevicesFrom(s.Membership().GetDeletedAt())
	replies := make(chan *wire.Reply, len(voters))
	for _, d := range voters {
		go func() {
			reply, _ := s.Device.Call(ctx, d, link.Urgent, s.ID, &wire.Call{Request: &wire.Call_Settle{Settle: submit}}, nil)
			replies <- reply
		}()
	}
	for range voters {
		if reply, list := <-replies, new(wire.Verdicts); reply != nil && reply.GetFailure() == nil {
			return list, wire.Unmarshal(reply.GetBody(), list)
		}
	}
	return nil, roster.ErrDeleted
}
