package session

import "github.com/strandline/strandline/internal/network/link"

// IsUnawaited reports whether the session and the queue have early messages to deliver that nobody waits for any more,
// and nothing else.
func (s *Session) IsUnawaited(q *Queue) bool {
	for l := range lanes {
		if l != link.Early && (s.out[l].owes() || len(q.lanes[l].messages) > 0) {
			return false
		}
	}
	messages := s.out[link.Early].unacknowledged()
	for _, m := range q.lanes[link.Early].messages {
		if m.IsAwaited() {
			return false
		}
	}
	for _, m := range messages {
		if m.IsAwaited() {
			return false
		}
	}
	return len(messages)+len(q.lanes[link.Early].messages) > 0
}
