package letter

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/session"
)

var (
	noon  = time.Unix(1_800_000_000, 0)
	phone = ids.Device{1}
)

func keysAt(now time.Time) (keys DayKeys) {
	keys.Renew(now)
	return keys
}

func greeting(index uint32) session.Greeting {
	return session.Greeting{Index: index, Run: 7, Stamp: uint64(noon.UnixNano()), Level: level.Ledger}
}

func message(lane link.Lane, text string) link.Message {
	return link.Message{Lane: lane, Data: []byte(text), Letter: true}
}

// answered returns both sides of a visit whose probe has had its reply.
func answered(t testing.TB, keys *DayKeys, grant Grant) (*Visit, *Reception, Grant) {
	t.Helper()
	v := Begin(noon, grant, greeting(1))
	first := v.Write(noon, message(link.Early, "probe"), false)
	r := keys.Receive(noon, phone, first)
	if r == nil {
		t.Fatal("the first letter didn't open")
	}
	r.Own = greeting(2)
	r.Read(noon, first)
	m, next, _ := v.Read(r.Reply(noon, message(link.Urgent, "standing")))
	if m == nil || string(m.Data) != "standing" || v.Peer != r.Own || r.Peer != v.Own {
		t.Fatalf("the reply was read as %v, from %v", m, v.Peer)
	}
	return v, r, next
}

// TestNoReplayDeliversAMessageTwice gives the network to an enemy, who loses, delays and replays every packet, and makes the
// host forget the visit at any moment.
func TestNoReplayDeliversAMessageTwice(t *testing.T) {
	payments := 0
	for seed := range uint64(1000) {
		dice, keys := rand.New(rand.NewPCG(seed, 0)), keysAt(noon)
		v := Begin(noon, keys.Grant(phone), greeting(1))
		var r *Reception
		var up, down [][]byte
		atHost, atPhone, replies := map[string]int{}, map[string]int{}, 0
		post := func(to *[][]byte, packets ...[]byte) {
			*to = append(*to, slices.DeleteFunc(packets, func(p []byte) bool { return p == nil })...)
		}
		recent := func(packets [][]byte) []byte { return packets[len(packets)-1-dice.IntN(1+dice.IntN(len(packets)))] }
		for step := range 300 {
			switch move := dice.IntN(40); {
			case move < 4:
				lane := link.Lane(dice.IntN(2))
				post(&up, v.Write(noon, message(lane, fmt.Sprint(lane, " ", step)), false))
			case move < 5:
				post(&up, v.Repeat(noon)...)
			case move < 6 && dice.IntN(3) == 0:
				r = nil
			case move < 24 && len(up) > 0:
				packet := recent(up)
				if r == nil && Kind(packet[0]) == First {
					r = keys.Receive(noon, phone, packet)
				}
				if r == nil {
					continue
				}
				m, drawn := r.Read(noon, packet)
				if post(&down, drawn...); m != nil {
					if atHost[string(m.Data)]++; m.Lane != link.Early && Kind(packet[0]) == First {
						t.Fatalf("seed %d: a first letter was delivered outside the early lane", seed)
					}
					replies++
					post(&down, r.Reply(noon, message(link.Urgent, fmt.Sprint(replies))))
				}
			case len(down) > 0:
				if m, _, _ := v.Read(recent(down)); m != nil {
					atPhone[string(m.Data)]++
				}
			}
		}
		for text, times := range atHost {
			if text[0] == '0'+byte(link.Urgent) {
				if payments++; times > 1 {
					t.Fatalf("seed %d: a payment was delivered twice", seed)
				}
			}
		}
		for _, times := range atPhone {
			if times > 1 {
				t.Fatalf("seed %d: a reply was delivered twice", seed)
			}
		}
		if len(up) > MaxPackets {
			t.Fatalf("seed %d: the device sent %d packets", seed, len(up))
		}
	}
	if payments < 1000 {
		t.Errorf("only %d payments arrived", payments)
	}
}

// What a visit adds is paid for by each payment, in ten packets.
func TestAVisitsPacketsAreSmall(t *testing.T) {
	const strand = "the name of a strand"
	keys := keysAt(noon)
	v := Begin(noon, keys.Grant(phone), greeting(1))
	var r *Reception
	for i, want := range []int{68 + len(strand), 68, 30, 30} {
		var packet []byte
		var got *link.Message
		text := fmt.Sprint(strand, i)
		if i%2 == 0 {
			if packet = v.Write(noon, message(link.Early, text), false); r == nil {
				r = keys.Receive(noon, phone, packet)
			}
			got, _ = r.Read(noon, packet)
		} else {
			packet = r.Reply(noon, message(link.Urgent, text))
			got, _, _ = v.Read(packet)
		}
		if len(packet)-1 != want || string(got.Data) != text {
			t.Errorf("packet %d took %d bytes more than its news, and brought %q", i, len(packet)-1, got.Data)
		}
	}
}

func TestAFirstLetterThatClaimsAnotherLaneIsStillEarly(t *testing.T) {
	keys := keysAt(noon)
	v := Begin(noon, keys.Grant(phone), greeting(1))
	if v.Write(noon, message(link.Urgent, "payment"), false) != nil {
		t.Error("a payment went in a first letter")
	}
	first := v.seal(noon, new(v.pack(v.add(message(link.Urgent, "payment")))))
	if m, _ := keys.Receive(noon, phone, first).Read(noon, first); m.Lane != link.Early {
		t.Error("it was delivered in lane", m.Lane)
	}
}

func TestARepeatMendsALossEitherWayAndIsAnsweredOnce(t *testing.T) {
	keys := keysAt(noon)
	v, r, _ := answered(t, &keys, keys.Grant(phone))
	v.Write(noon, message(link.Urgent, "payment"), false) // which is lost
	if m, drawn := r.Read(noon, v.Repeat(noon)[0]); m == nil || string(m.Data) != "payment" || drawn != nil {
		t.Fatalf("the repeat brought %v, and drew %d replies", m, len(drawn))
	}
	_, receipt := r.Read(noon, v.Repeat(noon)[0])
	if m, _, ok := v.Read(receipt[0]); m != nil || !ok || v.Lacks(noon, link.Urgent) {
		t.Fatal("a host that has no answer yet didn't say that it has the letter")
	}
	r.Reply(noon, message(link.Urgent, "verdict")) // which is lost too
	repeat := v.Repeat(noon)[0]
	_, drawn := r.Read(noon, repeat)
	if m, _, _ := v.Read(drawn[0]); m == nil || string(m.Data) != "verdict" {
		t.Errorf("the repeat drew %v", m)
	}
	if _, drawn := r.Read(noon, repeat); drawn != nil {
		t.Error("its replay was answered")
	}
}

func TestOnlyTheGrantedDeviceCanWriteAndNoByteCanBeChanged(t *testing.T) {
	keys, others := keysAt(noon), keysAt(noon)
	v := Begin(noon, keys.Grant(phone), greeting(1))
	first := v.Write(noon, message(link.Early, "probe"), false)
	if keys.Receive(noon, ids.Device{2}, first) != nil || others.Receive(noon, phone, first) != nil {
		t.Error("a letter opened for another device, or at another host")
	}
	v, r, _ := answered(t, &keys, keys.Grant(phone))
	later, reply := v.Write(noon, message(link.Urgent, "payment"), false), r.Reply(noon, message(link.Urgent, "verdict"))
	for _, packet := range [][]byte{first, later, reply} {
		for i := range packet {
			changed := bytes.Clone(packet)
			if changed[i]++; opens(&keys, v, r, changed) {
				t.Errorf("a packet of kind %d opened with byte %d changed", packet[0], i)
			}
		}
		if !opens(&keys, v, r, packet) {
			t.Errorf("a packet of kind %d didn't open", packet[0])
		}
	}
}

func opens(keys *DayKeys, v *Visit, r *Reception, packet []byte) (opened bool) {
	switch kind, _, ok := Classify(packet); {
	case ok && kind == First:
		return keys.Receive(noon, phone, packet) != nil
	case ok && kind == Later:
		m, drawn := r.Read(noon, packet)
		return m != nil || drawn != nil
	case ok && kind != Unknown:
		_, _, opened = v.Read(packet)
	}
	return opened
}

func TestAGrantIsRenewedByAVisitAndEndsWithItsKey(t *testing.T) {
	keys := keysAt(noon.Add(-KeyLife + day))
	old := keys.Grant(phone)
	if _, _, next := answered(t, &keys, old); next != (Grant{}) {
		t.Error("a grant of the newest key was renewed")
	}
	keys.Renew(noon)
	_, _, next := answered(t, &keys, old)
	if next != keys.Grant(phone) || next == old {
		t.Error("the reply didn't bring today's grant")
	}
	if keys.Expire(noon) || !keys.Expire(noon.Add(day)) {
		t.Error("a key was not kept for just its life")
	}
	if keys.Receive(noon, phone, Begin(noon, old, greeting(1)).Knock(noon)) != nil {
		t.Error("an erased key opened a letter")
	}
	answered(t, &keys, next)
	if keys.Expire(noon.Add(-KeyLife)); len(keys) > 0 {
		t.Error("a clock that was set back would keep a key for longer")
	}
}

// The two runs have the same state and the same random numbers. Only their clocks differ.
func TestAMachineThatIsResumedTwiceRepeatsNoNonceInAVisit(t *testing.T) {
	keys := keysAt(noon)
	v, r, _ := answered(t, &keys, keys.Grant(phone))
	first := Begin(noon, keys.Grant(phone), greeting(1)).Knock(noon)
	var headers [2][][]byte
	for run := range headers {
		cryptotest.SetGlobalRandom(t, 1)
		now, visit, reception := noon.Add(time.Duration(run)), *v, *r
		visit.sent, reception.sent = slices.Clone(v.sent), slices.Clone(r.sent)
		reopened := keys.Receive(now, phone, first).Reply(now, message(link.Urgent, "standing"))
		headers[run] = [][]byte{
			visit.Write(now, message(link.Urgent, "payment"), false)[:headerSize[Later]],
			reception.Reply(now, message(link.Urgent, "verdict"))[:headerSize[Reply]],
			Begin(now, keys.Grant(phone), greeting(1)).Knock(now)[:prefixSize+4], reopened[:prefixSize+8],
		}
	}
	for i := range headers[0] {
		if bytes.Equal(headers[0][i], headers[1][i]) {
			t.Errorf("both runs began packet %d with %x", i, headers[0][i])
		}
	}
}

func TestBothSidesMakeTheSameSessionOfAVisit(t *testing.T) {
	keys := keysAt(noon)
	v, r, _ := answered(t, &keys, keys.Grant(phone))
	device, host := v.Resume(0), r.Resume(noon, 0, false)
	for _, ends := range [][2]*session.Session{{device, host}, {host, device}} {
		packet, arrival := ends[0].Signal(noon, nil, []byte("hello"), 0), session.Arrival{}
		if ends[0].Open(noon, bytes.Clone(packet), &arrival) || !ends[1].Open(noon, packet, &arrival) || string(arrival.Signal) != "hello" {
			t.Error("a packet opened at its sender, or not at its receiver")
		}
	}
	if v.Write(noon, message(link.Urgent, "payment"), false) != nil || r.Reply(noon, message(link.Urgent, "verdict")) != nil {
		t.Error("a message went in the visit beside the session")
	}
}

func someSecrets() Secrets {
	s := Secrets{Owner: phone, Keys: keysAt(noon), Hosts: map[ids.Device]Host{}}
	s.Keys.Renew(noon.Add(day))
	s.Note(ids.Device{2}, s.Keys.Grant(phone), session.Hub)
	s.Note(ids.Device{3}, s.Keys.Grant(phone), 0)
	return s
}

func TestSecretsAreSavedWholeOrNotAtAll(t *testing.T) {
	s := someSecrets()
	saved := s.Marshal()
	if got := ParseSecrets(phone, saved); !reflect.DeepEqual(got, s) {
		t.Errorf("%v came back as %v", s, got)
	}
	if got := ParseSecrets(ids.Device{9}, saved); len(got.Keys)+len(got.Hosts) > 0 {
		t.Error("another device took them for its own")
	}
	for i := range saved {
		damaged := bytes.Clone(saved)
		damaged[i]++
		for _, b := range [][]byte{damaged, saved[:i]} {
			if got := ParseSecrets(phone, b); len(got.Keys)+len(got.Hosts) > 0 {
				t.Fatalf("secrets were read with byte %d spoilt", i)
			}
		}
	}
	for i := range 2 * MaxHosts {
		s.Note(ids.Device{byte(i), byte(i >> 8), 1}, s.Keys.Grant(phone), 0)
	}
	if len(s.Hosts) != MaxHosts {
		t.Errorf("%d grants are kept", len(s.Hosts))
	}
}

// FuzzPackets tries each input as a packet, as saved secrets, and as what a side that has the keys has sealed.
func FuzzPackets(f *testing.F) {
	keys, secrets := keysAt(noon), someSecrets()
	f.Add(Begin(noon, keys.Grant(phone), greeting(1)).Knock(noon))
	f.Add(Disown(1))
	f.Add(secrets.Marshal())
	f.Add([]byte{1<<flagBits | hasMessage, 0xff, 0xff, 3, 0xf1, 9, 'x'})
	f.Add(append([]byte{0xf0 | hasGreeting | hasGrant, 0}, make([]byte, greetingSize+GrantSize)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		v, r, _ := answered(t, &keys, keys.Grant(phone))
		if opens(&keys, v, r, b) && Kind(b[0]) != First {
			t.Error("a packet opened in a visit whose keys it can't have had")
		}
		ParseSecrets(phone, b)
		later, reply := v.Knock(noon)[:headerSize[Later]], r.seal(noon, noMessage)[:headerSize[Reply]]
		if m, drawn := r.Read(noon, v.later.Seal(later, nonceOf(later), b, later)); len(drawn) > perRepeat || m != nil && m.Lane > link.Urgent {
			t.Errorf("a letter brought %v, and drew %d replies", m, len(drawn))
		}
		v.Read(r.later.Seal(reply, nonceOf(reply), b, reply))
	})
}
