package rendezvous

import (
	"context"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

func TestPutFitsItsRequestsToPacketsAndCountsRefusals(t *testing.T) {
	var b Board
	ask := func(_ context.Context, request []byte) ([]byte, error) {
		if len(request) > MaxRequest {
			t.Errorf("a request has %d bytes", len(request))
		}
		b.Serve(nil, ids.Device{}, 0, request, time.Now()) // the first reply is lost
		return b.Serve(nil, ids.Device{}, 0, request, time.Now()), nil
	}
	batch := []Filing{{Tag{1}, make([]byte, MaxSealed)}, {Tag{2}, make([]byte, MaxSealed+1)}, {Tag{3}, []byte("a")}, {Tag{4}, []byte("b")}}
	refused, err := Put(t.Context(), ask, batch)
	if found, _ := b.find([]Tag{{1}, {2}, {3}, {4}}, time.Now()); refused != 1 || err != nil || len(found) != 3 {
		t.Errorf("%d filed and %d refused: %v", len(found), refused, err)
	}
}

// FuzzExchange tries any bytes as two requests, and as a relay's replies.
func FuzzExchange(f *testing.F) {
	f.Add(Filing{Sealed: []byte("x")}.append([]byte{opPut}), append([]byte{opGet}, make([]byte, 4+len(Tag{}))...))
	f.Add(append(make([]byte, 11), 19, 0), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var b Board
		for _, request := range [][]byte{first, second, first} {
			if reply := b.Serve(nil, ids.Device{}, 0, request[:min(len(request), 2*MaxRequest)], time.Now()); len(reply) > MaxRequest {
				t.Errorf("a reply has %d bytes", len(reply))
			}
		}
		ask := func(context.Context, []byte) ([]byte, error) { return first, nil }
		found, _ := Get(t.Context(), ask, nil)
		if news := NewSearch(Secret{}).Sift(found); len(news) > 0 {
			t.Error("a forged record was believed")
		}
	})
}
