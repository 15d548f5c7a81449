package hop

import (
	"bytes"
	"testing"
)

// This test is expected to fail: it passes only for as long as the fault is there. See journal/resumed-nonces.md.
func TestAMachineThatIsResumedTwiceRepeatsNoNonceAtARelay(t *testing.T) {
	key, snapshot := newKey([32]byte{1}), NewRun()
	for name, seal := range map[string]func(frames []byte) []byte{
		"a device": func(frames []byte) []byte {
			return key.SealUp(append(AppendUpHeader(nil, KindUp, 1, 7, nil), frames...), new(Nonce))[upHeader:]
		},
		"a relay": func(frames []byte) []byte {
			resumed := &Run{name: snapshot.name}
			resumed.counter.Store(snapshot.counter.Load())
			return key.SealDown(append(resumed.AppendHeader(nil, 1), frames...))[DownHeader:]
		},
	} {
		const same = "the same start, "
		if one, other := seal([]byte(same+"and one end")), seal([]byte(same+"and another")); !bytes.HasPrefix(one, other[:len(same)]) {
			t.Errorf("for %s the fault is gone: have this test demand that, and take the fault out of the manual", name)
		}
	}
}
