package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
)

func envelopesOf(frame []byte) (all []*Envelope, err error) {
	err = UnmarshalFrame(frame, func(e *Envelope, _ int) { all = append(all, e) })
	return all, err
}

func TestAFrameStandsForItsEnvelopes(t *testing.T) {
	var parts []byte
	var want []*Envelope
	for i, incarnation := range []uint64{0, 7, 7, 0} {
		strand, m := ids.Strand{byte(i)}, &Peer{Raft: []byte{byte(i)}, ClaimsDigest: 5}
		parts = AppendPart(parts, strand, uint64(i)<<60, incarnation, m)
		m.Stamp = &Stamp{Disk: 1, Counter: 2, Incarnation: incarnation}
		want = append(want, &Envelope{Strand: strand[:], History: uint64(i) << 60, Body: &Envelope_Peer{Peer: m}})
	}
	frame := MarshalFrame(&Stamp{Disk: 1, Counter: 2}, parts)
	got, err := envelopesOf(frame)
	if err != nil || !slices.EqualFunc(got, want, func(a, b *Envelope) bool { return proto.Equal(a, b) }) {
		t.Errorf("got %v, %v", got, err)
	}
	if e := new(Envelope); !IsFrame(frame) || Unmarshal(frame, e) != nil || len(e.GetFrame()) == 0 {
		t.Error("a frame is no envelope")
	}
	for n := range frame {
		if _, err := envelopesOf(frame[:n]); err == nil {
			t.Errorf("%d bytes of %d pass for a frame", n, len(frame))
		}
	}
	if got, err := envelopesOf(MarshalFrame(new(Stamp), slices.Repeat(parts, MaxFrameParts))); err == nil || len(got) > MaxFrameParts {
		t.Errorf("a long frame gave %d envelopes, %v", len(got), err)
	}
}

func TestAHugeFrameIsNotDecoded(t *testing.T) {
	frame := MarshalFrame(new(Stamp), AppendPart(nil, ids.Strand{1}, 0, 0, &Peer{Claims: slices.Repeat([]*Claim{{}}, 100_000)}))
	if n := testing.AllocsPerRun(1, func() { _, _ = envelopesOf(frame) }); n > 100 {
		t.Errorf("it took %v allocations", n)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(MarshalFrame(&Stamp{Disk: 1}, AppendPart(nil, ids.Strand{1}, 2, 3, &Peer{Raft: []byte{8, 3}})))
	f.Add(MarshalFrame(new(Stamp), AppendPart(nil, ids.Strand{1}, 0, 0, &Peer{Claims: []*Claim{{}}})))
	f.Fuzz(func(t *testing.T, frame []byte) {
		all, _ := envelopesOf(frame)
		for _, e := range all {
			if m := e.GetPeer(); m.GetStamp() == nil || len(m.GetClaims()) > 0 || len(e.GetStrand()) != len(ids.Strand{}) {
				t.Fatal("it gave", e)
			}
		}
	})
}

func TestAFramesStemsAreWhatTheNextOneRepeats(t *testing.T) {
	stemsAt := func(n uint64) (stems []string, size int) {
		raft := AppendNumber(AppendNumber(AppendNumber(nil, 2, 1<<60), 3, 2<<60), raftIndexField, n)
		parts := AppendPart(AppendPart(nil, ids.Strand{1}, 0, 0, &Peer{Raft: raft, Applied: n}), ids.Strand{2}, 3, 4, &Peer{Ping: true})
		frame := MarshalFrame(&Stamp{Disk: 1, Run: 2, StartedFrom: 3, Counter: n, TimeMs: int64(n), Generation: 1 << 40}, parts)
		FrameStems(frame, func(from, to int) { stems, size = append(stems, string(frame[from:to])), size+to-from })
		return stems, size
	}
	first, size := stemsAt(1)
	if later, _ := stemsAt(1000); !slices.Equal(first, later) || size != 20+7+18+20+18 {
		t.Errorf("%d bytes: %x, and then %x", size, first, later)
	}
}
