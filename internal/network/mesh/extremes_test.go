package mesh

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/session"
)

// A relay is trusted with nothing, so it may send any frame that parses.
func TestNoFrameFromARelayCrashesADevice(t *testing.T) {
	simulate(t, func(t *testing.T) {
		r := startOwnRelay(t)
		a, b := pair(t, []string{r.Address()}, Options{})
		a.reach(t, b.id, time.Second)
		bodies := [][]byte{nil, {1}, session.Token{}.Reset(), session.OtherVersion(1), callFrom(t, "c", a, session.Greeting{Index: 1})}
		for first := range byte(8) {
			for _, size := range []int{5, 64, hop.MaxBody} {
				for _, fill := range []byte{0, 0xff} {
					bodies = append(bodies, append([]byte{first}, bytes.Repeat([]byte{fill}, size-1)...))
				}
			}
		}
		for _, kind := range []hop.Type{hop.TypeSend, hop.TypeCall, hop.TypeCalled, hop.TypeAbsent, hop.TypeRequest, hop.TypeReply} {
			for _, conn := range []hop.ConnID{0, 1, math.MaxUint64} {
				for _, device := range []ids.Device{{}, a.id, b.id, idOf("c")} {
					for _, body := range bodies {
						a.fromRelay(r, hop.Frame{Type: kind, Conn: conn, Device: device, Body: bytes.Clone(body)})
					}
				}
			}
		}
		a.reach(t, b.id, 5*time.Second)
	})
}
