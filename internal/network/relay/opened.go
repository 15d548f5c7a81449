package relay

import (
	"sync"

	"github.com/strandline/strandline/internal/network/hop"
)

// rememberedHellos is the least number of outcomes that are kept. The most is twice that.
const rememberedHellos = 4096

// openedHello is the outcome of a hello's public-key work.
type openedHello struct {
	conn hop.ConnID
	hop.Identity
	err error
}

// openedHellos remembers the latest outcomes. Anyone on the path can copy a hello, and with it the sign of the pass.
// This keeps copies out of the queue, in which they would crowd out real callers.
type openedHellos struct {
	mu           sync.Mutex
	newer, older map[hop.ConnID]*openedHello
}

// find returns nil for a hello that has yet to be opened, or was long ago.
func (o *openedHellos) find(conn hop.ConnID) *openedHello {
	o.mu.Lock()
	defer o.mu.Unlock()
	if h := o.newer[conn]; h != nil {
		return h
	}
	return o.older[conn]
}

func (o *openedHellos) add(h *openedHello) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.newer == nil || len(o.newer) == rememberedHellos {
		o.newer, o.older = map[hop.ConnID]*openedHello{}, o.newer
	}
	o.newer[h.conn] = h
}
