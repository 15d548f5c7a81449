package voting

import (
	"maps"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
)

// scouts lets one of a node's strands at a time look for a silent voter, on behalf of all that wait for it.
// The zero value is ready to use.
type scouts struct {
	mu   sync.Mutex
	sent map[ids.Device]time.Time
}

// send reports whether it is the caller's turn to look for a device.
func (s *scouts) send(d ids.Device) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.sent, func(_ ids.Device, at time.Time) bool { return time.Since(at) >= timing.Answer })
	if _, out := s.sent[d]; out {
		return false
	}
	if s.sent == nil {
		s.sent = map[ids.Device]time.Time{}
	}
	s.sent[d] = time.Now()
	return true
}
