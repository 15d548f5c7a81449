package gray

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The victims. The last two cases slow nobody.
const (
	leader    = "leader"
	follower  = "follower"
	relay     = "relay"
	allVoters = "all"
	cutOff    = "cut-off"
	control   = "control"
)

// The onsets.
const (
	sudden       = "sudden"
	creeping     = "creeping"
	intermittent = "intermittent"
)

// Onsets lists them all.
var Onsets = []string{sudden, creeping, intermittent}

// Cases are those of a full run. A case is a victim, and after a colon the resource or kind to draw from.
var Cases = []string{
	control, "leader:disk", "leader:processor", "leader:link", "follower:disk", "follower:processor", "follower:link",
	"relay:processor", "relay:link", "leader:uplink", "relay:large-loss", allVoters, cutOff,
}

// Fault is what was drawn for a case.
type Fault struct {
	Case  string `json:"case"`
	Kind  string `json:"kind,omitempty"`
	Onset string `json:"onset,omitempty"`
	// Strength is above 0 and at most 1. Amount says what it comes to.
	Strength float64 `json:"strength,omitempty"`
	Amount   string  `json:"amount,omitempty"`
	// PeriodMs is how often the fault is adjusted, and so the period of a quota.
	PeriodMs float64 `json:"period_ms,omitempty"`

	victim string
	kind   kind
	// ramp is how long a creeping fault takes to reach its strength.
	ramp time.Duration
	// spells are the lengths for which an intermittent fault is on and off in turn. They cover the whole fault.
	spells []time.Duration
}

// Check says what is wrong with the scenario's cases.
func (s *Scenario) Check() error {
	for _, name := range s.Cases {
		if _, err := s.draw(0, name); err != nil {
			return err
		}
	}
	return nil
}

// draw depends only on the seed and the case's name, so a case of a long run can be repeated alone.
func (s *Scenario) draw(seed uint64, name string) (Fault, error) {
	if name == control || name == cutOff {
		return Fault{Case: name, victim: name}, nil
	}
	victim, wanted, _ := strings.Cut(name, ":")
	choices := slices.DeleteFunc(slices.Clone(kinds), func(k kind) bool {
		return !k.suits(victim) || !slices.Contains([]string{"", k.resource, k.name}, wanted)
	})
	if len(choices) == 0 {
		return Fault{}, fmt.Errorf("no case %q: try %s", name, strings.Join(Cases, ", "))
	}
	random := rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(random.Float64()*float64(most-least))
	}
	k, strength := choices[random.IntN(len(choices))], 1-random.Float64()
	if victim == allVoters {
		strength *= k.bearable
	}
	f := Fault{
		Case: name, Kind: k.name, Onset: cmp.Or(s.Onset, Onsets[random.IntN(len(Onsets))]), Strength: cmp.Or(s.Strength, strength),
		PeriodMs: float64(50 + random.IntN(200)), victim: victim, kind: k, ramp: between(s.Fault/4, s.Fault*3/4),
	}
	f.Amount = fmt.Sprintf("%.4g %s", k.amount(f.Strength), k.unit)
	for covered := time.Duration(0); covered < s.Fault; covered += f.spells[len(f.spells)-1] {
		f.spells = append(f.spells, between(500*time.Millisecond, 5*time.Second))
	}
	return f, nil
}

func (k kind) suits(victim string) bool {
	switch victim {
	case relay:
		return k.resource != disk // no packet waits for a relay's disk
	case allVoters:
		return k.bearable > 0
	default:
		return victim == leader || victim == follower
	}
}

// strengthAt returns the strength some time into the fault.
func (f Fault) strengthAt(elapsed time.Duration) float64 {
	switch f.Onset {
	case creeping:
		return f.Strength * min(float64(elapsed)/float64(f.ramp), 1)
	case intermittent:
		for i, spell := range f.spells {
			if elapsed < spell {
				return f.Strength * float64(1-i%2)
			}
			elapsed -= spell
		}
	}
	return f.Strength
}

func (f Fault) String() string {
	if f.Kind == "" {
		return f.Case
	}
	return fmt.Sprintf("%s (%s, %s)", f.Case, f.Amount, f.Onset)
}
