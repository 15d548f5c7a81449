package crowd

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

func TestServersGetCoresOfTheirOwn(t *testing.T) {
	l, cores := Layout{Relays: 2, StorageParts: 3, RelayCores: 1, ServerCores: 2}, take(new(int), 14)
	own, rest := l.dealCores(cores, map[int]int64{2: 1e6})
	if got := fmt.Sprint(own, rest); got != "map[relay-0:[0] relay-1:[1] storage-0:[3 4] storage-1:[5 6] storage-2:[7 8]] [0 1 9 10 11 12 13 2]" {
		t.Error(got)
	}
	if _, rest := l.dealCores(cores[:9], nil); len(rest) != 9 {
		t.Error("on a small machine the devices got only", rest)
	}
}

func TestAHistogramBoundsAShareOfItsWaits(t *testing.T) {
	var h histogram
	h.add(100*time.Microsecond, 99)
	h.add(time.Hour, 1)
	if usual, longest := h.below(0.99), h.below(1); usual != 128*time.Microsecond || longest < time.Minute {
		t.Error(usual, longest)
	}
}

func TestAStackHasAnActivityAndAnOwner(t *testing.T) {
	const internal = module + "/internal/"
	for want, s := range map[string]stack{
		"sending datagram.send":    {"syscall.RawSyscall6", internal + "network/datagram.(*batchSocket).send.func1", internal + "network/mesh.(*Mesh).flush"},
		"disk store.sync":          {"syscall.Fdatasync", internal + "basics/task.Locked", internal + "disk/store.(*nodeLog).sync-fm"},
		"collecting pages.Apply":   {"runtime.gcAssistAlloc", "runtime.mallocgc", internal + "disk/pages.Apply[go.shape.[]a/b.C]"},
		"computing session.seal":   {"crypto/cipher.Seal", internal + "network/session.seal"},
		"scheduling runtime.mcall": {"runtime.futex", "runtime.schedule", "runtime.mcall"},
	} {
		if got := s.activity() + " " + s.owner(); got != want {
			t.Errorf("%s, and not %s", got, want)
		}
	}
}

func TestTheTailShowsWhatTheSlowestHaveInCommon(t *testing.T) {
	start := time.Now()
	paid := func(wait time.Duration) load.Record {
		return load.Record{Start: start.UnixNano(), End: start.Add(wait).UnixNano(), Outcome: load.Committed}
	}
	o := Outcome{Records: map[int][]load.Record{
		0: slices.Repeat([]load.Record{paid(time.Millisecond)}, 196),
		1: {paid(time.Millisecond), paid(time.Second), paid(time.Millisecond), paid(time.Second)},
	}}
	in := func(wanted int) Trait { return func(strand int, _ load.Record) bool { return strand == wanted } }
	tail := compareTail(o, load.Window{From: start, To: start.Add(time.Second)}, func(int, load.Record) bool { return true }, map[string]Trait{"first": in(0), "second": in(1)})
	if got := fmt.Sprint(tail); got != "map[second:{1 0.02}]" {
		t.Error(got)
	}
}

func TestADeviceWhoseClosingStalledOpensOnceItsFolderIsFree(t *testing.T) {
	p := &Part{Crowd: Crowd{Env: rig.Env{Dir: t.TempDir()}}}
	closing, n := &Node{Kind: Closing, part: p}, &Node{Kind: Closing, part: p} // of the same folder
	release, _ := closing.Hold()
	if n.wakePatiently() == nil {
		t.Fatal("a folder was opened twice")
	}
	if n.noteStall(os.ErrInvalid) || !n.noteStall(failure.New(failure.Overloaded, "the disk is not answering")) {
		t.Fatal("a stall was not told from another error")
	}
	time.AfterFunc(2*tick, release)
	if err := n.wakePatiently(); err != nil {
		t.Fatal(err)
	}
	if err := n.sleep(); err != nil || p.diskStalls.Load() != 1 {
		t.Error(p.diskStalls.Load(), "stalls were counted, and closing gave", err)
	}
}
