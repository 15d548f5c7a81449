package placement

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/pool"
)

// newPool has five hosts that are well, and equally full. They are numbered from 1.
func newPool() poolclient.Pool {
	table := &pool.Table{ReplaceAfter: time.Minute}
	for n := range byte(5) {
		table.Hosts = append(table.Hosts, pool.Host{Device: ids.Device{n + 1}, Load: pool.Load{Strands: 10, Capacity: 100, Room: 1 << 30}})
	}
	return poolclient.Pool{ID: ids.Strand{0xff}, Table: table}
}

func guestOn(id byte, hosts ...byte) pool.Guest {
	g := pool.Guest{ID: ids.Strand{id}, Pool: ids.Strand{0xff}}
	for _, n := range hosts {
		g.Voting = append(g.Voting, ids.Device{n})
	}
	return g
}

func repairsOn(host byte, guests ...pool.Guest) *repairs {
	device := new(strand.Device)
	device.Self, device.Logger = ids.Device{host}, slog.New(slog.DiscardHandler)
	return newRepairs(&Tender{Options: Options{Device: device, Guests: func(ids.Strand) []pool.Guest { return slices.Clone(guests) }}})
}

func TestGuestsInDangerMoveFirstAndSoundOnesNever(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPool()
		p.Table = p.WithDead(ids.Device{5})
		p.Host(ids.Device{4}).Draining = true
		sound, drained, endangered := guestOn(1, 1, 2, 3), guestOn(2, 1, 2, 4), guestOn(3, 1, 2, 5)
		r := repairsOn(1, sound, drained, endangered)
		r.due(p)
		time.Sleep(pool.Replicas * turn)
		if due := r.due(p); len(due) != 2 || due[0].guest.ID != endangered.ID || due[1].guest.ID != drained.ID {
			t.Errorf("%d are due, or in the wrong order", len(due))
		}
	})
}

func TestAGuestsHostsTakeTurnsAtMovingIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, g := newPool(), guestOn(1, 1, 2, 5)
		p.Table = p.WithDead(ids.Device{5})
		one, other := repairsOn(1, g), repairsOn(2, g)
		for want := 1; want <= 2; want++ {
			if got := len(one.due(p)) + len(other.due(p)); got != want {
				t.Errorf("in turn %d, %d hosts would move it", want, got)
			}
			time.Sleep(turn)
		}
	})
}

func TestAMoveIsNotBegunTwiceAndRestsAfterAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newPool()
		p.Table = p.WithDead(ids.Device{5})
		r := repairsOn(1, guestOn(1, 1, 2, 5))
		r.due(p)
		time.Sleep(pool.Replicas * turn)
		n := r.due(p)[0]
		if r.begin(n); len(r.due(p)) != 0 {
			t.Error("it is due while it moves")
		}
		if r.end(n, errSilentHost, p); len(r.due(p)) != 0 {
			t.Error("it is due straight after its failure")
		}
		if time.Sleep(turn); len(r.due(p)) != 1 {
			t.Error("it is never tried again")
		}
	})
}

func TestAHostThatCannotOpenOneGuestLosesOnlyThatOneAndOnlyInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, host, lapsed, other := newPool(), ids.Device{3}, ids.Strand{1}, ids.Strand{2}
		var l lapses
		asked := 0
		look := func() {
			l.look(t.Context(), p, func(context.Context) map[ids.Strand][]ids.Device {
				asked++
				return map[ids.Strand][]ids.Device{lapsed: {host}}
			})
		}
		failedIn := func(guest ids.Strand) bool { return l.seenBy(guest, p).Host(host).Failed }
		if look(); asked != 0 {
			t.Error("fellows were asked, though all can open their strands")
		}
		p.Host(host).HasUnopened = true
		for range 4 {
			if look(); failedIn(lapsed) {
				t.Fatal("it was given up too soon")
			}
			time.Sleep(p.ReplaceAfter / 4)
		}
		if !failedIn(lapsed) || failedIn(other) {
			t.Errorf("it has failed in that guest: %t; in another: %t", failedIn(lapsed), failedIn(other))
		}
		p.Host(host).HasUnopened = false
		if look(); failedIn(lapsed) {
			t.Error("it stays given up once it has opened the guest")
		}
	})
}
