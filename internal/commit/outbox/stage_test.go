package outbox

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

func failed(code failure.Code, reason wire.Reason) *wire.Verdict {
	return &wire.Verdict{Failure: &wire.Failure{Code: string(code), Reason: reason, Message: "any words"}}
}

// tryAdvance returns the entry after an event, or nil if that panicked.
func tryAdvance(w *wire.QueuedWrite, e event) (next *wire.QueuedWrite) {
	defer func() {
		if recover() != nil {
			next = nil
		}
	}()
	next = proto.CloneOf(w)
	advance(next, e)
	return next
}

func TestAVerdictChangesOnlyForANamedCause(t *testing.T) {
	events := []event{
		{cause: stopped}, {cause: stopped, why: wire.Cause_CAUSE_DAMAGE}, {cause: historyLeft}, {cause: restored}, {cause: restored, restore: 9},
		{cause: repeated, verdict: &wire.Verdict{Position: 7, OfKey: true}}, {cause: repeated, verdict: failed(failure.Spent, wire.Reason_REASON_KEY_COMMITTED)},
	}
	for _, v := range []*wire.Verdict{
		{Position: 5}, {}, {Position: 5, UndoneBy: 8}, failed(failure.Rejected, 0), failed(failure.Rejected, wire.Reason_REASON_CANCELLED), failed(failure.NoQuorum, 0),
		failed(failure.NoQuorum, wire.Reason_REASON_CONFIRMED), failed(failure.Spent, wire.Reason_REASON_KEY_FORGOTTEN), failed(failure.MaybeUndone, 0),
	} {
		events = append(events, event{cause: answered, verdict: v})
	}
	rapid.Check(t, func(t *rapid.T) {
		queued := rapid.Bool().Draw(t, "queued")
		w := &wire.QueuedWrite{Ordered: queued, Transaction: &wire.Transaction{Cancel: !queued, Key: rapid.SampledFrom([]string{"", "rent"}).Draw(t, "key")}}
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(events)-1), 1, 40).Draw(t, "events") {
			e, before := events[i], describe(w).State
			next := tryAdvance(w, e)
			if next == nil {
				if awaitsVerdict(w) && (e.cause == answered || e.cause == stopped) || !awaitsVerdict(w) && e.cause == historyLeft {
					t.Fatalf("an entry that is %s can't be %s", stageOf(w), e.cause)
				}
				continue
			}
			mayChange := before == Queued || e.cause == historyLeft || e.cause == repeated && stageOf(w) == keyFree
			if !mayChange && (describe(next).State != before || !proto.Equal(next.GetVerdict(), w.GetVerdict())) {
				t.Fatalf("being %s changed %v to %v", e.cause, w, next)
			}
			if slices.Contains([]stage{toRun, toRunAgain}, stageOf(next)) && goesAsCancellation(w) {
				t.Fatalf("being %s lets %v run", e.cause, w)
			}
			w = next
		}
	})
}

func TestAStatementsOwnWordsDecideNothing(t *testing.T) {
	w := &wire.QueuedWrite{Ordered: true, Transaction: new(wire.Transaction), Verdict: failed(failure.Rejected, 0), Recheck: true}
	own := &wire.Verdict{Failure: &wire.Failure{Code: string(failure.Rejected), Message: "cancelled", Statement: 1}}
	if advance(w, event{cause: answered, verdict: own}); !proto.Equal(w.GetVerdict(), own) {
		t.Errorf("the verdict became %v", w.GetVerdict())
	}
}
