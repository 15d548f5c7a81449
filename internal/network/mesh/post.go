package mesh

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/network/link"
)

// The mailbox holds so many messages, and none for a lane that would then have more than so many bytes, which every queue
// has room for. Any other sender takes the mesh's lock, and so meets the queue's own limit.
const mailboxSize, mailboxLane = 1024, strangerQueue / 2

// wakingBytes is the most that a message for a sleeper may have in the mailbox.
const wakingBytes = 4 << 10

// mailbox takes messages without the mesh's lock. The reader and the writer each hold that for a batch of packets,
// and a step that waited for it would leave one of the loop's cores idle.
type mailbox struct {
	mu sync.Mutex
	// writer is nil while the device is suspended.
	writer *loop.Task
	posted []posted
	// spare is the array that was last emptied. The mesh's lock guards it.
	spare []posted
}

type posted struct {
	to ids.Device
	// unsent counts it meanwhile.
	unsent *atomic.Int64
	link.Message
}

// post reports whether the mailbox has taken a message.
func (b *mailbox) post(to ids.Device, unsent *atomic.Int64, message link.Message) bool {
	b.mu.Lock()
	writer, waiting := b.writer, len(b.posted)
	size := int64(len(message.Data))
	taken := writer != nil && waiting < mailboxSize && unsent.Load()+size <= mailboxLane
	if taken {
		unsent.Add(size)
		b.posted = append(b.posted, posted{to, unsent, message})
	}
	b.mu.Unlock()
	if taken && waiting == 0 {
		writer.Kick()
	}
	return taken
}

func (b *mailbox) serveBy(writer *loop.Task) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writer = writer
}

// Send implements [link.Network].
func (m *Mesh) Send(to ids.Device, message link.Message) {
	// A sleeper's facts are a copy, so its first message isn't counted until it is collected, and must be small.
	f := m.factsOf(to)
	known := f != &noFacts && (!f.copied || len(message.Data) <= wakingBytes)
	if known && message.Lane <= link.Bulk && m.mail.post(to, &f.unsent[message.Lane], message) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collect()
	m.accept(time.Now(), to, message)
	m.kick()
}

// collect moves the mailbox's messages to their peers' queues. Whatever acts on all that has been sent must call it first.
func (m *Mesh) collect() {
	b := &m.mail
	b.mu.Lock()
	all := b.posted
	b.posted = b.spare
	b.mu.Unlock()
	if len(all) > 0 {
		now := time.Now()
		for _, message := range all {
			m.accept(now, message.to, message.Message) // the peer may have been forgotten meanwhile
			message.unsent.Add(-int64(len(message.Data)))
		}
		clear(all)
	}
	b.spare = all[:0]
}

func (m *Mesh) accept(now time.Time, to ids.Device, message link.Message) {
	if m.awake == nil || m.standsAside(now) || message.Lane > link.Bulk || len(message.Data) > link.MaxMessage || !m.peer(to, now).enqueue(now, message) {
		m.counts.dropped++
	}
}

// recount publishes how much is unsent. It follows every change to the queue, and to what the circuits are cutting up.
func (p *peer) recount() {
	for lane := range p.counted {
		bytes := p.queue.Bytes(link.Lane(lane))
		for _, c := range p.circuits {
			bytes += c.Unsent(link.Lane(lane))
		}
		if change := bytes - p.counted[lane]; change != 0 {
			p.counted[lane] = bytes
			p.facts.unsent[lane].Add(int64(change))
		}
	}
}

func (p *peer) dropQueue() {
	p.queue.Clear()
	p.recount()
}

// Unsent implements [link.Network].
func (m *Mesh) Unsent(to ids.Device, lane link.Lane) int {
	return int(m.factsOf(to).unsent[lane].Load())
}

// UnsentOf implements [link.Network].
func (m *Mesh) UnsentOf(to ids.Device, strand ids.Strand) int {
	flow := link.FlowOf(strand, link.Steady)
	return aboutPeer(m, to, func(p *peer) int {
		bytes := p.queue.FlowBytes(flow)
		for _, c := range p.circuits {
			bytes += c.UnsentOf(flow)
		}
		return bytes
	})
}

// Delivering implements [link.Network].
func (m *Mesh) Delivering(to ids.Device, lane link.Lane) bool {
	return aboutPeer(m, to, func(p *peer) bool {
		for _, c := range p.circuits {
			if c.Delivering(lane) {
				return true
			}
		}
		return p.queue.Bytes(lane) > 0 || p.visit.isDelivering(lane)
	})
}
