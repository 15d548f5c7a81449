package leg

import (
	"context"
	"errors"
	"sync"
	"time"
)

// quic-go makes every stream below the highest that it is shown, so one byte can cost a listener 50 MB, and the limit
// on streams is fixed before a caller has said who it is. Callers that the gate doesn't know therefore share a few places.
const (
	maxStrangers = 4
	// strangerRest keeps a place empty after its caller has left, while what it made is collected.
	strangerRest = time.Second
)

// seatStranger takes a place for as long as conn lasts, or until vouch is called.
func (e *Endpoint) seatStranger(conn context.Context) (vouch func(), _ error) {
	if e.strangers.Add(1) > maxStrangers {
		e.strangers.Add(-1)
		return nil, errors.New("too many unknown callers")
	}
	free := sync.OnceFunc(func() { e.strangers.Add(-1) })
	stop := context.AfterFunc(conn, func() { time.AfterFunc(strangerRest, free) })
	return func() { stop(); free() }, nil
}

// Vouch says that an accepted caller has proved to be welcome, whatever [Gate.Known] made of its name.
func Vouch(c Conn) {
	if over, ok := c.(*quicConn); ok {
		if a, accepted := over.conn.Context().Value(arrivalKey{}).(*arrival); accepted && a.vouch != nil {
			a.vouch()
		}
	}
}
