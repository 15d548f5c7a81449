package rendezvous

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestLastingRecordsAreFewAndSurviveATornLog(t *testing.T) {
	now, device, relay := time.Unix(1e9, 0), ids.Device{1}, ids.Device{2}
	tagOf := func(i int, at time.Time) Tag { return Lasting(Secret{31: byte(i)}).tag(relay, at) }
	var board, restarted Board
	var log []byte
	for i := range lastingPerPublisher + 2 {
		if !board.File(device, 0, Filing{tagOf(i, now), []byte{byte(i)}}, now) {
			t.Fatal("refused record", i)
		}
		log = append(log, board.Changes()...)
	}
	board.File(device, 0, Filing{Tag: tagOf(2, now)}, now)
	log = append(log, board.Changes()...)
	if board.File(ids.Device{3}, 0, Filing{tagOf(0, now), make([]byte, MaxSealed+1)}, now) {
		t.Error("an oversized record was taken as a lasting one")
	}
	board.File(device, 0, Filing{tagOf(3, now), []byte("torn")}, now)
	torn := board.Changes()
	restarted.Restore(append(log, torn[:len(torn)-1]...), now)

	later := now.Add(LastingLifetime - time.Hour)
	for i := range lastingPerPublisher + 2 {
		found, _ := restarted.find([]Tag{tagOf(i, later)}, later)
		if kept := len(found) == 1 && found[0].Sealed[0] == byte(i); kept != (i > 2) {
			t.Errorf("record %d is %v", i, found)
		}
	}
	if restarted.Sweep(now.Add(LastingLifetime)); restarted.Bytes() != 0 || restarted.AllLasting() != nil {
		t.Error("expired records were kept")
	}
}

func TestKeptRecordsAreBoundedAndDisplaceNoMark(t *testing.T) {
	now, device, relay := time.Unix(1e9, 0), ids.Device{1}, ids.Device{2}
	mark := Lasting(Secret{}).tag(relay, now)
	tagOf := func(i int, at time.Time) Tag { return Kept(Secret{30: byte(i >> 8), 31: byte(i)}).tag(relay, at) }
	var board, restarted Board
	board.File(device, 0, Filing{mark, []byte("mark")}, now)
	for i := range keptPerPublisher + 1 {
		if filed := board.File(device, 0, Filing{tagOf(i, now), []byte("kept")}, now); filed != (i < keptPerPublisher) {
			t.Fatalf("record %d was filed: %t", i, filed)
		}
	}
	if !board.File(device, 0, Filing{tagOf(0, now), []byte("renewed")}, now) || board.lasting.marks.used != 1 {
		t.Error("a renewal was refused, or the marks' room holds", board.lasting.marks.used)
	}
	restarted.Restore(board.AllLasting(), now)
	later := now.Add(LastingLifetime - time.Hour)
	if found, _ := restarted.find([]Tag{mark, tagOf(0, later), tagOf(keptPerPublisher-1, later)}, later); len(found) != 3 {
		t.Errorf("it has %q", found)
	}
}

func TestNoOtherRecordCrowdsOutAMark(t *testing.T) {
	now, filler := time.Unix(1e9, 0), make([]byte, MaxSealed)
	var board Board
	for _, secret := range []Secret{Lasting(Secret{}), {}} {
		for n, taken := 0, true; taken; n++ {
			// Tags that differ in their last bytes are all of the same kind.
			device, tag := ids.Device{byte(n), byte(n >> 8), byte(n >> 16)}, secret.tag(ids.Device{}, now)
			copy(tag[len(tag)-3:], device[:3])
			taken = board.File(device, 0, Filing{tag, filler}, now)
		}
	}
	for n := range byte(100) {
		if !board.File(ids.Device{31: n}, 0, Filing{Lasting(Secret{31: n}).tag(ids.Device{}, now), filler[:markSealed]}, now) {
			t.Fatal("a full board refused mark", n)
		}
	}
}

func TestAStepOfTheRelaysClockAgesNoRecord(t *testing.T) {
	now := time.Now()
	booted := timingtest.Stepped(t, now, time.Unix(60, 0).Sub(now))
	plain, mark := Secret{}.tag(ids.Device{}, now), Lasting(Secret{}).tag(ids.Device{}, now)
	var board, restarted Board
	want := func(b *Board, after time.Duration, records int) {
		t.Helper()
		b.Sweep(now.Add(after))
		if found, _ := b.find([]Tag{plain, mark}, now.Add(after)); len(found) != records {
			t.Errorf("after %v there are %d records, want %d", after, len(found), records)
		}
	}
	board.File(ids.Device{1}, 0, Filing{plain, []byte("record")}, booted)
	board.File(ids.Device{1}, 0, Filing{mark, []byte("mark")}, booted)
	log := board.Changes()

	want(&board, Lifetime-time.Minute, 2)
	restarted.Restore(append(log, board.Changes()...), now)
	want(&board, Lifetime, 1)
	if board.Changes() != nil {
		t.Error("the mark was saved again though the clock had not stepped again")
	}
	for _, b := range []*Board{&board, &restarted} {
		want(b, LastingLifetime-time.Minute, 1)
		want(b, LastingLifetime+time.Minute, 0)
	}
}

func TestAMarkSurvivesARestartWithTheClockFarAhead(t *testing.T) {
	const age = 100 * 24 * time.Hour
	now := time.Now()
	mark := Lasting(Secret{}).tag(ids.Device{}, now)
	board := new(Board)
	board.File(ids.Device{1}, 0, Filing{mark, []byte("old")}, now.Add(-age))
	board.File(ids.Device{2}, 0, Filing{mark, []byte("new")}, now)
	want := func(after time.Duration, marks int) {
		t.Helper()
		board.Sweep(now.Add(after))
		if found, _ := board.find([]Tag{mark}, now.Add(after)); len(found) != marks {
			t.Fatalf("with the clock %v ahead there are %d marks, want %d", after, len(found), marks)
		}
	}
	for _, ahead := range []time.Duration{LastingLifetime + time.Hour, 0, -30 * LastingLifetime, 30 * LastingLifetime, 0} {
		log := board.AllLasting()
		board = new(Board)
		board.Restore(log, now.Add(ahead))
		want(ahead, 2)
	}
	want(LastingLifetime-age-time.Hour, 2)
	want(LastingLifetime+time.Hour, 0)
}

func TestMarksKeepTheirAgesOverAStepOfTheClockAndARestart(t *testing.T) {
	now := time.Now()
	mark := Lasting(Secret{}).tag(ids.Device{}, now)
	var board, restarted Board
	board.File(ids.Device{1}, 0, Filing{mark, []byte("before")}, timingtest.Stepped(t, now, -2*LastingLifetime))
	now = now.Add(time.Hour)
	board.File(ids.Device{2}, 0, Filing{mark, []byte("after")}, now)
	restarted.Restore(board.Changes(), now)
	for after, marks := range map[time.Duration]int{LastingLifetime - 2*time.Hour: 2, LastingLifetime - time.Minute: 1} {
		if found, _ := restarted.find([]Tag{mark}, now.Add(after)); len(found) != marks {
			t.Errorf("after %v there are %d marks, want %d", after, len(found), marks)
		}
	}
}
