package relay

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/session"
)

func guestOf(device, conn int) *guest {
	return &guest{id: hop.ConnID(conn<<1 | 1), Identity: hop.Identity{Device: ids.Device{byte(device), byte(device >> 8)}}}
}

// flood is a sender that offers some packets every millisecond.
type flood struct {
	to      *guest
	class   hop.Class
	packets int
}

// shares runs floods against a cap of one packet a millisecond for ten seconds, and returns each device's part of it.
func shares(floods ...flood) map[ids.Device]float64 {
	const seconds = 10
	frame, from, got := hop.Frame{Body: make([]byte, 1000)}, guestOf(0, 0), map[ids.Device]float64{}
	s, now := newShaper(int64(1000*wireSize(&frame)), func(hop.Class) {}), time.Now()
	for range seconds * 1000 {
		now = now.Add(time.Millisecond)
		due, _ := s.release(now, nil)
		for _, f := range floods {
			for frame.Class = f.class; f.packets > 0; f.packets-- {
				if s.pass(now, from, f.to, &frame, nil) {
					due = append(due, queued{to: f.to})
				}
			}
		}
		for _, q := range due {
			got[q.to.Device] += 1.0 / (seconds * 1000)
		}
	}
	return got
}

func expectShare(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.01 {
		t.Errorf("%s got %.3f of the cap, want %.2f", what, got, want)
	}
}

func TestCapIsSharedByDeviceNotByConnection(t *testing.T) {
	modest := guestOf(2, 100)
	floods := []flood{{modest, hop.Bulk, 1}}
	for conn := range connectionsPerDevice {
		floods = append(floods, flood{guestOf(1, conn+1), hop.Bulk, 4})
	}
	got := shares(floods...)
	expectShare(t, "16 times the load", got[floods[1].to.Device], 0.5)
	expectShare(t, "the modest device", got[modest.Device], 0.5)
}

func TestLiveTrafficGoesFirstButBulkIsNotStarved(t *testing.T) {
	quorum, live, feed, bulk := flood{guestOf(1, 1), hop.Quorum, 8}, flood{guestOf(2, 2), hop.Live, 8}, flood{guestOf(3, 3), hop.Feed, 8}, flood{guestOf(4, 4), hop.Bulk, 8}
	got := shares(quorum, live, feed, bulk)
	expectShare(t, "live traffic", got[quorum.to.Device]+got[live.to.Device], 0.86)
	expectShare(t, "a feed", got[feed.to.Device], 0.10)
	expectShare(t, "bulk", got[bulk.to.Device], 0.04)
	got = shares(live, bulk)
	expectShare(t, "live traffic beside bulk alone", got[live.to.Device], 0.95)
	expectShare(t, "bulk beside live traffic alone", got[bulk.to.Device], 0.05)
	expectShare(t, "bulk by itself", shares(bulk)[bulk.to.Device], 1)
}

func TestVotersGetSeveralTimesTheBytesOfTheRequestsThatFloodThem(t *testing.T) {
	quorum, live := flood{guestOf(1, 1), hop.Quorum, 8}, flood{guestOf(2, 2), hop.Live, 8}
	got := shares(quorum, live)
	if q, l := got[quorum.to.Device], got[live.to.Device]; q < 4*l || l < 0.1 {
		t.Errorf("voters got %.2f of the cap, and requests %.2f", q, l)
	}
}

// standingQueue returns a shedder that has seen every packet wait so long, for long enough.
func standingQueue(waited time.Duration) *shedder {
	s, now := new(shedder), time.Now()
	for at := time.Duration(0); at <= 2*timing.ShedAfter; at += time.Millisecond {
		s.observe(now.Add(at), waited)
	}
	return s
}

func TestShedderDropsBulkThenFeedsThenHeavyPairs(t *testing.T) {
	const heavy, rounds = 0, 100
	for steps, want := range [][hop.Classes]bool{
		{},
		{hop.Bulk: true},
		{hop.Bulk: true, hop.Feed: true},
		{hop.Bulk: true, hop.Feed: true, hop.Live: true},
		{hop.Bulk: true, hop.Feed: true, hop.Live: true, hop.Quorum: true},
	} {
		waited := time.Duration(steps)*timing.ShedStep + time.Millisecond
		for class := range hop.Classes {
			s, shed := standingQueue(waited), false
			for light := range rounds {
				shed = s.sheds(class, heavy, waited)
				if class <= hop.Live && s.sheds(class, 1+light, waited) {
					t.Fatalf("after %v, a light pair's %v frame was shed", waited, class)
				}
			}
			if shed != want[class] {
				t.Errorf("after %v, shedding a heavy pair's %v = %v", waited, class, shed)
			}
		}
	}
}

func TestShedderIgnoresAPauseAndStopsWithTheQueue(t *testing.T) {
	s := standingQueue(0)
	if s.observe(time.Now().Add(time.Second), time.Second); s.sheds(hop.Bulk, 0, time.Second) {
		t.Error("one pause was taken for overload")
	}
	if standingQueue(time.Second).sheds(hop.Bulk, 0, time.Millisecond) {
		t.Error("it sheds from a queue that has gone")
	}
}

func TestOnlyTheReceiversWordPutsASenderFirst(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		server, voter, poser := r.visitor("server").connect(true), r.visitor("voter").connect(true), r.visitor("poser").connect(true)
		accomplice := r.visitor("accomplice").connect(true)
		claim := func(to *visitor) hop.Frame {
			return hop.Frame{Type: hop.TypeSend, Class: hop.Quorum, ToStorage: true, Conn: to.hello.Conn}
		}
		server.send(claim(voter))
		accomplice.send(claim(poser))
		for v, want := range map[*visitor]hop.Class{voter: hop.Quorum, poser: hop.Live} {
			v.send(claim(server))
			if frames, _ := server.take(); len(frames) != 1 || frames[0].Class != want {
				t.Errorf("got %v, want one of class %v", frames, want)
			}
			behind, p := r.startTurn(r.sockets[0]), packetFrom(v.socket.Local(), v.seal(hop.KindUp, nil, claim(server)))
			behind.shedder, p.Waited = standingQueue(time.Second), time.Second
			behind.take(p)
			behind.finish()
			settle()
			if frames, _ := server.take(); (len(frames) == 1) != (v == voter) {
				t.Errorf("a relay that is far behind passed on %d frames of class %v", len(frames), want)
			}
		}
	})
}

func TestAFeedThatComesInBurstsIsShedThoughTheSocketEmptiesBetweenThem(t *testing.T) {
	const burst = 8 * timing.ShedStep
	s, now := new(shedder), time.Now()
	for at := time.Duration(0); at <= 2*timing.ShedAfter; at += time.Millisecond {
		s.observe(now.Add(at), at%burst)
	}
	if !s.sheds(hop.Feed, 0, burst) || s.sheds(hop.Live, 0, burst) || s.isStale(burst) {
		t.Error("the feed should be shed, and nothing else")
	}
}

func TestARelayThatIsFarBehindLetsNoDeviceIn(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		v := r.visitor("phone")
		behind, p := r.startTurn(r.sockets[0]), packetFrom(v.socket.Local(), v.seal(hop.KindHello, v.hello.Credential(v.pass)))
		behind.shedder, p.Waited = standingQueue(time.Second), time.Second
		behind.take(p)
		behind.finish()
		settle()
		if !v.wasRefused(hop.Busy) {
			t.Error("it was not told to wait")
		}
	})
}

func TestAVotersPingPassesItsOwnEntriesAtTheCap(t *testing.T) {
	leader, follower := guestOf(1, 1), guestOf(2, 2)
	entries, ping := hop.Frame{Class: hop.Quorum, Body: make([]byte, 1000)}, hop.Frame{Class: hop.Quorum, Body: []byte{byte(session.Urgent)}}
	entries.Body[0] = byte(session.Steady)
	s, now := newShaper(int64(1000*wireSize(&entries)), func(hop.Class) {}), time.Now()
	for range 80 {
		s.pass(now, leader, follower, &entries, nil)
	}
	s.pass(now, leader, follower, &ping, nil)
	due, _ := s.release(now.Add(4*time.Millisecond), nil)
	if !slices.ContainsFunc(due, func(q queued) bool { return len(q.frame.Body) == len(ping.Body) }) {
		t.Error("it waits behind them")
	}
}

func TestAReaderSendsWhatHasWaitedForTheCapThoughTheTimerNeverRuns(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		settle()
		frame, held := hop.Frame{Type: hop.TypeSend, Class: hop.Live, Body: make([]byte, 1000)}, newShaper(1e6, func(hop.Class) { t.Error("it was dropped") })
		phone := &guest{Identity: hop.Identity{Key: r.visitor("phone").hello.Key}}
		for held.isEmpty() {
			held.pass(time.Now(), guestOf(0, 0), phone, &frame, nil)
		}
		r.shaper = held
		time.Sleep(2 * time.Millisecond)
		if r.serveBatch(r.sockets[0], new(shedder), nil); !held.isEmpty() {
			t.Error("the frame still waits")
		}
	})
}

// The pace has sunk to its least behind a standing queue. Those who were turned away meanwhile come back, and yield.
func TestALinkThatHasDrainedLetsInThoseWhoComeBack(t *testing.T) {
	const rate, gap = 125_000, 10 * time.Millisecond
	s, now := newShaper(rate, func(hop.Class) {}), time.Now()
	admitted := func(while time.Duration, floods int) (visits int) {
		for end := now.Add(while); now.Before(end); now = now.Add(gap) {
			for i := range floods {
				s.pass(now, guestOf(0, 0), guestOf(i+1, i+1), &hop.Frame{Class: hop.Live, Body: make([]byte, 500)}, nil)
			}
			if s.release(now, nil); s.takeTurn(now, true) {
				visits++
			}
		}
		return visits
	}
	admitted(time.Second, 20)
	if visits := admitted(5*time.Second, 20); visits > 0 {
		t.Errorf("a full link let %d in", visits)
	}
	for !s.isEmpty() {
		admitted(gap, 0)
	}
	if visits, room := admitted(500*time.Millisecond, 0), rate/visitBytes/2; visits < room-1 || visits > 2*room {
		t.Errorf("an idle link let %d in, and had room for %d", visits, room)
	}
}
