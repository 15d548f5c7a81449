package relayconn

import (
	"bytes"
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// quiet is the state of a connection that only letters have used. Their replies show that it works, so it sends no ping,
// proves no address and says no goodbye. Its first ping ends that.
type quiet struct {
	isQuiet bool
	// echoes are packets that leave again at echoAt. The relay takes a counter once, so they cost its uplink nothing.
	// wantsEcho says that the packet being filled is to be one.
	echoes    [][]byte
	echoAt    time.Time
	wantsEcho bool
}

// Post is [Conn.Send] for a letter. With echo, its packet is sent twice.
func (c *Conn) Post(now time.Time, f hop.Frame, echo bool) {
	mayUseStream := c.set.Web != nil || c.set.udpBlocked || c.byTCP || now.Before(c.lossyUDP.until)
	if !c.active && !c.down && !c.kept() && !mayUseStream {
		c.isQuiet = true
	}
	if c.isQuiet {
		c.sendQuietly(now, &f)
	} else {
		c.Send(now, f)
	}
	if echo && c.stream == nil && c.packet > 0 {
		c.wantsEcho, c.echoAt = true, cmp.Or(c.echoAt, now.Add(timing.EchoGap))
		c.set.wakeAt(c.echoAt)
	}
}

func (c *Conn) sendQuietly(now time.Time, f *hop.Frame) {
	c.usedAt, c.confirmed = now, c.confirmed && now.Round(0).Sub(c.heardAt) <= timing.RouteIdle
	if c.set.wakeAt(now.Add(timing.ConnIdle)); !now.Before(c.busyUntil) {
		c.write(now, f)
	}
}

// IsOpening reports whether frames are waiting for a WebSocket, or for the relay's name to be looked up.
func (c *Conn) IsOpening() bool {
	return c.stream == nil && (c.set.Web != nil && c.dialing || len(c.ips) == 0 && c.resolving != [2]bool{})
}

// noteForEcho is given each packet as it is sealed.
func (c *Conn) noteForEcho(packet []byte) {
	if c.wantsEcho && !c.echoAt.IsZero() {
		c.echoes = append(c.echoes, bytes.Clone(packet))
	}
	c.wantsEcho = false
}

// sendEcho does so if it is due, and returns when it will be.
func (c *Conn) sendEcho(now time.Time) time.Time {
	if c.echoAt.IsZero() || now.Before(c.echoAt) {
		return c.echoAt
	}
	for _, echo := range c.echoes {
		if c.hasEndpoint() && c.set.Waiting() < maxBatch {
			batch := c.set.Batch()
			i := batch.Add(c.endpoint())
			batch.Packets[i].Data = append(batch.Packets[i].Data, echo...)
		}
	}
	c.echoes, c.echoAt = nil, time.Time{}
	return time.Time{}
}

// receiveFromAnotherRun takes a packet from a relay that may have restarted while the device slept. Only the answer to
// a ping can show that, but replies need no word of the relay's.
func (c *Conn) receiveFromAnotherRun(now time.Time, frames []byte, handle func(*Conn, hop.Frame)) {
	for f := range hop.Frames(frames) {
		if f.IsLetter() {
			handle(c, f)
		}
	}
	if c.isQuiet {
		c.Check(now)
	}
}
