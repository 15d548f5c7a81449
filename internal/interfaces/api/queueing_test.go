package api

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

func TestQueueingWaitsItsTurnAndIsNeverRefused(t *testing.T) {
	seen, ok := glanceAt([]byte(post("/v1/strands/s/outbox", incrementInJSON)))
	if !ok {
		t.Fatal("the gate doesn't know the request")
	}
	a, now := stalledAdmission(t), time.Now()
	seen.key = 7
	a.offer(startsPerCore, now)
	direct := a.ask(now, plea{strand: seen.strand, key: seen.key})
	for range 2 * startsPerCore {
		a.ask(now, plea{strand: seen.strand})
	}
	a.lastRefusal, now = now.Add(2*timing.StandingWait), now.Add(2*timing.StandingWait)
	a.endRound(now, 1)
	if _, refused := told([]chan bool{direct}); refused != 1 {
		t.Fatal("the direct write was not refused")
	}

	var queued []chan bool // under the key that was told to stay away
	for range 5 * startsPerCore {
		queued = append(queued, a.ask(now, seen.plea))
	}
	admitted := 0
	for range 20 {
		a.offer(10*startsPerCore, now)
		now = now.Add(2 * timing.StandingWait)
		a.endRound(now, 1)
		more, refused := told(queued)
		if admitted += more; refused > 0 {
			t.Fatal(refused, "were refused")
		}
	}
	if admitted != len(queued) {
		t.Error("only", admitted, "were admitted")
	}
}
