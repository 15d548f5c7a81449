package rendezvous

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/ids"
)

func largeFiling(seed byte) Filing {
	f := Filing{Sealed: make([]byte, MaxSealed)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(f.Sealed)
	return f
}

func TestRepeatedAndLatePartsNeitherFailNorSpoilALargeRecord(t *testing.T) {
	var b Board
	var late [][]byte
	ask := func(_ context.Context, request []byte) ([]byte, error) {
		for _, old := range late {
			b.Serve(nil, ids.Device{}, old, time.Now())
		}
		// The first reply is lost.
		b.Serve(nil, ids.Device{}, request, time.Now())
		late = append(late, request)
		return b.Serve(nil, ids.Device{}, request, time.Now()), nil
	}
	for seed := range byte(2) {
		f := largeFiling(seed)
		refused, err := Put(t.Context(), ask, []Filing{f})
		if found, _ := b.find([]Tag{{}}, time.Now()); refused > 0 || err != nil || len(found) != 1 || !bytes.Equal(found[0].Sealed, f.Sealed) {
			t.Fatalf("record %d: %d refused, %v", seed, refused, err)
		}
	}
}

func TestUnfinishedUploadsAreBounded(t *testing.T) {
	var b Board
	first := appendPart([]byte{opPut}, largeFiling(1), 0)
	for i := range 2 * maxUploads {
		b.Serve(nil, ids.Device{byte(i), byte(i >> 8)}, first, time.Now())
	}
	if len(b.uploads.byKey) != maxUploads {
		t.Errorf("%d are held", len(b.uploads.byKey))
	}
}

// FuzzExchange tries any bytes as two requests, and as a relay's replies.
func FuzzExchange(f *testing.F) {
	large := Filing{Sealed: make([]byte, maxPart+1)}
	f.Add(appendPart([]byte{opPut}, large, 0), appendPart([]byte{opPut}, large, maxPart))
	f.Add(appendPart([]byte{opPut}, Filing{Sealed: []byte("x")}, 0), append([]byte{opGet}, make([]byte, 4+len(Tag{}))...))
	f.Add(append(make([]byte, 11), 19, 0), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var b Board
		for _, request := range [][]byte{first, second, first} {
			if reply := b.Serve(nil, ids.Device{}, request[:min(len(request), 2*MaxRequest)], time.Now()); len(reply) > MaxRequest {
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
