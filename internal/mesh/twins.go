package mesh

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/task"
)

// A lost packet costs whoever waits on it more than a round trip. So a device whose link loses packets opens a mirror
// session to each peer that it is busy with, and both then send their small early and urgent messages twice.
// The two copies carry one number, and the first to arrive is delivered.
const (
	// lossyLink is the share of packets lost from which mirroring pays.
	lossyLink = 0.002
	// fullQueue is the delay from which losses are put down to a full link, which second copies would only fill further.
	fullQueue = 20 * time.Millisecond
	// mirrorAfter is how many messages pass between looks at the link.
	mirrorAfter = 8
	maxTwin     = 1 << 10
	// twinsPerSecond keeps mirroring from adding much to a link that loses packets because it is full.
	twinsPerSecond = 100
	// twinDelay keeps the copies out of the same packet, and out of the same short burst of losses.
	twinDelay = 4 * time.Millisecond
	// twinMemory is how many numbers are remembered. Copies older than those are dropped.
	twinMemory = 128
)

// mirroring is what a mirror session has yet to send. The peer's lock guards it.
type mirroring struct {
	frames []byte
	pace   *rate.Limiter
}

// considerMirror is called for each small message sent. Only a session's caller opens a mirror, and no server:
// one that loses packets is likelier full than on a radio. The peer is locked.
func (p *peer) considerMirror() {
	s := p.current[live]
	if p.smallMessages++; p.smallMessages%mirrorAfter != 0 || p.current[mirror] != nil || s == nil || !s.outbound || s.serving || p.up.hub.Load() {
		return
	}
	if p.up.isLossy() {
		p.call(mirror)
	}
}

// isLossy looks at every connection, since they share the device's link and the busiest learns first.
func (up *uplink) isLossy() bool {
	up.mu.Lock()
	defer up.mu.Unlock()
	return slices.ContainsFunc(up.connections(), func(c leg.Conn) bool { return c.Loss() >= lossyLink && c.Queueing() < fullQueue })
}

// appendTwins moves the small messages at the head of a lane into record, and copies them to the mirror. Both copies
// go to sessions that exist now, so neither can turn up after the receiver has forgotten the other.
func (p *peer) appendTwins(record []byte, lane link.Lane) []byte {
	s, q := p.current[mirror], &p.queues[lane]
	if s == nil || lane > link.Urgent {
		return record
	}
	m := &s.mirroring
	if m.pace == nil {
		m.pace = rate.NewLimiter(twinsPerSecond, twinsPerSecond)
	}
	const room = liveRecord - maxTwin - maxFrameHeader
	for !q.isEmpty() && len(q.waiting()[0]) <= maxTwin && max(len(record), len(m.frames)) < room && m.pace.Allow() {
		if len(m.frames) == 0 {
			time.AfterFunc(twinDelay, func() { task.Notify(s.wake) })
		}
		start := len(record)
		record = appendTwin(record, lane, p.up.twins.Add(1), q.waiting()[0])
		m.frames = append(m.frames, record[start:]...)
		q.pop()
	}
	return record
}

// twinFilter recognises the second copies from one run of a peer. The peer's lock guards it.
type twinFilter struct {
	recent    []uint64 // ascending
	forgotten uint64
}

// isFirst reports whether no copy with this number has come before.
func (f *twinFilter) isFirst(number uint64) bool {
	i, seen := slices.BinarySearch(f.recent, number)
	if seen || number <= f.forgotten {
		return false
	}
	if f.recent = slices.Insert(f.recent, i, number); len(f.recent) > twinMemory {
		f.forgotten, f.recent = f.recent[0], slices.Delete(f.recent, 0, 1)
	}
	return true
}

// filterFor returns the filter that all sessions with one run of the peer share.
func (p *peer) filterFor(instance uint64) *twinFilter {
	for _, s := range p.sessions {
		if s.instance == instance {
			return s.filter
		}
	}
	if p.filter == nil || p.instance != instance {
		return &twinFilter{}
	}
	return p.filter
}
