package letter

import (
	"bytes"
	"crypto/cipher"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

const (
	// MaxMessages bounds each side's messages in one visit.
	MaxMessages = 16
	// MaxRepeats bounds the repeats of a visit, in each of which a side sends up to perRepeat packets.
	MaxRepeats, perRepeat = 5, 2
	// MaxPackets bounds what one side sends in a visit, whatever is lost, late or replayed. Beside its messages and repeats
	// it has one packet that opens the visit, and one for a session. Only messages have echoes.
	MaxPackets = MaxMessages + MaxRepeats*perRepeat + 2

	// writeFor is how long after its last new letter a device may add to a visit.
	writeFor = timing.Search
	// Life is how long the host then remembers it, which leaves time for the next letter's repeats.
	Life = 10 * time.Second

	// stemSize covers the names of a message's strand and history.
	stemSize = 32
)

// exchange is what the two sides of a visit have in common.
type exchange struct {
	// Own is this side's part of the session that the visit may become. Peer is the other's, once that has been heard.
	Own, Peer session.Greeting

	id, nonce uint64
	grant     Grant
	// first is the key of first letters, and later that of all else. It is nil until the nonce is known.
	first, later cipher.AEAD
	// sent has this side's messages by number. Those that need no repeat have no data.
	sent []link.Message
	got  uint16
	// stem is the start of the device's first message, which others needn't repeat once the host is known to have it.
	stem   []byte
	shared bool
	// repeats is the number of the latest repeat.
	repeats uint8
	packets int
	// newAt is when the latest new letter was written or read. It is by the wall clock, which runs on while a device sleeps.
	newAt   time.Time
	resumed bool
}

// ID names the visit.
func (x *exchange) ID() ID { return ID(x.id >> 32) }

// Over reports whether the host may have forgotten the visit.
func (x *exchange) Over(now time.Time) bool { return now.Sub(x.newAt).Abs() >= Life }

// Resumed reports whether the visit has been made a session.
func (x *exchange) Resumed() bool { return x.resumed }

func (x *exchange) hasRoomFor(m *link.Message) bool {
	return m.Letter && m.Lane <= link.Urgent && len(m.Data) > 0 && len(m.Data) <= MaxMessage && len(x.sent) < MaxMessages && !x.resumed
}

// add numbers a message, which takes the place of any with the same key.
func (x *exchange) add(m link.Message) (number int) {
	for i := range x.sent {
		if old := &x.sent[i]; m.Key != 0 && old.Key == m.Key && old.Lane == m.Lane && !m.Deadline.Before(old.Deadline) {
			old.Data = nil
		}
	}
	x.sent = append(x.sent, m)
	return len(x.sent) - 1
}

// noMessage stands for the number of an empty packet's.
const noMessage = -1

// lacking returns the numbers of the messages that are still wanted and may not have come. The newest are first.
func (x *exchange) lacking(now time.Time) (numbers []int) {
	for i := len(x.sent) - 1; i >= 0; i-- {
		if m := &x.sent[i]; m.Data != nil && (m.Deadline.IsZero() || now.Before(m.Deadline)) {
			numbers = append(numbers, i)
		}
	}
	return numbers
}

// forRepeat returns the numbers of what one repeat sends, of which there is always at least one.
func (x *exchange) forRepeat(now time.Time) []int {
	numbers := x.lacking(now)
	if len(numbers) == 0 {
		return []int{noMessage}
	}
	return numbers[:min(len(numbers), perRepeat)]
}

// pack begins the contents of every packet, and so is where they are counted.
func (x *exchange) pack(number int) contents {
	if x.packets++; x.packets > MaxPackets {
		panic("letter: a visit has sent more packets than any may")
	}
	c := contents{packet: uint8(x.packets), got: x.got, greeting: x.Own}
	if number != noMessage {
		c.flags, c.number, c.lane, c.data = hasMessage, uint8(number), x.sent[number].Lane, x.sent[number].Data
	}
	for x.shared && int(c.stem) < len(x.stem) && len(c.data) > 0 && c.data[0] == x.stem[c.stem] {
		c.stem, c.data = c.stem+1, c.data[1:]
	}
	return c
}

// unpack notes what the other side has got, and returns the packet's message unless that has come before.
func (x *exchange) unpack(c *contents) *link.Message {
	for i := range x.sent {
		if c.got&(1<<i) != 0 {
			x.sent[i].Data = nil
		}
	}
	if c.flags&hasMessage == 0 || x.got&(1<<c.number) != 0 || int(c.stem) > len(x.stem) {
		return nil
	}
	x.got |= 1 << c.number
	if c.stem > 0 {
		c.data = slices.Concat(x.stem[:c.stem], c.data)
	}
	return &link.Message{Lane: c.lane, Data: c.data}
}

func stemOf(message []byte) []byte { return bytes.Clone(message[:min(len(message), stemSize)]) }

// sessionKeys may be had only once. A second session under them would deliver the first one's messages again.
func (x *exchange) sessionKeys() (toHost, toDevice [32]byte) {
	if x.resumed || x.later == nil {
		panic("letter: a visit would be made a session twice, or before it has a nonce")
	}
	x.resumed = true
	return x.grant.secret.forVisit("session to host", x.id, x.nonce), x.grant.secret.forVisit("session to device", x.id, x.nonce)
}
