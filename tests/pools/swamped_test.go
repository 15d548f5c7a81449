package pools_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/lab/packetnet"
)

// swamp has each host's socket get more packets than it can read, until the returned function is called.
func (w *world) swamp() (end func()) {
	var sockets sync.Map
	w.packets.SetFilter(func(from, to netip.AddrPort, _ []byte) bool {
		sockets.Store(from.Addr(), from)
		_, deaf := w.cut.Load(to.Addr())
		_, dumb := w.cut.Load(from.Addr())
		return !deaf && !dumb
	})
	time.Sleep(time.Minute)
	ctx, cancel := context.WithCancel(w.Context())
	for _, host := range w.hosts {
		w.packets.SetLink(host.ip.String(), packetnet.Link{Delay: 3 * time.Millisecond, PacketCost: 2 * time.Millisecond})
		socket, _ := sockets.Load(host.ip)
		go func() {
			for crowd := netip.MustParseAddrPort("127.9.9.9:9"); task.Sleep(ctx, 100*time.Millisecond); {
				for range 1000 {
					w.packets.Inject(crowd, socket.(netip.AddrPort), []byte{0})
				}
			}
		}()
	}
	time.Sleep(2 * time.Second)
	return cancel
}

func TestHostsWhoseSocketsOverflowAreNotTakenForDead(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		w.within(replaceAfter, "the hosts vote", w.whole)
		defer w.swamp()()
		admin.start()
		read := func() error {
			return errOf(must(admin.Strand("s0")).Query(w.Context(), strandline.SQL("SELECT n FROM t")))
		}
		w.is(read(), strandline.ErrOverloaded)
		for _, host := range w.hosts {
			host.cutOff()
		}
		began := time.Now()
		if w.is(read(), strandline.ErrNoQuorum); time.Since(began) > 5*time.Second {
			w.Error("the outage took", time.Since(began), "to tell")
		}
	})
}

func TestBusyVotersHoldUpARecoveryOnlyUntilTheyAreCalledLost(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		admin := w.found(1)
		admin.start()
		admin.pay()
		w.within(replaceAfter, "the hosts vote", w.whole)
		defer w.swamp()()
		s := must(admin.Strand("s0"))
		w.is(errOf(s.Recover(w.Context())), strandline.ErrOverloaded)
		must(s.Recover(w.Context(), w.hosts[0].id, w.hosts[1].id, w.hosts[2].id))
	})
}
