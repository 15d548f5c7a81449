package session

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// maxRanges is how many runs of packet numbers are remembered. Any packet before them counts as a repeat.
	maxRanges = 32
	// An acknowledgement lists at most ackRanges runs, and each in at most ackRepeats acknowledgements.
	ackRanges  = 16
	ackRepeats = 4
	// ackEvery is how many packets are acknowledged together at most.
	ackEvery = 64
)

// span is a run of packet numbers, with both ends in it.
type span struct {
	low, high uint32
	reported  uint8
}

// receiver remembers which packets of a channel have come, and acknowledges them.
type receiver struct {
	spans []span // newest first
	// below is the least number that may still be new.
	below uint32

	ackDue  time.Time
	unacked int
	// newestAt is when the latest packet that wanted an acknowledgement came.
	newestAt time.Time
}

func (r *receiver) has(number uint32) bool {
	for _, s := range r.spans {
		if number >= s.low {
			return number <= s.high
		}
	}
	return number < r.below
}

func (r *receiver) isNewest(number uint32) bool { return len(r.spans) == 0 || number > r.spans[0].high }

// add records a new number, and reports whether it was out of turn.
func (r *receiver) add(number uint32) (outOfTurn bool) {
	i := 0
	for i < len(r.spans) && r.spans[i].low > number {
		i++
	}
	joinsNewer := i > 0 && r.spans[i-1].low == number+1
	joinsOlder := i < len(r.spans) && r.spans[i].high+1 == number
	inTurn := i == 0 && (joinsOlder || number == 0)
	switch {
	case joinsNewer && joinsOlder:
		r.spans[i-1] = span{low: r.spans[i].low, high: r.spans[i-1].high}
		r.spans = slices.Delete(r.spans, i, i+1)
	case joinsNewer:
		r.spans[i-1] = span{low: number, high: r.spans[i-1].high}
	case joinsOlder:
		r.spans[i] = span{low: r.spans[i].low, high: number}
	default:
		r.spans = slices.Insert(r.spans, i, span{low: number, high: number})
	}
	if len(r.spans) > maxRanges {
		r.below, r.spans = r.spans[maxRanges].high+1, r.spans[:maxRanges]
	}
	return !inTurn
}

// schedule notes a packet. A gap is reported at once, since it is how the sender learns of a loss.
func (r *receiver) schedule(now time.Time, flags Flags, outOfTurn bool) {
	if flags&wantsAck != 0 {
		r.unacked++
		r.newestAt = now
		delay := timing.AckDelay
		if flags&unhurried != 0 {
			delay = timing.UnhurriedAckDelay
		} else if flags&awaitsAnswer != 0 {
			delay = timing.AnswerAckDelay
		}
		r.ackDue = timing.Earlier(r.ackDue, now.Add(delay))
	}
	if outOfTurn || flags&wantsAckNow != 0 || r.unacked >= ackEvery {
		r.ackDue = now
	}
}

func (r *receiver) owesPromptAck(now time.Time) bool {
	return r.unacked > 0 && r.ackDue.Sub(now) <= timing.AnswerAckDelay
}

func (r *receiver) appendAck(b []byte, c Channel, now time.Time) []byte {
	count := 1
	for i, s := range r.spans[:min(len(r.spans), ackRanges)] {
		if s.reported < ackRepeats {
			count = i + 1
		}
	}
	held := min(now.Sub(r.newestAt), timing.GiveUp)
	b = binary.AppendUvarint(append(b, frameAck|byte(c)), uint64(held.Microseconds()))
	b = append(b, byte(count))
	for i := range r.spans[:count] {
		s := &r.spans[i]
		if i == 0 {
			b = binary.AppendUvarint(b, uint64(s.high))
		} else {
			b = binary.AppendUvarint(b, uint64(r.spans[i-1].low-s.high))
		}
		b = binary.AppendUvarint(b, uint64(s.high-s.low))
		s.reported = min(s.reported+1, ackRepeats)
	}
	r.ackDue, r.unacked = time.Time{}, 0
	return b
}

// ack is an acknowledgement as it arrives.
type ack struct {
	// held is how long the receiver kept it back.
	held  time.Duration
	spans [ackRanges]span
	count int
}

func (a *ack) read(r *reader) bool {
	a.held, a.count = time.Duration(r.varint())*time.Microsecond, int(r.fixed(1))
	if a.count == 0 || a.count > ackRanges {
		return false
	}
	for i := range a.count {
		high := int64(r.varint())
		if i > 0 {
			high = int64(a.spans[i-1].low) - high
		}
		low := high - int64(r.varint())
		if low < 0 || high >= maxPackets {
			return false
		}
		a.spans[i] = span{low: uint32(low), high: uint32(high)}
	}
	return !r.bad
}

func (a *ack) covers(number uint32) bool {
	for _, s := range a.spans[:a.count] {
		if number >= s.low {
			return number <= s.high
		}
	}
	return false
}
