package outbox

import (
	"cmp"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/network/wire"
)

// NoteSent must be given each message that the device sends, if it is to use [Outbox.Unsent].
func (o *Outbox) NoteSent(e *wire.Envelope) {
	var sent uint64
	m := cmp.Or(e.GetSubmit(), e.GetUpload().GetSubmit())
	for _, tx := range m.GetTransactions() {
		if o.sentKeys.add(tx.GetKey()) && o.unsettled.Load() > 0 {
			o.changed.Broadcast()
		}
		if m.GetIncarnation() == o.last.Incarnation {
			sent = max(sent, tx.GetSequence())
		}
	}
	for known := o.sentUpTo.Load(); sent > known; known = o.sentUpTo.Load() {
		if o.sentUpTo.CompareAndSwap(known, sent) {
			o.changed.Broadcast()
		}
	}
}

// Unsent reports whether a write is known never to have left the device, nor any other under its key. Sending isn't
// recorded on disk, so that is known only of this run's.
func (o *Outbox) Unsent(w Write) bool {
	t, _ := parseTicket(w.ID)
	return w.State == Queued && t.Incarnation == o.last.Incarnation && t.Sequence > o.sentUpTo.Load() && !o.sentKeys.mayHave(w.Key)
}

// maxSentKeys bounds the keys that are remembered. Past it, any key may have been sent.
const maxSentKeys = 1 << 16

// sentKeys are the application's keys that have left the device in this run. Its zero value is ready.
type sentKeys struct {
	mu   sync.Mutex
	keys map[string]bool
}

// add reports whether it has learned anything.
func (s *sentKeys) add(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isChosen(key) || s.keys[key] || len(s.keys) == maxSentKeys {
		return false
	}
	if s.keys == nil {
		s.keys = map[string]bool{}
	}
	s.keys[key] = true
	return true
}

func (s *sentKeys) mayHave(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return isChosen(key) && (s.keys[key] || len(s.keys) == maxSentKeys)
}

func isChosen(key string) bool { return key != "" && !strings.HasPrefix(key, wire.AutomaticKey) }
