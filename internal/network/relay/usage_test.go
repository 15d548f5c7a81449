package relay

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

func TestHeaviestUsersAreShownAndOutlastARestart(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, heavy, light := r.visitor("server").connect(true), r.visitor("heavy").connect(false), r.visitor("light").connect(false)
		for range 5 {
			heavy.send(callTo(server, 1000))
		}
		light.send(callTo(server, 10), hop.Frame{Type: hop.TypeBye})
		time.Sleep(timing.Sweep)
		want := []DeviceUsage{{server.device.String(), 5010}, {heavy.device.String(), 5000}, {light.device.String(), 10}}
		before := must(ReadUsage(r.config.Dir))
		if !slices.Equal(before.Devices, want) || before.Sent < 5010 {
			t.Fatalf("while it runs: %+v", before)
		}
		r.restart()
		r.restart()
		if after := must(ReadUsage(r.config.Dir)); !slices.Equal(after.Devices, want) || after.Sent < before.Sent {
			t.Errorf("after a restart: %+v", after)
		}
	})
}

func TestBanEndsAConnectionAndItsTicketUntilItIsLifted(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		other, pest := r.visitor("other").connect(true), r.visitor("pest")
		pest.greet(hop.Ping{}.Frame())
		ticket := pest.latest().Ticket
		pest.ping(true)
		if err := Ban(r.config.Dir, pest.device); err != nil {
			t.Fatal(err)
		}
		time.Sleep(timing.Sweep)
		if pest.reaches(other) || other.reaches(pest) || r.Load() != (Load{1, 1}) {
			t.Errorf("it is still served: %+v", r.Load())
		}
		r.restart()
		if pest.exchange(pest.seal(hop.KindTicket, ticket, hop.Ping{}.Frame())); !pest.wasRefused(hop.Banned) {
			t.Error("its ticket was not refused")
		}
		if !r.visitor("pest").connect(true).wasRefused(hop.Banned) {
			t.Error("its hello was not refused")
		}
		if err := Unban(r.config.Dir, pest.device); err != nil || Unban(r.config.Dir, pest.device) == nil {
			t.Errorf("only the first unban should work: %v", err)
		}
		time.Sleep(timing.Sweep + time.Millisecond)
		if !other.connect(true).reaches(pest.connect(true)) {
			t.Error("it is still kept out")
		}
	})
}

func TestMonthlyCapHoldsThroughARestartAndEndsWithTheMonth(t *testing.T) {
	const limit = 20_000
	withRelay(t, Config{MonthlyTraffic: limit}, func(t *testing.T, r *rig) {
		a, b := r.visitor("a").connect(true), r.visitor("b").connect(true)
		for range 40 {
			a.send(callTo(b, 1000))
		}
		if got := b.received(); got > limit || got < limit*8/10 || !a.wasRefused(hop.OverQuota) {
			t.Errorf("%d bytes came through a cap of %d", got, limit)
		}
		r.restart()
		if !a.connect(true).wasRefused(hop.OverQuota) || r.Load() != (Load{}) {
			t.Errorf("a restart lifted the cap: %+v", r.Load())
		}
		_ = r.Close()
		time.Sleep(time.Until(time.Date(2000, time.February, 1, 0, 0, 0, 0, time.UTC)) - time.Minute)
		r.restart()
		if !a.connect(true).wasRefused(hop.OverQuota) {
			t.Error("the cap ended early")
		}
		time.Sleep(time.Minute + timing.Sweep)
		if !a.connect(true).reaches(b.connect(true)) {
			t.Error("the cap outlasted its month")
		}
	})
}

func TestWrongClockResetsNoCount(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		_ = r.Close()
		m := must(openMeter(r.config.Dir, 100, time.Now()))
		m.sent.Add(100)
		for _, wrong := range []time.Time{time.Unix(0, 0), time.Now().AddDate(9, 0, 0)} {
			if m.save(wrong, false) != nil || m.save(time.Now(), false) != nil || !m.overQuota() {
				t.Errorf("after a moment in %d, the count is %d", wrong.Year(), m.sent.Load())
			}
		}
	})
}

func TestWrongFolderAndDamagedCountsAreExplained(t *testing.T) {
	dir := t.TempDir()
	if err := Ban(dir, keyOf(1).Device); err == nil || !strings.Contains(err.Error(), "no relay has run") {
		t.Errorf("Ban = %v", err)
	}
	_ = os.WriteFile(filepath.Join(dir, usageFile), []byte("{"), 0o600)
	if _, err := Start(Config{Dir: dir, Listen: "127.0.0.1:0"}); err == nil || !strings.Contains(err.Error(), "usage.json is damaged") {
		t.Errorf("Start = %v", err)
	}
}

func TestARelayWhoseDiskHangsStillForgetsSilentDevices(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		mended := make(chan struct{})
		defer close(mended)
		r.meter.mu.Lock()
		r.meter.write = func(string, string) error { <-mended; return nil }
		r.meter.mu.Unlock()
		r.visitor("dead").connect(true)
		if time.Sleep(timing.ConnIdle + 2*timing.Sweep); r.Load() != (Load{}) {
			t.Errorf("it still carries %+v", r.Load())
		}
	})
}
