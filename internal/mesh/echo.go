package mesh

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/shaper"
	"github.com/strandline/strandline/internal/task"
)

// A relay can answer pings and yet forward nothing. A device finds that out by calling itself there. No time limit
// decides, since a relay that is merely slow must not be left: the echo has to be overtaken by ping after ping.
const (
	overtakingPings, overtakingGap = 6, 300 * time.Millisecond
	// echoGap is the least time between two tests. An idle device makes one every echoBeats heartbeats.
	echoGap   = 10 * time.Second
	echoBeats = 20
	// firstShunning is how long a relay is avoided, doubling with each test that it fails.
	firstShunning = 10 * time.Second
)

var errNotForwarding = errors.New("the relay answers but forwards nothing; tell its operator")

// echoing is the part of a station's state that concerns those tests.
type echoing struct {
	began    time.Time
	failures int
}

// suspect is called when something through this relay has stalled although the relay answers.
func (st *station) suspect() {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	st.testEcho()
}

// testEcho starts a test, if this device can be called here. The caller holds the uplink's lock.
func (st *station) testEcho() {
	if !st.standing.Reserved || time.Since(st.echo.began) < echoGap {
		return
	}
	st.echo.began = time.Now()
	ctx, stop := context.WithCancel(st.up.ctx)
	go func(client *relay.Client) {
		if err := st.up.callSelf(ctx, client); err == nil || isDenial(err) {
			stop()
			st.up.mu.Lock()
			defer st.up.mu.Unlock()
			st.echo.failures = 0
		}
	}(st.client)
	go func(client *relay.Client) {
		defer stop()
		for pings := 0; task.Sleep(ctx, overtakingGap+st.up.allowance()) && st.overtake(client, &pings); {
		}
	}(st.client)
}

// overtake sends the next ping once the last is answered, and gives the relay up after enough. It reports whether to go on.
func (st *station) overtake(client *relay.Client, pings *int) bool {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	defer st.up.kick()
	switch {
	case st.client != client:
		return false
	case st.awaited > st.standing.Answered:
	case *pings < overtakingPings:
		*pings++
		st.ping(time.Now(), idleProbe)
	default:
		st.echo = echoing{failures: st.echo.failures + 1}
		st.hangUp(relay.CodeNotForwarding)
		st.fail(errNotForwarding)
		st.refused(errNotForwarding, time.Now().Add(jitter(task.Backoff(st.echo.failures, firstShunning, maxHomeBackoff))))
		return false
	}
	return true
}

func (up *uplink) callSelf(ctx context.Context, client *relay.Client) error {
	stream, err := client.Connect(ctx, up.keys.self, shaper.Live, []byte{0})
	if err != nil {
		return err
	}
	defer stream.Reset()
	return leg.Within(ctx, stream, func() error {
		_, err := io.ReadFull(stream, make([]byte, 1))
		return err
	})
}

// answerSelf sends back the byte of a test, and waits for the caller to hang up.
func answerSelf(stream leg.Stream) {
	defer stream.Reset()
	_ = stream.SetReadDeadline(time.Now().Add(stalledRelay))
	_, _ = io.CopyN(stream, stream, 2)
}
