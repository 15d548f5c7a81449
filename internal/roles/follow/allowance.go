package follow

import (
	"sync/atomic"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
)

const (
	// meteredAllowance is how much of one copy may be fetched on a metered network.
	meteredAllowance = 8 << 20
	// meteredStep is how far the saved count runs ahead, so that it takes few syncs and a crash loses none of it.
	meteredStep = 256 << 10
)

// allowance counts what one copy has fetched on metered networks, over all the tries and starts that it takes.
type allowance struct {
	strand *local.Strand
	spent  atomic.Int64
}

func openAllowance(s *local.Strand) *allowance {
	a := &allowance{strand: s}
	a.spent.Store(s.Membership().GetMeteredBytes())
	return a
}

func (a *allowance) isSpent() bool { return a.spent.Load() >= meteredAllowance }

func (a *allowance) spend(bytes int64) {
	if spent := a.spent.Add(bytes); spent > a.strand.Membership().GetMeteredBytes() {
		a.save(spent + meteredStep)
	}
}

// close ends a try. The next copy has a new allowance.
func (a *allowance) close(copied bool) {
	if copied {
		a.spent.Store(0)
	}
	if spent := a.spent.Load(); spent != a.strand.Membership().GetMeteredBytes() {
		a.save(spent)
	}
}

func (a *allowance) save(bytes int64) {
	_ = a.strand.Remember(func(m *wire.Membership) { m.MeteredBytes = bytes }) // a disk that fails here fails the copy too
}
