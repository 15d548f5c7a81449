package sequencer

import "testing"

func TestWhatIsStagedTogetherIsBounded(t *testing.T) {
	var s stages
	for i := range 60 {
		if st := (&stage{bytes: 40 << 20}); s.admits(st) {
			st.firstRow, s.active = int64(-1-i), append(s.active, st)
		}
	}
	if len(s.active) != 3 {
		t.Error(len(s.active), "writes of 40 MiB are staged at once")
	}
	s.active = append(s.active, &stage{firstRow: -100, bytes: 8 << 20})
	if !s.admits(s.active[0]) || !s.admits(&stage{bytes: smallStage}) {
		t.Error("a write that has begun, or a small one, is refused")
	}
}
