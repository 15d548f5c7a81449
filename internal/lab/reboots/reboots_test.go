package reboots

import (
	"flag"
	"strings"
	"testing"
)

var thorough = flag.Bool("thorough", false, "also run the searches that take minutes and gigabytes")

// within returns the bounds that most searches share, with some changed.
func within(change func(*Bounds)) Bounds {
	b := Bounds{Lean: true, Stands: 1, Terms: 2, Log: 1, Runs: 2, Snaps: 1, Faults: 1, Seals: 1, Relays: 1, Reads: true, Early: true}
	change(&b)
	return b
}

// changing is within for searches with changes of voters.
func changing(change func(*Bounds)) Bounds {
	return within(func(b *Bounds) { b.Log, b.Changes, b.Reads, b.Early = 2, 1, false, false; change(b) })
}

var (
	rollbacks = within(func(b *Bounds) { b.Relays = 2 })
	clones    = within(func(b *Bounds) { b.Relays, b.Clones = 2, true })
	oneLiar   = within(func(b *Bounds) { b.Relays, b.Liars = 3, 1 })
	twoSeals  = within(func(b *Bounds) { b.Relays, b.Seals = 2, 2 })
	slate     = within(func(b *Bounds) { b.Lean, b.Runs, b.Tears, b.Clones = false, 1, 1, true })
	silence   = within(func(b *Bounds) { b.Lean, b.Runs, b.Relays, b.Liars = false, 1, 3, 1 })
	tornStop  = within(func(b *Bounds) { b.Lean, b.Runs, b.Tears, b.Faults, b.Snaps = false, 1, 1, 2, 2 })
)

func TestTheRuleLosesNothing(t *testing.T) {
	const usual = afterAFault | afterASeal
	for _, c := range []struct {
		name  string
		quick bool
		Rule
		Bounds
		meets coverage
	}{
		{"a third is dead", true, Rule{}, within(func(b *Bounds) { b.Dead, b.Reboot, b.Faults, b.Seals, b.Relays = true, true, 0, 2, 2 }), afterAllRebooted},
		{"two seals", true, Rule{}, twoSeals, usual},
		{"a relay lies", true, Rule{}, oneLiar, usual},
		{"a vouched run spends its seal", true, Rule{Vouch: true, SpendVouched: true}, rollbacks, usual},
		{"clones", false, Rule{}, clones, usual},
		{"clones, and two relays lie", false, Rule{}, within(func(b *Bounds) { b.Relays, b.Liars, b.Clones = 3, 2, true }), usual},
		{"the machine's memory", false, Rule{}, slate, usual},
		{"the machine's memory, a liar and a silent relay", false, Rule{}, silence, usual},
		{"the machine's memory, clones and a silent relay", false, Rule{}, within(func(b *Bounds) { b.Lean, b.Runs, b.Relays, b.Clones = false, 1, 2, true }), usual},
		{"a stop is cut short", false, Rule{}, tornStop, usual},
		{"three terms", false, Rule{}, within(func(b *Bounds) { b.Stands, b.Terms, b.Log = 2, 3, 2 }), usual},
		{"a message is delayed", false, Rule{}, within(func(b *Bounds) { b.Holds = 1 }), usual},
		{"a third joins", false, Rule{}, changing(func(b *Bounds) { b.Two = true }), usual},
		{"one leaves", false, Rule{}, changing(func(*Bounds) {}), usual},
		{"a new seat", false, Rule{}, changing(func(b *Bounds) { b.NewSeat, b.Changes = true, 2 }), usual},
		{"two go back in turn", false, Rule{}, changing(func(b *Bounds) { b.Log, b.Changes, b.Runs, b.Faults, b.InTurn, b.Strict = 1, 0, 3, 2, true, true }), usual},
		{"the others reboot", false, Rule{}, within(func(b *Bounds) { b.Reboot, b.Runs = true, 3 }), usual},
		{"one leaves beside a clone", false, Rule{}, changing(func(b *Bounds) { b.Snaps, b.Clones = 0, true }), usual},
		{"a fourth joins beside a clone", false, Rule{}, changing(func(b *Bounds) { b.Snaps, b.Runs, b.Clones, b.Spare = 0, 1, true, true }), usual},
	} {
		t.Run(c.name, func(t *testing.T) {
			skipUnless(t, c.quick)
			story, states := search(c.Rule, c.Bounds)
			if t.Logf("%d states", states); story != nil {
				t.Error(strings.Join(story, "\n"))
			} else if covered&c.meets != c.meets {
				t.Errorf("it met only the commits %03b", covered)
			}
		})
	}
}

// Each weaker rule is searched within bounds in which the whole rule is safe. The last three rows are the limits that the manual states.
func TestEachWeakerRuleLosesSomething(t *testing.T) {
	for _, c := range []struct {
		name  string
		quick bool
		Rule
		Bounds
	}{
		{"spending late", true, Rule{ReadOnly: true}, rollbacks},
		{"reading and then overwriting", false, Rule{Unguarded: true}, clones},
		{"taking any deposit", true, Rule{AnySeal: true}, twoSeals},
		{"taking another's spending for one's own", true, Rule{AnySpender: true}, rollbacks},
		{"one relay", true, Rule{AnyRelay: true}, rollbacks},
		{"a majority of the relays", true, Rule{MostRelays: true}, oneLiar},
		{"keeping the slate", false, Rule{KeepSlate: true}, slate},
		{"leaving the token on the slate meanwhile", false, Rule{LateSlate: true}, tornStop},
		{"speaking after sealing", true, Rule{SealEarly: true}, clones},
		{"proving a seat that was in doubt", true, Rule{SealConfirms: true}, rollbacks},
		{"proving a seat that has claimed since", false, Rule{AfterClaim: true}, clones},
		{"lifting the floor", true, Rule{DropFloor: true}, twoSeals},
		{"ignoring claims", true, Rule{NoClaims: true}, clones},
		{"every named relay lies", true, Rule{}, within(func(b *Bounds) { b.Relays, b.Liars = 2, 2 })},
		{"every relay that answers a restart lies", false, Rule{AnyAnswer: true}, silence},
		{"a vouched run has yet to spend its seal", true, Rule{Vouch: true}, rollbacks},
	} {
		t.Run(c.name, func(t *testing.T) {
			skipUnless(t, c.quick)
			story, states := search(c.Rule, c.Bounds)
			if t.Logf("%d states\n%s", states, strings.Join(story, "\n")); story == nil {
				t.Error("nothing was lost")
			}
		})
	}
}

func skipUnless(t *testing.T, quick bool) {
	if testing.Short() || !quick && !*thorough {
		t.Skip("it needs -thorough, or no -short")
	}
}
