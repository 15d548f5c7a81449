package pools_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline"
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
