package light_test

import (
	"bytes"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// No voter runs while the phone does, so only the retired relay can tell it.
func TestAnIdlePhoneRemembersASuccessor(t *testing.T) {
	w := startWorld(t)
	records := w.addPhone().sleep()
	for _, v := range w.voters {
		v.vanish()
	}
	heir := w.startRelay()
	check(w.relay.Close())
	retired := must(strandline.StartRelay(strandline.RelayConfig{
		Dir: w.relayDir, Listen: must(relayaddr.ParseAddress(w.relay.Address())).HostPort, Successor: heir.Address(),
	}))
	defer retired.Close()

	p := w.open(records)
	w.eventually("the successor is saved", func() (saved bool) {
		check(records.Scan([]byte{0}, []byte{0xff}, func(_, value []byte) bool {
			saved = bytes.Contains(value, []byte(heir.Address()))
			return !saved
		}))
		return saved
	})
	records = p.sleep()
	for _, v := range w.voters {
		v.config.Relays = []string{heir.Address()}
		v.restart()
	}
	w.eventually("the voters commit", func() bool { return errOf(w.admin.Exec(w.ctx, "DELETE FROM paid")) == nil })
	check(retired.Close())
	p = w.open(records)
	check(w.verdict(p, w.queue(p, pay("a", 1))))
}
