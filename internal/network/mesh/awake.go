package mesh

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/observe"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/session"
)

// roundPackets is how many packets are built, and peers served, before they are written, which bounds how long the lock is held.
const roundPackets = 128

// awake is what a device has only between Resume and Suspend.
type awake struct {
	socket  datagram.Socket
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	// writer builds and writes all packets, so that they leave in order. writing is set while it does so without the lock.
	writer  *loop.Task
	writing bool
	// packet is where a session's packet is built.
	packet [session.MaxPacket]byte
}

func (a *awake) scratch() []byte { return a.packet[:0] }

func (m *Mesh) wake(listen string) error {
	socket, err := m.options.listen(listen)
	if err != nil {
		return err
	}
	a := &awake{socket: socket}
	a.writer = m.loop.NewLastFlush(func() { m.flush(a) })
	a.ctx, a.stop = context.WithCancel(context.Background())
	m.mu.Lock()
	defer m.mu.Unlock()
	m.awake = a
	m.mail.serveBy(a.writer)
	m.wakeVisits(time.Now())
	if s, ok := socket.(datagram.Spaced); ok {
		s.BetweenReads(m.loop.AwaitBeat)
	}
	a.running.Go(func() { socket.Serve(m.receive) })
	m.kick()
	return nil
}

func (m *Mesh) sleep() {
	a := m.awake
	if a == nil {
		return
	}
	m.linger()
	m.mu.Lock()
	m.mail.serveBy(nil)
	m.collect()
	now := time.Now()
	for _, p := range m.peers.byID {
		p.sleep(now)
	}
	m.schedule, m.calls.own, m.calls.incoming = schedule{}, nil, nil
	clear(m.calls.answering)
	m.relays.Close(now)
	batch := m.relays.Take()
	m.awake = nil
	m.mu.Unlock()
	if batch != nil {
		batch.Send(a.socket)
	}
	a.stop()
	a.writer.Close()
	_ = a.socket.Close()
	a.running.Wait()
}

// linger waits a moment for the peers that are answering to acknowledge what they have been sent.
func (m *Mesh) linger() {
	for end := time.Now().Add(timing.Linger); time.Now().Before(end); time.Sleep(2 * timing.Granularity) {
		m.mu.Lock()
		m.collect()
		busy := func(p *peer) bool { return p.isExpectingAnswer(time.Now()) }
		waiting := m.awake.writing || slices.ContainsFunc(slices.Concat(m.schedule.ready, m.schedule.voters), busy) || slices.ContainsFunc(m.schedule.timers, busy) || m.calls.workers > 0
		m.mu.Unlock()
		if !waiting {
			return
		}
	}
}

// kick has what is due sent at the end of the loop's turn, so that its messages and acknowledgements share packets.
func (m *Mesh) kick() {
	if a := m.awake; a != nil {
		a.writer.Kick()
	}
}

// flush builds and writes one round of packets, and sets the timer. It lets go of the lock while it writes.
func (m *Mesh) flush(a *awake) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awake != a {
		return
	}
	m.collect()
	now := time.Now()
	visitsDue := m.tendVisits(now)
	m.relays.Tend(now)
	m.fileRecords(now)
	m.sweep(now)
	for served := 0; max(served, m.relays.Waiting()) < roundPackets; served++ {
		p := m.schedule.next(now)
		if p == nil {
			break
		}
		p.serve(now)
	}
	m.relays.Tend(now)
	m.noteRefusals(now)
	pullAt := m.pull(now)
	if batch := m.relays.Take(); batch != nil {
		m.counts.sentPackets += int64(len(batch.Packets))
		for _, p := range batch.Packets {
			m.counts.sentBytes += int64(len(p.Data))
			observe.Sent("all", len(p.Data))
		}
		a.writing = true
		m.mu.Unlock()
		batch.Send(a.socket)
		m.mu.Lock()
		a.writing = false
	}
	if m.awake != a {
		return
	}
	if m.schedule.hasReady() || m.relays.Waiting() > 0 || m.relays.HasNews() || m.records.changed {
		m.kick()
	}
	at := timing.Earlier(timing.Earlier(m.schedule.due(), timing.Earlier(visitsDue, pullAt)), timing.Earlier(m.relays.Due(), m.records.retryAt))
	a.writer.Cancel()
	if !at.IsZero() {
		a.writer.KickAt(at)
	}
}

// background runs work that blocks, and then what that returns, under the lock. Suspend cancels it and waits for it.
func (m *Mesh) background(work func(context.Context) func(time.Time)) {
	a := m.awake
	if a == nil {
		return
	}
	a.running.Go(func() {
		then := work(a.ctx)
		m.mu.Lock()
		defer m.mu.Unlock()
		then(time.Now())
		m.kick()
	})
}
