package strandline_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/wire"
)

func TestTheDoctorLetsIdleStrandsSleep(t *testing.T) {
	simulate(t, broadband, load.Economy{Accounts: 2, Members: 1}, func(b *busyStrand) {
		isProblem := func(f strandline.Finding) bool { return f.Severity == strandline.Problem }
		time.Sleep(time.Hour)
		b.overhear.Store(new(func(e *wire.Envelope) {
			if e.GetPeer() != nil {
				b.Error("the voters woke:", e)
			}
		}))
		for _, server := range b.voters {
			if findings := server.Doctor(b.Context()); slices.ContainsFunc(findings, isProblem) {
				b.Error("in a healthy strand, the doctor finds", findings)
			}
		}
		time.Sleep(time.Minute)
		b.overhear.Store(nil)

		b.silenced.Store(new(b.voters[1].Device()))
		if findings := b.voters[1].Doctor(b.Context()); !isProblem(findings[0]) {
			b.Error("on a server that is cut off, the doctor finds", findings)
		}
		b.silenced.Store(nil)
	})
}

func TestTheDoctorNamesALeaderThatIsOutOfReach(t *testing.T) {
	simulate(t, broadband, load.Economy{Accounts: 2, Members: 1}, func(b *busyStrand) {
		leader := must(must(b.voters[0].Strand("busy")).Status(b.Context())).Leader
		b.parted.Store(&[2]string{leader, b.devices[0].Device()})
		defer b.parted.Store(nil)
		time.Sleep(time.Minute)
		findings := b.devices[0].Doctor(b.Context())
		if f := findings[0]; !strings.Contains(f.Summary, "can't reach its leader") || !strings.Contains(f.Summary, leader[:8]) || strings.Contains(fmt.Sprint(findings), "`strandline recover`") {
			b.Error("the doctor finds", findings)
		}
	})
}

func TestDoctorNamesAWrongClock(t *testing.T) {
	n := newNetwork(t)
	slow := n.open(strandline.Config{Now: func() time.Time { return time.Now().Add(-time.Hour) }})
	slow.Strand = must(slow.node.Join(n.ctx, must(n.root.Invite(n.ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	if findings := fmt.Sprint(slow.Doctor(n.ctx)); !strings.Contains(findings, "behind the strand's time") {
		t.Error("the slow device's findings are", findings)
	}
	if findings := fmt.Sprint(n.root.Doctor(n.ctx)); strings.Contains(findings, "clock") {
		t.Error("the right device's findings are", findings)
	}
}

func TestTheDoctorPromisesStaleReadsOnlyWhereTheyWork(t *testing.T) {
	n := newNetwork(t)
	with, without := n.join("with", "write"), n.joinWithoutCopy("without", "write")
	n.is(n.root.node.Close(), nil)
	for p, works := range map[*peer]bool{with: true, without: false} {
		_, err := p.Query(n.ctx, strandline.SQL("SELECT 1"), strandline.Stale())
		findings := fmt.Sprint(p.Doctor(n.ctx))
		if (err == nil) != works || strings.Contains(findings, "stale reads") != works || !strings.Contains(findings, "queued writes") {
			t.Errorf("a stale read gives %v, and the doctor finds %s", err, findings)
		}
	}
}
