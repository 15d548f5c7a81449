package relay

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

const hoarder, household = "10.0.0.66", "10.0.0.7"

func TestOneAddressCannotKeepEveryReservation(t *testing.T) {
	const room = 8
	withRelay(t, Config{MaxReservations: room}, func(t *testing.T, r *rig) {
		var hoard []*visitor
		for i := range room {
			hoard = append(hoard, r.visitorAt(hoarder, i).connect(true))
		}
		voter := r.visitorAt(household, "voter").connect(true)
		if !slices.ContainsFunc(hoard, func(v *visitor) bool { return v.latest().Standing == hop.Full }) {
			t.Error("nobody was told that it has lost its place")
		}
		for i, v := range hoard {
			v.ping(true)
			r.visitorAt(hoarder, room+i).connect(true)
		}
		if !r.visitor("phone").connect(false).reaches(voter) || r.Load().Reservations != room {
			t.Errorf("the voter's standing is %v, at a relay with %+v", voter.latest().Standing, r.Load())
		}
	})
}

func (v *visitor) callsStorage(to *visitor) bool {
	to.take()
	call := callTo(to, 100)
	call.ToStorage = true
	v.send(call)
	frames, _ := to.take()
	return len(frames) == 1
}

func TestStorageThatIsCalledTakesAPhonesPlaceAtAFullRelay(t *testing.T) {
	for name, hosts := range map[string][3]string{
		"at one address": {household, household, household},
		"at their own":   {"10.0.1.1", "10.0.1.2", "10.0.1.3"},
	} {
		t.Run(name, func(t *testing.T) {
			withRelay(t, Config{MaxReservations: 2}, func(t *testing.T, r *rig) {
				caller := r.visitor("caller").connect(false)
				first, phone := r.visitorAt(hosts[0], "first").connect(true), r.visitorAt(hosts[1], "phone").connect(true)
				late := r.visitorAt(hosts[2], "late").connect(true)
				if caller.reaches(late) || !caller.callsStorage(first) || !caller.callsStorage(late) {
					t.Fatal("only a call for storage should win a place")
				}
				if late.latest().Standing != hop.Reserved || phone.latest().Standing != hop.Full || phone.ping(true).Standing != hop.Full {
					t.Errorf("the standings are %v and %v", late.latest().Standing, phone.latest().Standing)
				}
				if caller.callsStorage(phone) || !caller.reaches(first) || !caller.reaches(late) || r.Load().Reservations != 2 {
					t.Errorf("storage gave way, or the relay has %+v", r.Load())
				}
			})
		})
	}
}

func TestKeysThatCallEachOtherStorageWinOnlyTheirShare(t *testing.T) {
	const room = 8
	withRelay(t, Config{MaxReservations: room}, func(t *testing.T, r *rig) {
		for i := range room {
			r.visitorAt(fmt.Sprint("10.0.1.", i+1), i).connect(true)
		}
		accomplice, won := r.visitorAt(hoarder, "accomplice").connect(false), 0
		for i := range room {
			if accomplice.callsStorage(r.visitorAt(hoarder, room+i).connect(true)) {
				won++
			}
		}
		if won > 1 {
			t.Errorf("they won %d places", won)
		}
	})
}

func TestOneAddressCannotKeepEveryConnection(t *testing.T) {
	for _, proves := range []bool{true, false} {
		withRelay(t, Config{MaxReservations: 2}, func(t *testing.T, r *rig) {
			r.registry.maxConnections = 100
			hoard := func(from int) {
				for i := range r.registry.maxConnections {
					if v := r.visitorAt(hoarder, from+i); proves {
						v.connect(false)
					} else {
						v.greet()
					}
				}
			}
			hoard(0)
			voter, phone := r.visitorAt(household, "voter").connect(true), r.visitor("phone").connect(false)
			hoard(1000)
			if !phone.reaches(voter) || r.Load().Connections != r.registry.maxConnections {
				t.Errorf("with a hoarder that proves its address (%v), a call failed or the relay has %+v", proves, r.Load())
			}
		})
	}
}

func (v *visitor) ask(_ context.Context, request []byte) ([]byte, error) {
	v.send(hop.Frame{Type: hop.TypeRequest, Body: append(make([]byte, 4), request...)})
	frames, _ := v.take()
	return frames[0].Body[4:], nil
}

func TestNewKeysAtOneAddressCrowdNoVotersRecordOut(t *testing.T) {
	withRelay(t, Config{}, func(t *testing.T, r *rig) {
		tag := rendezvous.Tag{1}
		file := func(host string, name any, record string) {
			must(rendezvous.Put(t.Context(), r.visitorAt(host, name).connect(false).ask, []rendezvous.Filing{{Tag: tag, Sealed: []byte(record)}}))
		}
		for i := range 3 * rendezvous.MaxPerTag {
			if file(hoarder, i, "junk"); i == rendezvous.MaxPerTag {
				file(household, "voter", "here")
			}
		}
		found := must(rendezvous.Get(t.Context(), r.visitor("sleeper").connect(false).ask, []rendezvous.Tag{tag}))
		if !slices.ContainsFunc(found, func(f rendezvous.Filing) bool { return string(f.Sealed) == "here" }) || len(found) != rendezvous.MaxPerTag {
			t.Errorf("the sleeper found %q", found)
		}
	})
}
