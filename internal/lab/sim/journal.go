package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/network/wire"
)

// event is a line of a log, or a message and what became of it.
type event struct {
	at        time.Duration
	who, what string
	details   []any
	counted   bool
	message   []byte
}

// journal keeps everything that happens, unformatted, whether or not anyone will read it.
type journal struct {
	began  time.Time
	mu     sync.Mutex
	events []event
}

func newJournal() *journal { return &journal{began: time.Now()} }

func (j *journal) now() time.Duration { return time.Since(j.began) }

func (j *journal) add(e event) {
	j.mu.Lock()
	defer j.mu.Unlock()
	e.at = j.now()
	j.events = append(j.events, e)
}

// note records something that the simulation does.
func (j *journal) note(who, what string, details ...any) {
	j.add(event{who: who, what: what, details: details, counted: true})
}

// messagesSince decodes what has been sent since a time.
func (j *journal) messagesSince(at time.Duration) (messages []*wire.Envelope) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, e := range j.events {
		if e.at >= at && e.message != nil {
			messages = append(messages, decode(e.message))
		}
	}
	return messages
}

func decode(message []byte) *wire.Envelope {
	e := new(wire.Envelope)
	if err := wire.Unmarshal(message, e); err != nil {
		panic(fmt.Sprint("a node sent a malformed message: ", err))
	}
	return e
}

// summarise hashes and counts the events, and writes them to trace unless it is nil.
func (j *journal) summarise(trace io.Writer) (hash uint64, counts map[string]int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	h, counts := xxh3.New(), map[string]int{}
	for _, e := range j.events {
		_, _ = h.Write(append(append(binary.AppendVarint(nil, int64(e.at)), e.who+e.what...), e.message...)) // never fails
		if e.counted {
			counts[e.what]++
		}
		if e.message != nil {
			counts["messages"]++
		}
		if trace != nil {
			fmt.Fprintf(trace, "%11.6f %-3s %s %s\n", e.at.Seconds(), e.who, e.what, e.describe())
		}
	}
	return h.Sum64(), counts
}

// behindTheLog reports whether a message sends its receiver to catch up outside the log or the feed.
func behindTheLog(e *wire.Envelope) bool {
	return e.GetFeed().GetTooFarBehind() || raftOf(e).GetType() == raftpb.MsgSnap
}

func raftOf(e *wire.Envelope) *raftpb.Message {
	m := new(raftpb.Message)
	if len(e.GetPeer().GetRaft()) == 0 || proto.Unmarshal(e.GetPeer().GetRaft(), m) != nil {
		return nil
	}
	return m
}

func (e event) describe() string {
	if e.message == nil {
		return strings.Trim(fmt.Sprintf("%+v", e.details), "[]")
	}
	m := decode(e.message)
	if r := raftOf(m); r != nil {
		r.Snapshot = nil // it has no configuration, at which Raft would panic
		text := raft.DescribeMessage(r, func([]byte) string { return "" })
		return fmt.Sprintf("%.200s", strings.Join(strings.Fields(text), " "))
	}
	m.Strand = nil
	return fmt.Sprintf("%.200v", m.String())
}

// logHandler passes a node's log to the journal. Pebble's chatter holds real times, and is left out.
type logHandler struct {
	*journal
	who string
}

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	e := event{who: h.who, what: "log", details: []any{r.Message}}
	r.Attrs(func(a slog.Attr) bool { e.details = append(e.details, a); return true })
	if r.Level > slog.LevelDebug || r.NumAttrs() > 0 {
		h.add(e)
	}
	return nil
}
