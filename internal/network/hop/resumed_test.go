package hop

import (
	"bytes"
	"testing"
	"time"
)

// The twins have one key, one counter and one clock.
func TestAMachineThatIsResumedTwiceRepeatsNoNonceAtARelay(t *testing.T) {
	hello, snapshot, now := &Hello{Conn: 1, Key: newKey([32]byte{1}), Salted: true}, NewRun(), time.Now()
	for name, seal := range map[string]func(frames []byte) []byte{
		"a device": func(frames []byte) []byte {
			return hello.Key.SealUp(append(hello.AppendHeader(nil, KindUp, 7, nil, now), frames...), new(Nonce))[upHeader:]
		},
		"a relay": func(frames []byte) []byte {
			resumed := &Run{name: snapshot.name}
			resumed.counter.Store(snapshot.counter.Load())
			packet := hello.Key.SealDown(append(resumed.AppendSaltedHeader(nil, 1, now), frames...))
			if _, serial, ok := hello.Key.OpenDown(bytes.Clone(packet)); !ok || serial != (Serial{snapshot.name, resumed.counter.Load()}) {
				t.Errorf("the packet was opened (%v) as %v", ok, serial)
			}
			return packet[DownHeader:]
		},
	} {
		const same = "the same start, "
		if one, other := seal([]byte(same+"and one end")), seal([]byte(same+"and another")); bytes.HasPrefix(one, other[:len(same)]) {
			t.Errorf("%s has used a nonce twice", name)
		}
	}
}
