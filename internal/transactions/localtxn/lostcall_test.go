package localtxn_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/localtxn"
)

// loseCalls loses the calls that run SQL for a while. The voters answer everything else.
func (w *world) loseCalls(span time.Duration) {
	until := time.Now().Add(span)
	w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		must(0, wire.Unmarshal(message, e))
		runsSQL := e.GetCall().GetRemoteRead() != nil || e.GetCall().GetStep() != nil
		delay, lost := w.fate(from, to, lane, message)
		return delay, lost || runsSQL && time.Now().Before(until)
	})
}

func TestARemoteReadWhoseCallsWereAllLostAsksAgain(t *testing.T) {
	for name, read := range map[string]func(*world){
		"a read": func(w *world) {
			if _, err := w.phone.Remote(w.Context(), must(programs.OneShot(statements(balance), programs.OneShotOptions{}))); err != nil {
				w.Error(err)
			}
		},
		"a transaction": func(w *world) { w.sees(w.begin(onAVoter), balance, "[[100]]") },
	} {
		for _, span := range []time.Duration{3500 * time.Millisecond, 8 * time.Second} {
			t.Run(fmt.Sprint(name, " for ", span), func(t *testing.T) {
				simulate(t, func(w *world) {
					w.begin(declared).Close() // so that the phone knows all three voters
					w.loseCalls(span)
					w.within(span+1500*time.Millisecond, func() { read(w) })
				})
			})
		}
	}
}

// answerAsCopies has the calls that run SQL answered for a while as a copy of a voter does, which has its key and no vote.
func (w *world) answerAsCopies(span time.Duration) { w.refuseCalls(span, replica.ErrCopying) }

func (w *world) refuseCalls(span time.Duration, why error) {
	until := time.Now().Add(span)
	w.net.SetFate(func(from, to ids.Device, lane link.Lane, message []byte) (time.Duration, bool) {
		e := new(wire.Envelope)
		must(0, wire.Unmarshal(message, e))
		delay, lost := w.fate(from, to, lane, message)
		if call := e.GetCall(); (call.GetRemoteRead() != nil || call.GetStep() != nil) && time.Now().Before(until) {
			refusal := &wire.Reply{Id: call.GetId(), Failure: wire.FailureOf(why)}
			for _, v := range w.voters {
				if v.node.Device() == to {
					server, _ := localtxn.SecondServer(v.Transactions())
					time.AfterFunc(delay, func() { server.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: refusal}}) })
				}
			}
			lost = true
		}
		return delay, lost
	})
}

func TestAVotersCatchingUpIsNotPassedOnAsTheCallersOwn(t *testing.T) {
	for name, read := range map[string]func(*world) error{
		"a read": func(w *world) error {
			return errOf(w.phone.Remote(w.Context(), must(programs.OneShot(statements(balance), programs.OneShotOptions{}))))
		},
		"a transaction": func(w *world) error { return errOf(w.run(w.begin(onAVoter), balance)) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				w.answerAsCopies(2 * time.Second)
				w.within(3*time.Second, func() {
					if err := read(w); err != nil {
						w.Error(err)
					}
				})
				w.answerAsCopies(time.Minute)
				w.within(6*time.Second, func() { w.wantCode(read(w), failure.Overloaded) })
				time.AfterFunc(trip, w.cutOffPhone)
				w.within(refusalLimit, func() { w.wantCode(read(w), failure.NoQuorum) })
			})
		})
	}
}
