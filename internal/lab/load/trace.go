package load

import (
	"log"
	"time"
)

// Trace logs what became of the payments that were offered in each second, which shows what a slow recovery waits for.
func Trace(whole Window, busy, quiet []Record) {
	for w := (Window{To: whole.From}).After(time.Second); w.From.Before(whole.To); w = w.After(time.Second) {
		s := Summarize(busy, w)
		log.Printf("%3.0f s: offered %5d, good %4.0f, refused in time %3.0f%% and late %d, p50 %4.0f ms, p99 %4.0f ms, quiet %3.0f%%, missed %v",
			w.From.Sub(whole.From).Seconds(), s.Offered, s.GoodputPerS, 100*s.ShedShare, s.LateRefusals, s.P50Ms, s.P99Ms,
			100*Summarize(quiet, w).GoodputShare, s.Misses)
	}
}
