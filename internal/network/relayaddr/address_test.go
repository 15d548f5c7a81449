package relayaddr

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
)

func numbered(n int) ids.Device { return sha256.Sum256(fmt.Append(nil, n)) }

func someRelays(n int) (relays []Address) {
	for i := range n {
		relays = append(relays, Address{HostPort: fmt.Sprint("relay", i, ".example:4001"), Key: numbered(-1 - i), Pass: Pass{1}, Weight: 1})
	}
	return relays
}

func TestBadAddressesAreExplainedWithoutThePass(t *testing.T) {
	good := someRelays(1)[0].String()
	pass := good[strings.LastIndex(good, "/")+1:]
	for text, want := range map[string]string{
		"":                                     "HOST:PORT/KEY/PASS",
		someRelays(1)[0].Public():              "HOST:PORT/KEY/PASS",
		good + "a":                             "pass is damaged",
		good + "/0":                            "weight",
		strings.Replace(good, "4001", "0", 1):  "port",
		strings.Replace(good, ":4001", "", 1):  "start with HOST:PORT",
		strings.Replace(good, "1/", "1/aa", 1): "key is damaged",
	} {
		if _, err := ParseAddress(text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), pass) {
			t.Errorf("ParseAddress(%q) = %v, want %q", text, err, want)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	f.Add(someRelays(1)[0].String())
	f.Add(Address{HostPort: "[::1]:1", Weight: 7}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if a, err := ParseAddress(text); err == nil {
			if again, err := ParseAddress(a.String()); err != nil || again != a {
				t.Errorf("%q became %q: %v", text, a, err)
			}
		}
	})
}

func TestDeadRelaysDevicesSpreadByWeightAndNobodyElseMoves(t *testing.T) {
	const devices, totalWeight = 50_000, 14.0
	relays := someRelays(12)
	relays[1].Weight = 3
	homed, rehomed := map[Address]float64{}, map[Address]float64{}
	for n := range devices {
		before, after := Rank(numbered(n), relays), Rank(numbered(n), relays[1:])
		if homed[before[0]]++; before[0] == relays[0] {
			rehomed[after[0]]++
		} else if after[0] != before[0] {
			t.Fatalf("device %d moved though its relay lives", n)
		}
	}
	for _, a := range relays[1:] {
		share := homed[a] / (devices * float64(a.Weight) / totalWeight)
		extra := rehomed[a] / (homed[relays[0]] * float64(a.Weight) / (totalWeight - 1))
		if math.Abs(share-1) > 0.06 || math.Abs(extra-1) > 0.25 {
			t.Errorf("%s has %.2f of its share, and took %.2f of its share of the displaced", a.HostPort, share, extra)
		}
	}
}

func TestHintsHoldEveryVotersHome(t *testing.T) {
	relays, voters := someRelays(12), []ids.Device{numbered(1), numbered(2), numbered(3)}
	var texts []string
	for _, a := range relays {
		texts = append(texts, a.String())
	}
	hints := Hints(texts, voters, 4)
	for _, d := range voters {
		if len(hints) != 4 || !slices.Contains(hints, Rank(d, relays)[0].String()) {
			t.Errorf("%d hints lack the home of %s", len(hints), d.Short())
		}
	}
}
