package local

import (
	"cmp"
	"reflect"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/consensus"
	"github.com/strandline/strandline/internal/network/wire"
)

// Metrics counts what all the strands of a node do.
type Metrics struct {
	transactions, elections  *prometheus.CounterVec
	wait                     prometheus.Histogram
	Entries, Tenures, Copies prometheus.Counter
	messages                 *prometheus.CounterVec // nil unless someone collects it

	mu       sync.Mutex
	counters map[messageClass]prometheus.Counter
}

// NewMetrics registers the metrics, unless r is nil.
func NewMetrics(r prometheus.Registerer) *Metrics {
	f := promauto.With(r)
	m := &Metrics{
		transactions: f.NewCounterVec(prometheus.CounterOpts{
			Name: "strandline_transactions_total", Help: "Transactions that this device sent, by outcome.",
		}, []string{"outcome"}),
		wait: f.NewHistogram(prometheus.HistogramOpts{
			Name: "strandline_transaction_seconds", Help: "The wait for a transaction's outcome.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		Entries: f.NewCounter(prometheus.CounterOpts{
			Name: "strandline_raft_entries_total", Help: "Log entries that this device applied as a storage member.",
		}),
		Tenures: f.NewCounter(prometheus.CounterOpts{
			Name: "strandline_leaderships_total", Help: "Times that this device began to lead a strand, or went on leading one that it had closed as idle.",
		}),
		elections: f.NewCounterVec(prometheus.CounterOpts{
			Name: "strandline_elections_total", Help: "Elections that this device won, by why it stood.",
		}, []string{"cause"}),
		Copies: f.NewCounter(prometheus.CounterOpts{
			Name: "strandline_copies_total", Help: "Times that this device began to copy a strand, or to fill a gap too long for the feed.",
		}),
	}
	if r != nil {
		m.counters = map[messageClass]prometheus.Counter{}
		m.messages = f.NewCounterVec(prometheus.CounterOpts{
			Name: "strandline_messages_total", Help: "Messages to and from other nodes, by kind.",
		}, []string{"direction", "kind"})
		m.startAtZero()
	}
	return m
}

// startAtZero makes every series in advance, since Prometheus sees no increase in one that first appears at 1.
func (m *Metrics) startAtZero() {
	m.transactions.WithLabelValues(committed)
	for _, code := range failure.Codes() {
		m.transactions.WithLabelValues(string(code))
	}
	for cause := range consensus.Causes {
		m.elections.WithLabelValues(cause.String())
	}
	kinds := []string{otherKind, "ping", "append", "heartbeat", "vote"} // the last four are [consensus.Kind]'s
	for i := range envelopeBody.Fields().Len() {
		kinds = append(kinds, string(envelopeBody.Fields().Get(i).Name()))
	}
	for _, kind := range kinds {
		m.messages.WithLabelValues("sent", kind)
		m.messages.WithLabelValues("received", kind)
	}
	m.messages.WithLabelValues("dropped", otherKind)
}

const (
	committed = "committed"
	otherKind = "other"
)

// Observe counts a transaction that has ended.
func (m *Metrics) Observe(err error, wait time.Duration) {
	outcome := committed
	if err != nil {
		outcome = string(failure.From(err).Code)
	}
	m.transactions.WithLabelValues(outcome).Inc()
	m.wait.Observe(wait.Seconds())
}

// Elected counts an election that this device has won.
func (m *Metrics) Elected(why consensus.Cause) { m.elections.WithLabelValues(why.String()).Inc() }

// Received counts a message from another node.
func (m *Metrics) Received(e *wire.Envelope) { m.count("received", e) }

// Dropped counts a message for which there was no room.
func (m *Metrics) Dropped() { m.count("dropped", new(wire.Envelope)) }

// Sent counts a message to another node.
func (m *Metrics) Sent(e *wire.Envelope) { m.count("sent", e) }

// SentInFrame counts a message to another storage member that has no envelope.
func (m *Metrics) SentInFrame(p *wire.Peer) {
	if m.messages != nil {
		m.counterOf(messageClass{direction: "sent", peerKind: consensus.Kind(p)}, nil).Inc()
	}
}

func (m *Metrics) count(direction string, e *wire.Envelope) {
	if m.messages != nil {
		m.counterFor(direction, e).Inc()
	}
}

// messageClass is what decides a message's labels, and is quick to find.
type messageClass struct {
	direction string
	body      reflect.Type
	peerKind  string
}

// counterFor remembers each counter, since looking one up by its labels costs more than a small message does.
func (m *Metrics) counterFor(direction string, e *wire.Envelope) prometheus.Counter {
	class := messageClass{direction: direction, body: reflect.TypeOf(e.GetBody())}
	if peer := e.GetPeer(); peer != nil {
		class.peerKind = consensus.Kind(peer)
	}
	return m.counterOf(class, e)
}

func (m *Metrics) counterOf(class messageClass, e *wire.Envelope) prometheus.Counter {
	m.mu.Lock()
	defer m.mu.Unlock()
	counter := m.counters[class]
	if counter == nil {
		counter = m.messages.WithLabelValues(class.direction, cmp.Or(class.peerKind, kindOf(e)))
		m.counters[class] = counter
	}
	return counter
}

var envelopeBody = new(wire.Envelope).ProtoReflect().Descriptor().Oneofs().ByName("body")

func kindOf(e *wire.Envelope) string {
	if body := e.ProtoReflect().WhichOneof(envelopeBody); body != nil {
		return string(body.Name())
	}
	return otherKind
}
