package contention_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/tests/internal/testkit"
)

// The device is cut off between its chain's verdict and the commit's arrival, for which the next chain waits.
func TestAContendedDeviceSaysNoQuorumInTime(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * time.Second, 4200 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			testkit.OnePayer(t, func(b *testkit.BusyStrand, device, _ *strandline.Strand) {
				id := must(device.Status(b.Context())).Device
				pay := func() error {
					return errOf(device.Update(b.Context(), func(tx *strandline.Tx) error { return errOf(tx.Exec("UPDATE flag SET n = n + 1")) }))
				}
				conflictOften(b, device, 11)
				b.Overhear.Store(new(func(e *wire.Envelope) {
					b.Silenced.Store(map[bool]*string{true: &id}[e.GetFeed() != nil || e.GetSynced() != nil])
				}))
				if err := pay(); err != nil {
					b.Fatal(err)
				}
				b.Overhear.Store(nil)
				b.Silenced.Store(&id)
				defer b.Silenced.Store(nil)

				time.Sleep(pause)
				began := time.Now()
				if err := pay(); !errors.Is(err, strandline.ErrNoQuorum) || time.Since(began) > 5*time.Second {
					b.Errorf("%v after %v", err, time.Since(began))
				}
			})
		})
	}
}
