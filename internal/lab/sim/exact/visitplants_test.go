package exact

import "testing"

const letterDir, meshDir = "internal/network/letter/", "internal/network/mesh/"

// visitPlants are mistakes that the rules of visits invite. They need an enemy who holds a relay, which the simulation has not.
var visitPlants = map[string]struct {
	dir, test, finding string
	edit
}{
	"same-nonce-again":      {letterDir, "NoReplay", "a payment was delivered twice", edit{letterDir + "reception.go", "nonce := draw(now)", "nonce := id"}},
	"numbers-not-kept":      {letterDir, "NoReplay", "delivered twice", edit{letterDir + "exchange.go", "x.got |= 1 << c.number", ""}},
	"first-is-urgent":       {letterDir, "AnotherLane", "delivered in lane", edit{letterDir + "reception.go", "m.Lane = link.Early", "_ = m"}},
	"endless-repeats":       {letterDir, "NoReplay", "more packets than any may", edit{letterDir + "visit.go", "v.repeats++", ""}},
	"replays-answered":      {letterDir, "ARepeat", "its replay was answered", edit{letterDir + "reception.go", "c.repeat > r.repeats", "c.repeat > 0"}},
	"salt-without-time":     {letterDir, "ResumedTwice", "both runs began", edit{letterDir + "keys.go", "^uint64(now.UnixNano())", ""}},
	"replay-displaces":      {meshDir, "DisplacesNo", "--- FAIL", edit{meshDir + "reception.go", "r.Peer.Stamp <= p.stamp", "false"}},
	"replay-swallows":       {meshDir, "SwallowsNothing", "--- FAIL", edit{meshDir + "reception.go", " || !r.Proved() && !r.answering", ""}},
	"replay-diverts":        {meshDir, "DivertsNoVerdict", "no message came", edit{meshDir + "reception.go", "kind == letter.Later || !r.Proved()", "true"}},
	"old-letters-wake":      {meshDir, "WakesNoStrand", "the hub got", edit{letterDir + "reception.go", "r.stale && !later", "false"}},
	"payment-salvaged":      {meshDir, "ForgedUnknown", "the hub got", edit{letterDir + "visit.go", "; m.Lane == link.Early {", "; true {"}},
	"strangers-read":        {meshDir, "StrangersLetter", "handshakes", edit{meshDir + "reception.go", " || !m.directory.knows(device)", ""}},
	"verdict-after-a-sleep": {"internal/device/node/", "WasInDoubt", "doesn't know that", edit{"internal/commit/courier/deliver.go", " || m.awaitsMajority(now, from, list)", ""}},
	"unvouched-verdict":     {"internal/device/node/", "CannotForge", "the write is", edit{"internal/commit/courier/deliver.go", "return p.delivery != nil && p.delivery.sends == 0", "return false"}},
	"no-expiry":             {"internal/device/node/", "NotAfterItsExpiry", "--- FAIL", edit{"internal/network/wire/letter.go", "s.GetExpires() != 0 && time", "false && time"}},
}

func TestTheTestsOfVisitsCatchEachPlantedBug(t *testing.T) {
	for name, plant := range visitPlants {
		t.Run(name, func(t *testing.T) { expectCatch(t, []edit{plant.edit}, plant.dir, plant.test, plant.finding) })
	}
}
