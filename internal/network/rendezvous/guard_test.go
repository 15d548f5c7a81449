package rendezvous

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/strandline/strandline/internal/basics/ids"
)

// marker is one machine's publisher of a guarded record, at one relay.
type marker struct {
	*Publisher[string]
	t     *testing.T
	ask   Ask
	asked int
	// judged lists what it was about to replace. It spares "evidence".
	judged []string
}

var (
	markKey    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	markSecret = Lasting(Secret{31: 1})
)

func newMarker(t *testing.T, board *Board) *marker {
	m := &marker{Publisher: NewPublisher(markKey, func(string) ids.Device { return ids.Device{1} }), t: t}
	m.ask = func(_ context.Context, request []byte) ([]byte, error) {
		m.asked++
		board.Serve(nil, ids.DeviceOf(markKey), 0, request, time.Now()) // the first reply is lost
		return board.Serve(nil, ids.DeviceOf(markKey), 0, request, time.Now()), nil
	}
	m.Guard(markSecret, func(content []byte) bool {
		m.judged = append(m.judged, string(content))
		return string(content) != "evidence"
	})
	return m
}

func (m *marker) file(content string) error {
	m.Set(markSecret, []string{"relay"}, []byte(content), time.Now())
	_ = m.Flush("relay", time.Now(), func([]Filing) error { m.t.Error("a guarded record was filed blindly"); return nil })
	_ = m.FlushGuarded(m.t.Context(), "relay", time.Now(), m.ask) // Await tells
	return m.Await(m.t.Context(), markSecret, "relay")
}

func (m *marker) read() string {
	search := NewSearch(markSecret)
	answer, _ := Get(m.t.Context(), m.ask, search.Tags(ids.Device{1}, time.Now()))
	m.Saw(markSecret, answer)
	return string(search.Sift(answer)[0].Content)
}

func TestAGuardedRecordReplacesNothingUnread(t *testing.T) {
	var board Board
	resumed, future := newMarker(t, &board), newMarker(t, &board)
	if err := errors.Join(resumed.file("one"), resumed.file("two"), future.file("evidence")); err != nil {
		t.Fatal(err)
	}
	resumed.read() // which no longer counts: only its first filing goes by a reading
	if err := resumed.file("three"); !errors.Is(err, ErrOvertaken) || resumed.Due(time.Now()) != nil {
		t.Error("the filing gave", err)
	}
	if held := future.read(); held != "evidence" || !slices.Equal(resumed.judged, []string{"evidence"}) || !slices.Equal(future.judged, []string{"two"}) {
		t.Errorf("the relay holds %q, after the two judged %q and %q", held, resumed.judged, future.judged)
	}
}

func TestAGuardedRecordTakesOneRequest(t *testing.T) {
	var board Board
	last, next := newMarker(t, &board), newMarker(t, &board)
	_ = last.file("one")
	next.read()
	if err := errors.Join(next.file("two"), next.file("three")); err != nil || next.asked != 3 {
		t.Errorf("a reading and two filings took %d requests: %v", next.asked, err)
	}
}

func TestAGuardedRecordWhoseAnswerWasLostIsFiledAgain(t *testing.T) {
	m := newMarker(t, new(Board))
	m.Set(markSecret, []string{"relay"}, []byte("one"), time.Now())
	err := m.FlushGuarded(t.Context(), "relay", time.Now(), func(ctx context.Context, request []byte) ([]byte, error) {
		_, _ = m.ask(ctx, request)
		return nil, context.DeadlineExceeded
	})
	if err == nil || m.Due(time.Now()) == nil {
		t.Fatal("it counts as filed")
	}
	if err := m.file("two"); err != nil || m.read() != "two" {
		t.Error("the next filing gave", err)
	}
}

func TestARecordIsFiledOnlyOnceItsRelayHasAnswered(t *testing.T) {
	over, cancel := context.WithCancel(t.Context())
	cancel()
	m := newMarker(t, new(Board))
	want := func(filed bool, at, when string) {
		t.Helper()
		if err := m.Await(over, markSecret, at); (err == nil) != filed {
			t.Errorf("%s: %v", when, err)
		}
	}
	m.Set(markSecret, []string{"relay"}, []byte("old"), time.Now())
	want(false, "relay", "before it is sent")
	_ = m.FlushGuarded(t.Context(), "relay", time.Now(), func(context.Context, []byte) ([]byte, error) { return nil, errors.New("lost") })
	want(false, "relay", "after it was lost")
	for range 2 {
		_ = m.FlushGuarded(t.Context(), "relay", time.Now(), func(ctx context.Context, request []byte) ([]byte, error) {
			want(false, "relay", "on its way")
			m.Set(markSecret, []string{"relay"}, []byte("new"), time.Now())
			return m.ask(ctx, request)
		})
	}
	want(true, "relay", "after the answer")
	want(false, "another", "at another relay")
}

func TestARelayWithNoRoomGivesNoReceipt(t *testing.T) {
	var board Board
	board.File(ids.Device{2}, 0, Filing{Tag{1}, []byte("any")}, time.Now())
	board.lasting.marks.used = maxMarks
	m := newMarker(t, &board)
	if err := m.file("one"); !errors.Is(err, ErrNoRoom) {
		t.Error("a full relay's answer gave", err)
	}
	board.lasting.marks.used = 0
	if err := m.file("two"); err != nil {
		t.Error("with room, it gave", err)
	}
}

// A relay of an earlier release reads filings for as long as there are any.
func TestAnEarlierRelayTakesAGuardedRecord(t *testing.T) {
	var board Board
	m := newMarker(t, &board)
	ask := m.ask
	m.ask = func(ctx context.Context, request []byte) ([]byte, error) {
		if IsPut(request) {
			in, f := cryptobyte.String(request[1:]), Filing{}
			if !f.read(&in) || new(Filing).read(&in) {
				t.Error("it would not find one filing")
			}
			request = f.append([]byte{opPut})
		}
		return ask(ctx, request)
	}
	if err := errors.Join(m.file("one"), m.file("two")); err != nil || m.read() != "two" {
		t.Error(err)
	}
}
