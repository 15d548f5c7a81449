package crowd

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/lab/load"
)

// heldUp is the delay from which a timer, a sync or a waking is taken to have held a payment up.
const heldUp = 50 * time.Millisecond

// Circumstance says how many of the slowest 1% of payments met with something, and how many of all.
// It explains the tail as far as the first exceeds the second.
type Circumstance struct {
	Slowest float64 `json:"slowest"`
	All     float64 `json:"all"`
}

// Trait tells whether a payment into a strand met with something.
type Trait func(strand int, r load.Record) bool

// Tail compares the slowest of the payments that count in a window with them all, by the scenario's own traits and the usual ones.
func (c *Conductor) Tail(o Outcome, w load.Window, counts Trait, traits map[string]Trait) map[string]Circumstance {
	// A payment that has waited long is the likelier to overlap anything, so all are judged by a span of the same length.
	began := func(parts func(strand int, r load.Record) []PartID, troubled func(sample) bool) Trait {
		return func(strand int, r load.Record) bool {
			start := time.Unix(0, r.Start)
			return slices.ContainsFunc(parts(strand, r), func(id PartID) bool {
				samples := o.samples[id]
				return len(samples) > 0 && slices.ContainsFunc(during(samples, load.Window{From: start, To: start.Add(2 * heldUp)}), troubled)
			})
		}
	}
	hosts := func(strand int, _ load.Record) (parts []PartID) {
		for _, server := range c.Plan.Strands[strand].Servers {
			parts = append(parts, c.Layout.PartOf(Storage, server))
		}
		return parts
	}
	payer := func(_ int, r load.Record) []PartID { return []PartID{c.Layout.PartOf(Device, r.Device)} }
	relays := func(int, load.Record) []PartID { return c.Layout.Parts(Relay) }
	isLate := func(s sample) bool { return s.Late >= heldUp }
	all := map[string]Trait{
		"unanswered":      func(_ int, r load.Record) bool { return !r.Answered() },
		"refused_first":   func(_ int, r load.Record) bool { return r.ShedAfter > 0 },
		"repeated":        func(_ int, r load.Record) bool { return r.Repeats > 0 },
		"cold":            func(_ int, r load.Record) bool { return r.Class == Woken },
		"slow_to_wake":    func(_ int, r load.Record) bool { return r.Waking >= heldUp },
		"laptop_votes":    func(strand int, _ load.Record) bool { return c.Plan.Strands[strand].Laptop },
		"behind":          func(strand int, r load.Record) bool { return c.Plan.Strands[strand].Grows && r.Class == Woken },
		"host_collecting": began(hosts, func(s sample) bool { return s.Collecting > 0 }),
		"host_late":       began(hosts, isLate),
		"host_disk_slow":  began(hosts, func(s sample) bool { return s.Sync >= heldUp }),
		"relay_late":      began(relays, isLate),
		"lab_late":        began(payer, isLate),
		"lab_collecting":  began(payer, func(s sample) bool { return s.Collecting > 0 }),
	}
	maps.Copy(all, traits)
	return compareTail(o, w, counts, all)
}

func compareTail(o Outcome, w load.Window, counts Trait, traits map[string]Trait) map[string]Circumstance {
	type payment struct {
		strand int
		*load.Record
	}
	var payments []payment
	for strand, records := range o.Records {
		for i, r := range records {
			if w.From.UnixNano() <= r.Start && r.Start < w.To.UnixNano() && counts(strand, r) {
				payments = append(payments, payment{strand, &records[i]})
			}
		}
	}
	slices.SortFunc(payments, func(a, b payment) int { return cmp.Compare(b.Wait(), a.Wait()) })
	share := func(payments []payment, has Trait) float64 {
		count := 0
		for _, p := range payments {
			if has(p.strand, *p.Record) {
				count++
			}
		}
		return load.Ratio(count, len(payments))
	}
	tail := map[string]Circumstance{}
	for name, trait := range traits {
		if slowest := share(payments[:(len(payments)+99)/100], trait); slowest > 0 {
			tail[name] = Circumstance{slowest, share(payments, trait)}
		}
	}
	return tail
}
