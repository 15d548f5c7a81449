package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestNoMessageOvertakesTheFlowAhead(t *testing.T) {
	var q Queue
	now := time.Now()
	q.Push(now, link.Message{Lane: link.Steady, Flow: link.AheadFlow, Data: make([]byte, 4000)}, link.MaxMessage)
	q.Push(now, link.Message{Lane: link.Steady, Flow: 1, Data: make([]byte, 10)}, link.MaxMessage)
	if q.lanes[link.Steady].peek(now).Flow != link.AheadFlow {
		t.Error("a small message of another flow leaves first")
	}
}
