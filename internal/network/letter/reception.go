package letter

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// FreshFor is how far a first letter's stamp may be from the host's clock. Otherwise a relay could wake every strand whose
// members it has served in a month. A device whose clock is further off loses a round trip.
const FreshFor = time.Minute

// Reception is the host's side of a visit. It is all that the host keeps for the device.
type Reception struct {
	exchange
	// next is the grant to pass on, if the visit's is of an earlier day.
	next                  Grant
	proved, echo, knocked bool
	// stale says that the visit is too old, or its device's clock too wrong, for first letters to be delivered.
	stale bool
}

// Receive checks a packet of kind [First], and returns a reception with a fresh nonce, or nil. That has the device's
// greeting. Its owner sets Own, and then has it read the same packet.
func (keys *DayKeys) Receive(now time.Time, from ids.Device, packet []byte) *Reception {
	id, grant := binary.BigEndian.Uint64(packet[1:]), keys.find(binary.BigEndian.Uint32(packet[prefixSize+4:]), from)
	if grant == (Grant{}) {
		return nil
	}
	first := grant.secret.cipher(id, 0)
	c, ok := open(packet, first)
	if !ok || c.flags&hasGreeting == 0 {
		return nil
	}
	nonce := draw(now)
	r := &Reception{exchange: exchange{
		Peer: c.greeting, id: id, nonce: nonce, grant: grant, first: first, later: grant.secret.cipher(id, nonce), newAt: now.Round(0),
	}}
	r.stale = now.Sub(time.Unix(0, int64(c.greeting.Stamp))).Abs() > FreshFor
	if (*keys)[len(*keys)-1].number != grant.key {
		r.next = keys.Grant(from)
	}
	return r
}

// Proved reports whether a later letter has come, so that the visit is no replay.
func (r *Reception) Proved() bool { return r.proved }

// WantsEcho reports whether the device has asked for replies to be sent twice.
func (r *Reception) WantsEcho() bool { return r.echo }

// Read takes a packet of kind [First] or [Later]. It returns its message and the replies that it draws at once.
// Both are nil for a packet that is forged, or brings nothing new.
func (r *Reception) Read(now time.Time, packet []byte) (m *link.Message, replies [][]byte) {
	key, later := r.first, Kind(packet[0]) == Later
	if later {
		key = r.later
	}
	c, ok := open(packet, key)
	if !ok {
		return nil, nil
	}
	if r.proved = r.proved || later; r.stale && !later {
		c.flags &^= hasMessage
	}
	if m = r.unpack(&c); m != nil {
		r.newAt, r.echo = now.Round(0), c.flags&wantsEcho != 0
		if c.number == 0 {
			r.stem, r.shared = stemOf(m.Data), true
		}
		if !later {
			m.Lane = link.Early // whatever it claims, it may be a replay
		}
	}
	switch {
	case c.repeat > r.repeats && c.repeat <= MaxRepeats:
		r.repeats, r.echo = c.repeat, false
		for _, number := range slices.Backward(r.forRepeat(now)) {
			if number != noMessage || m == nil { // a new message will have its own answer
				replies = append(replies, r.seal(now, number))
			}
		}
	case c.flags&hasMessage == 0 && c.repeat == 0 && !r.knocked:
		r.knocked, replies = true, [][]byte{r.seal(now, noMessage)}
	}
	return m, replies
}

// Reply returns the packet for a message, or nil if that must go another way.
func (r *Reception) Reply(now time.Time, m link.Message) []byte {
	if !r.hasRoomFor(&m) {
		return nil
	}
	return r.seal(now, r.add(m))
}

func (r *Reception) seal(now time.Time, number int) []byte {
	c := r.pack(number)
	if c.repeat = r.repeats; r.proved {
		return c.seal(now, appendPrefix(nil, LaterReply, r.ID()), r.later)
	}
	if c.flags |= hasGreeting; r.next != (Grant{}) {
		c.flags, c.grant = c.flags|hasGrant, r.next
	}
	return c.seal(now, binary.BigEndian.AppendUint64(appendPrefix(nil, Reply, r.ID()), r.nonce), r.later)
}

// Resume makes a session of the visit. If the device may not have the nonce, an empty reply goes ahead of its packets.
func (r *Reception) Resume(now time.Time, delay time.Duration, unasked bool) *session.Session {
	var ahead []byte
	if unasked && !r.proved {
		ahead = r.seal(now, noMessage)
	}
	toHost, toDevice := r.sessionKeys()
	return session.Resume(r.Own, r.Peer, toDevice, toHost, delay, ahead)
}
