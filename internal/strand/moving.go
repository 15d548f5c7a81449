package strand

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/role"
	"github.com/strandline/strandline/internal/wire"
)

// These serve the code that has yet to move out of this package.

var errRemoved = local.ErrRemoved

// Promise is [local.Promise].
type Promise = local.Promise

func (s *Strand) spawn(fn func()) { s.local.Go(fn) }

func (s *Strand) bind(ctx context.Context) (context.Context, func(), error) { return s.local.Bind(ctx) }

func (s *Strand) once(running *atomic.Bool, job func(context.Context)) { s.local.Once(running, job) }

func (s *Strand) chore(running *atomic.Bool, fn func(context.Context) error) {
	s.local.Chore(running, fn)
}

func (s *Strand) remember(change func(*wire.Membership)) error { return s.local.Remember(change) }

func (s *Strand) send(to ids.Device, lane link.Lane, e *wire.Envelope) { s.local.Send(to, lane, e) }

func (s *Strand) post(m courier.Message) { s.local.Post(m) }

func (s *Strand) transmit(to ids.Device, e *wire.Envelope, m link.Message) {
	s.local.Transmit(to, e, m)
}

func (s *Strand) history() uint64 { return s.local.History() }

func (s *Strand) facts() role.Facts { return s.local.Facts() }

func (s *Strand) verified() bool { return s.local.Verified() }

func (s *Strand) ready() bool { return s.local.Ready() }

func (s *Strand) room() uint32 { return s.local.Room() }

func (s *Strand) waitBriefly(ctx context.Context, d time.Duration, index uint64) bool {
	return s.local.WaitBriefly(ctx, d, index)
}

func (s *Strand) knownState() *replica.State { return s.local.KnownState() }

func (s *Strand) isStorage(d ids.Device) bool { return s.local.IsStorage(d) }

func (s *Strand) checkMember(d ids.Device) error { return s.local.CheckMember(d) }

func (s *Strand) fellBehind(index uint64) { s.local.FellBehind(index) }

func (s *Strand) probeSoon() { s.local.ProbeSoon() }
