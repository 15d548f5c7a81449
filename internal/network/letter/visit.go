package letter

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/invariant"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

// Visit is the device's side.
type Visit struct {
	exchange
	// repeatsAnswered is the number of the latest repeat that the host is known to have got.
	repeatsAnswered uint8
}

// Begin starts a visit, which sends nothing yet.
func Begin(now time.Time, grant Grant, own session.Greeting) *Visit {
	id := draw(now)
	return &Visit{exchange: exchange{Own: own, id: id, grant: grant, first: grant.secret.cipher(id, 0), newAt: now.Round(0)}}
}

// Answered reports whether the host has replied.
func (v *Visit) Answered() bool { return v.later != nil }

// Current reports whether the visit may still be added to, or made a session.
func (v *Visit) Current(now time.Time) bool { return !v.resumed && now.Sub(v.newAt).Abs() < writeFor }

// Repeats counts those so far.
func (v *Visit) Repeats() int { return int(v.repeats) }

// Write returns the letter for a message, or nil if that must go another way. Until the host has replied, only a message
// that may be replayed can go. With echo, the host sends its next replies twice.
func (v *Visit) Write(now time.Time, m link.Message, echo bool) []byte {
	if !v.Current(now) || !v.hasRoomFor(&m) || v.repeats == MaxRepeats || !v.Answered() && m.Lane != link.Early {
		return nil
	}
	if v.newAt = now.Round(0); len(v.sent) == 0 {
		v.stem = stemOf(m.Data)
	}
	c := v.pack(v.add(m))
	if echo {
		c.flags |= wantsEcho
	}
	return v.seal(now, &c)
}

// Knock returns an empty letter, for a device that wants only a session. It must be the visit's first.
func (v *Visit) Knock(now time.Time) []byte { return v.seal(now, new(v.pack(noMessage))) }

// Repeat returns the letters that the host may lack, or else an empty one. They draw the replies that this side lacks,
// or else an empty one. It returns none once the visit has had all its repeats.
func (v *Visit) Repeat(now time.Time) (packets [][]byte) {
	if v.repeats == MaxRepeats {
		return nil
	}
	v.repeats++
	numbers := v.forRepeat(now)
	for i, number := range slices.Backward(numbers) {
		c := v.pack(number)
		invariant.Check(v.Answered() || number == noMessage || c.lane == link.Early, "only what may be replayed is written before the host's nonce is known")
		if i == 0 {
			c.repeat = v.repeats
		}
		packets = append(packets, v.seal(now, &c))
	}
	return packets
}

func (v *Visit) seal(now time.Time, c *contents) []byte {
	if v.Answered() {
		return c.seal(now, appendPrefix(nil, Later, v.ID()), v.later)
	}
	c.flags |= hasGreeting
	return c.seal(now, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{byte(First)}, v.id), v.grant.key), v.first)
}

// Read takes a packet of kind [Reply] or [LaterReply]. It returns the message in that, unless there is none or it has come before, and
// the grant for the next visit. It returns false for one that is forged or brings no news, and so may be a replay.
func (v *Visit) Read(packet []byte) (m *link.Message, next Grant, ok bool) {
	// A host that has forgotten the visit draws another nonce for a copy of its first letter. Only one is ever believed.
	nonce, key := v.nonce, v.later
	if Kind(packet[0]) == Reply {
		nonce = binary.BigEndian.Uint64(packet[prefixSize:])
	}
	if !v.Answered() && nonce != 0 {
		key = v.grant.secret.cipher(v.id, nonce)
	} else if nonce != v.nonce || nonce == 0 {
		return nil, next, false
	}
	c, ok := open(packet, key)
	if !ok || !v.Answered() && c.flags&hasGreeting == 0 {
		return nil, next, false
	}
	news := !v.Answered() || c.repeat > v.repeatsAnswered
	if !v.Answered() {
		v.nonce, v.later, v.Peer = nonce, key, c.greeting
	}
	v.shared = v.shared || c.got&1 != 0
	m, v.repeatsAnswered = v.unpack(&c), max(v.repeatsAnswered, c.repeat)
	return m, c.grant, news || m != nil
}

// Lacks reports whether a message of a lane may not have come.
func (v *Visit) Lacks(now time.Time, lane link.Lane) bool {
	return slices.ContainsFunc(v.lacking(now), func(i int) bool { return v.sent[i].Lane == lane })
}

// IsAwaited reports whether a message may not have come whose answer somebody still waits for.
func (v *Visit) IsAwaited(now time.Time) bool {
	return slices.ContainsFunc(v.lacking(now), func(i int) bool { return v.sent[i].IsAwaited() })
}

// Overflows reports whether the host has answered, and may lack more than a repeat would bring it.
func (v *Visit) Overflows(now time.Time) bool {
	return v.Answered() && len(v.lacking(now)) > perRepeat
}

// Salvage takes out the Early messages that may not have come, oldest first. Only those are safe to send another way.
func (v *Visit) Salvage(now time.Time) (messages []link.Message) {
	for _, i := range slices.Backward(v.lacking(now)) {
		if m := &v.sent[i]; m.Lane == link.Early {
			messages, m.Data = append(messages, *m), nil
		}
	}
	return messages
}

// Resume makes a session of a visit that has been answered. Letters that are on their way can still be repeated.
func (v *Visit) Resume(delay time.Duration) *session.Session {
	toHost, toDevice := v.sessionKeys()
	return session.Resume(v.Own, v.Peer, toHost, toDevice, delay, nil)
}
