package pools_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
)

// outage stops all three hosts for ten minutes. Two come back, one of them with a wrong clock.
func (w *world) outage(wrongBy time.Duration, meanwhile func()) {
	w.within(replaceAfter, "the hosts vote", w.whole)
	for _, host := range w.hosts {
		host.stop()
	}
	meanwhile()
	time.Sleep(10 * time.Minute)
	w.hosts[0].config.Now = func() time.Time { return time.Now().Add(wrongBy) }
	w.hosts[0].start()
	w.hosts[1].start()
}

func withEachWrongClock(t *testing.T, test func(w *world, s *strandline.Strand, wrongBy time.Duration)) {
	for _, wrongBy := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			inPool(t, unnamed(3), func(w *world) {
				admin := w.found(1)
				admin.start()
				test(w, must(admin.Strand("s0")), wrongBy)
			})
		})
	}
}

func TestOneWrongClockOfTwoDoesNotDecideAWritesExpiry(t *testing.T) {
	withEachWrongClock(t, func(w *world, s *strandline.Strand, wrongBy time.Duration) {
		w.outage(wrongBy, func() {
			for sql, life := range map[string]time.Duration{"UPDATE t SET n = n + 10": 2 * time.Minute, "UPDATE t SET n = n + 100": time.Hour} {
				must(s.Queue(w.Context(), []strandline.Statement{strandline.SQL(sql)}, strandline.Expires(time.Now().Add(life))))
			}
		})
		time.Sleep(10 * time.Minute)
		if n := must(s.Query(w.Context(), strandline.SQL("SELECT n FROM t"))).Rows[0][0]; n != int64(101) {
			w.Error("the count is", n)
		}
	})
}

func TestOneWrongClockOfTwoDoesNotBackdateTheHistory(t *testing.T) {
	withEachWrongClock(t, func(w *world, s *strandline.Strand, wrongBy time.Duration) {
		must(s.KeepHistory(w.Context(), 24*time.Hour))
		must(s.Exec(w.Context(), "UPDATE t SET n = 2"))
		w.outage(wrongBy, func() {})
		before := time.Now()
		time.Sleep(10 * time.Second)
		w.within(time.Minute, "a commit", func() bool { return errOf(s.Exec(w.Context(), "DELETE FROM t")) == nil })
		time.Sleep(10 * time.Second)
		mistake := must(s.PositionAt(w.Context(), time.Now()))
		if at, err := s.PositionAt(w.Context(), before); wrongBy < 0 {
			w.is(err, strandline.ErrInvalid)
		} else if err != nil || at >= mistake {
			w.Error("the time before", mistake, "gives", at, err)
		}
	})
}

// outvoted gives one host a wrong clock while all three run, and then stops another.
func (w *world) outvoted(s *strandline.Strand, wrong, stopped *machine, wrongBy time.Duration) {
	w.within(replaceAfter, "the hosts vote", w.whole)
	wrong.stop()
	wrong.config.Now = func() time.Time { return time.Now().Add(wrongBy) }
	wrong.start()
	time.Sleep(10 * time.Second)
	commit := must(s.Exec(w.Context(), "UPDATE t SET n = 2")).Position
	w.within(time.Minute, "the others have heard from the wrong one", func() bool { // which the commit needn't wait for
		return !slices.ContainsFunc(w.hosts, func(m *machine) bool {
			return must(node.Unwrap(m.Node).Strand("s0")).Status().Position < commit
		})
	})
	stopped.stop()
	time.Sleep(10 * time.Minute)
}

func TestAClockThatWasOutvotedStaysSoWhenTheThirdVoterStops(t *testing.T) {
	for wrong := range 3 {
		for _, next := range []int{1, 2} {
			t.Run(fmt.Sprint(wrong, next), func(t *testing.T) {
				withEachWrongClock(t, func(w *world, s *strandline.Strand, wrongBy time.Duration) {
					w.outvoted(s, w.hosts[wrong], w.hosts[(wrong+next)%3], wrongBy)
					must(s.Exec(w.Context(), "UPDATE t SET n = unixepoch()"))
					if n := must(s.Query(w.Context(), strandline.SQL("SELECT n FROM t"))).Rows[0][0].(int64); time.Since(time.Unix(n, 0)).Abs() > 5*time.Second {
						w.Error("the strand's time is behind by", time.Since(time.Unix(n, 0)))
					}
					time.Sleep(time.Minute)
					queued := must(s.Queue(w.Context(), []strandline.Statement{strandline.SQL("DELETE FROM t")}, strandline.Expires(time.Now().Add(time.Minute))))
					time.Sleep(10 * time.Second)
					if rows := must(s.Query(w.Context(), strandline.SQL("SELECT n FROM t"))).Rows; len(rows) > 0 {
						w.Error("it has not committed:", queued)
					}
				})
			})
		}
	}
}

// A relay here always tells the real time. So all else runs on another, and the relay and one host are wrong by that.
func TestAHostAndARelayThatShareAWrongClockDoNotDecideAWritesExpiry(t *testing.T) {
	for _, wrongBy := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		t.Run(wrongBy.String(), func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				right := func() time.Time { return time.Now().Add(-wrongBy) }
				boot := func(quota *node.HostQuota) *machine {
					m := w.newMachine(quota)
					m.config.Now = right
					m.empty() // so that it has never known another time
					return m
				}
				admin, hosts := boot(nil), []*machine{boot(new(node.HostQuota)), boot(new(node.HostQuota)), boot(new(node.HostQuota))}
				s := must(admin.Create(w.Context(), "club", strandline.CreateOptions{}))
				must(s.Exec(w.Context(), "CREATE TABLE t AS SELECT 1 AS n"))
				for _, host := range hosts {
					w.is(s.AddHost(w.Context(), host.HostAddress()), nil)
					time.Sleep(time.Minute)
				}
				for _, host := range hosts {
					host.stop()
				}
				for sql, life := range map[string]time.Duration{"UPDATE t SET n = n + 10": 2 * time.Minute, "UPDATE t SET n = n + 100": time.Hour} {
					must(s.Queue(w.Context(), []strandline.Statement{strandline.SQL(sql)}, strandline.Expires(right().Add(life))))
				}
				time.Sleep(10 * time.Minute)
				hosts[0].config.Now = time.Now
				hosts[0].start()
				hosts[1].start()
				time.Sleep(10 * time.Minute)
				if n := must(s.Query(w.Context(), strandline.SQL("SELECT n FROM t"))).Rows[0][0]; n != int64(101) {
					w.Error("the count is", n)
				}
			})
		})
	}
}

func TestAFastPhoneThatBeginsAHistoryDoesNotMoveItsTimeOn(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, phone := w.Context(), w.newMachine(nil)
		phone.config.Relays, phone.config.Now = nil, func() time.Time { return time.Now().Add(48 * time.Hour) }
		phone.restartWithout()
		s := must(phone.Create(ctx, "club", strandline.CreateOptions{Pool: w.address, DeviceName: "phone"}))
		w.strands = []string{"club"}
		must(s.Exec(ctx, "CREATE TABLE t(at)"))
		isOnTime := func(after string) {
			w.within(replaceAfter, "the hosts vote", w.whole)
			at := must(s.Exec(ctx, "INSERT INTO t VALUES (unixepoch()) RETURNING at")).Rows[0][0].(int64)
			if lead := time.Until(time.Unix(at, 0)); lead.Abs() > time.Minute {
				w.Fatal("after", after, "the strand is ahead by", lead)
			}
		}
		isOnTime("its creation")

		for _, host := range w.hosts[1:] {
			host.stop()
		}
		phone.restartWithout()
		s = must(phone.Strand("club"))
		time.Sleep(10 * time.Second)
		must(s.Recover(ctx, w.hosts[1].id, w.hosts[2].id))
		must(s.Exec(ctx, "DELETE FROM t"))
		for _, host := range w.hosts[1:] {
			host.start()
		}
		time.Sleep(replaceAfter)
		w.is(s.SetPool(ctx, w.address), nil)
		isOnTime("its recovery")
	})
}

// woken is the network of a machine that has slept, so that its relays' times are unknown for a moment.
type woken struct {
	link.Network
	until *atomic.Pointer[time.Time]
}

func (n woken) Relays(id ids.Strand) []link.RelayState {
	states := n.Network.Relays(id)
	for i := range states {
		if until := n.until.Load(); until != nil && time.Now().Before(*until) {
			states[i].Time, states[i].TimeLapsed = time.Time{}, true
		}
	}
	return states
}

func TestALinkThatIsMadeJustAfterASleepOutlastsAReboot(t *testing.T) {
	inPool(t, nil, func(w *world) {
		server, until := w.newMachine(nil), new(atomic.Pointer[time.Time])
		connect := server.config.Connect
		server.config.Connect = func(key ed25519.PrivateKey, h link.Handler) (link.Network, error) {
			return woken{must(connect(key, h)), until}, nil
		}
		server.restartWithout()
		s := must(server.Create(w.Context(), "club", strandline.CreateOptions{}))
		time.Sleep(time.Minute)
		until.Store(new(time.Now().Add(300 * time.Millisecond)))
		invitation := must(s.Invite(w.Context(), strandline.InviteOptions{}))
		server.restartWithout()
		w.is(errOf(w.newMachine(nil).Join(w.Context(), invitation.Link, strandline.JoinOptions{})), nil)
	})
}
