package strand

import (
	"context"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// confinedMayCall lists the calls that a confined member may make. A new kind is refused until it is added here.
func confinedMayCall(call *wire.Call) bool {
	switch request := call.GetRequest().(type) {
	case *wire.Call_RemoteRead, *wire.Call_Step, *wire.Call_Close, *wire.Call_WouldAdmit:
		return true
	case *wire.Call_Outline:
		return !request.Outline.GetWhole()
	default:
		return false
	}
}

// Screen has serve answer a call that concerns the strand, unless it comes from a confined member who may not make it.
func (r *Router) Screen(from ids.Device, call *wire.Call, serve func() (*wire.Reply, error)) (*wire.Reply, error) {
	refused := func() bool { return r.Replica.State().Roster.IsConfined(from) && !confinedMayCall(call) }
	if refused() {
		return nil, roster.ErrConfined
	}
	reply, err := serve()
	if refused() { // the reply may be newer than the roster that let it begin
		return nil, roster.ErrConfined
	}
	return reply, err
}

// heedConfinement follows a voter's word that this device's member is confined, and so will be sent no more commits.
func (s *Strand) heedConfinement(dropped func(*Strand)) {
	if s.local.KeepsNoCopy() {
		return
	}
	s.local.Chore(&s.copyReport.confining, func(ctx context.Context) error {
		r, _, err := s.remote.AskOutline(ctx, false) // that voter may have been behind
		if err != nil || !r.IsConfined(s.local.Device.Self) || s.local.KeepsNoCopy() {
			return err
		}
		if err = s.DropCopy(ctx); err == nil {
			dropped(s)
		}
		return err
	})
}

// IsConfined reports whether this device's member reads only through its select capabilities, as far as the device knows.
func (s *Strand) IsConfined() bool {
	return s.local.KeepsNoCopy() && s.local.Outline().IsConfined(s.local.Device.Self)
}
