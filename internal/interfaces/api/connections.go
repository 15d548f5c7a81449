package api

import (
	linked "container/list"
	"net"
	"net/http"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
)

// connections keeps room for a new client by closing the connection that has been idle longest. Pools leave thousands
// behind after a burst, and those would otherwise hold every place until they timed out.
type connections struct {
	// keep is how many may be open before idle ones are closed.
	keep int

	mu   sync.Mutex
	open map[net.Conn]*linked.Element // its place in idle, or nil while it has a request
	idle linked.List                  // of net.Conn, longest idle first
	// streams counts the requests that last until their clients leave, and streamsOf those of each strand.
	streams   int
	streamsOf map[string]int
}

func newConnections(keep int) *connections {
	return &connections{keep: keep, open: map[net.Conn]*linked.Element{}, streamsOf: map[string]int{}}
}

var errTooManyStreams = failure.New(failure.Overloaded, "the node has no connection to spare for another live query or feed: close some")

// beginStream leaves some connections to other requests, and some streams to other strands.
func (c *connections) beginStream(strand string) (end func(), _ error) {
	const strandShare = 15 // times what is still free
	c.mu.Lock()
	defer c.mu.Unlock()
	if free := c.keep - max(c.keep/64, min(c.keep/8, 64)) - c.streams; c.streamsOf[strand] >= strandShare*free {
		return nil, errTooManyStreams
	}
	c.streams++
	c.streamsOf[strand]++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.streams--
		if c.streamsOf[strand]--; c.streamsOf[strand] == 0 {
			delete(c.streamsOf, strand)
		}
	}, nil
}

// track notes a change of state, and closes the connection that this makes surplus.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	if surplus := c.note(conn, state); surplus != nil {
		_ = surplus.Close() // its client opens another if it wants one
	}
}

func (c *connections) note(conn net.Conn, state http.ConnState) (surplus net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if place != nil {
		c.idle.Remove(place)
	}
	switch {
	case state == http.StateClosed || state == http.StateHijacked:
		delete(c.open, conn)
	case !known && state != http.StateNew: // it has been closed as surplus
	case state == http.StateActive:
		c.open[conn] = nil
	default:
		c.open[conn] = c.idle.PushBack(conn)
	}
	if oldest := c.idle.Front(); len(c.open) > c.keep && c.idle.Len() > (c.keep-c.streams)/2 {
		surplus = c.idle.Remove(oldest).(net.Conn) //nolint:forcetypeassert // the list holds nothing else
		delete(c.open, surplus)
	}
	return surplus
}
