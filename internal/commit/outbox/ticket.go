package outbox

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/network/wire"
)

// A ticket is the text that an application keeps as a write's id. It may outlast the outbox that gave it out, so it
// holds all that the leader needs for a verdict:
//
//	INCARNATION-SEQUENCE[-CHECK][.KEY][-unrecorded]
//
// CHECK shows that this device gave it out for this strand. Without that, "rejected" could be said of a payment that was
// made, because its id was mistyped or taken to another device. KEY is there if the write has an idempotency key, since
// another attempt may have committed under that. It also names the member whose key it is, since the device may
// become another's. Writes that were stored before tickets had a check keep their bare ID.

// ID names a transaction among those of its device.
type ID struct{ Incarnation, Sequence uint64 }

func (id ID) String() string { return fmt.Sprintf("%016x-%d", id.Incarnation, id.Sequence) }

func (id ID) onWire() *wire.TransactionId {
	return &wire.TransactionId{Incarnation: id.Incarnation, Sequence: id.Sequence}
}

// unrecordedMark ends the ticket of a transaction in doubt that [Outbox.Settle] could not record.
const unrecordedMark = "-unrecorded"

var ticketForm = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^([[:xdigit:]]{1,16})-(\d{1,18})((?:-[0-9a-f]{8})?(?:\.([\w-]+))?)$`)
})

// ticket is a parsed one.
type ticket struct {
	ID
	// tail is the check and the key as they were written, or empty for a bare ID.
	tail string
	// key is what a cancellation of the write says of its idempotency key.
	key        *wire.Transaction
	unrecorded bool
}

func parseTicket(text string) (t ticket, ok bool) {
	text, t.unrecorded = strings.CutSuffix(strings.TrimSpace(text), unrecordedMark)
	fields := ticketForm().FindStringSubmatch(text)
	if fields == nil {
		return ticket{}, false
	}
	t.Incarnation, _ = strconv.ParseUint(fields[1], 16, 64) // the form leaves neither a way to fail
	t.Sequence, _ = strconv.ParseUint(fields[2], 10, 64)
	t.tail, t.key = fields[3], new(wire.Transaction)
	key, err := base64.RawURLEncoding.DecodeString(fields[4])
	if err == nil && len(key) > 0 {
		err = wire.Unmarshal(key, t.key)
	}
	return t, err == nil && t.Sequence > 0
}

// names reports whether the ticket is an entry's. The bare ID will do, for those who type it.
func (t ticket) names(w *wire.QueuedWrite) bool {
	return w != nil && (t.tail == "" || w.GetTicketTail() == "" || t.tail == w.GetTicketTail())
}

func ticketOf(w *wire.QueuedWrite) string { return idOf(w).String() + w.GetTicketTail() }

// tailFor works out the end of a new entry's ticket.
func (o *Outbox) tailFor(w *wire.QueuedWrite) string {
	key := o.packKey(w)
	return o.check(idOf(w), w.GetOrdered(), key) + key
}

// packKey returns the KEY of an entry's ticket, with its dot.
func (o *Outbox) packKey(w *wire.QueuedWrite) string {
	if w.GetTransaction().GetKey() == "" {
		return ""
	}
	key := cancellationOf(w)
	key.Sequence, key.Cancel, key.Member = 0, false, o.member()
	return "." + base64.RawURLEncoding.EncodeToString(wire.Marshal(key))
}

// check guards against mistakes, and needs no secret: whoever can await a write can cancel it too.
func (o *Outbox) check(id ID, queued bool, key string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%x %x %s %t %s", o.Device[:], o.Strand[:], id, queued, key))
	return fmt.Sprintf("-%x", sum[:4])
}

// standIn returns an entry that settles a ticket's write without running it, or nil unless this device gave the ticket out.
func (o *Outbox) standIn(t ticket) *wire.QueuedWrite {
	w := doubtOf(t.ID, t.key)
	w.TicketTail = t.tail
	// A device that has come back from an empty folder has no record of its own member.
	known := t.key.GetMember() != "" && o.member() != ""
	if w.Former = known && t.key.GetMember() != o.member(); !w.Former {
		w.Transaction.Member = ""
	}
	w.Transaction.MemberUnknown = t.key.GetKey() != "" && !known
	key := strings.TrimLeft(t.tail, "-0123456789abcdef")
	switch t.tail {
	case o.check(t.ID, false, key) + key:
		return w
	case o.check(t.ID, true, key) + key:
		w.Ordered, w.Transaction.Cause = true, wire.Cause_CAUSE_DAMAGE
		return w
	case key:
		if t.unrecorded { // applications may have kept such a ticket from before there were checks
			return w
		}
	}
	return nil
}
