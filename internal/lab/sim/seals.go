package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/trust/witness"
)

// outlastReboots leaves one voter dead until the others have rebooted cleanly, and gone on without it.
func (w *world) outlastReboots() bool {
	voters := w.shuffledVoters()
	if len(voters) < 3 {
		return true
	}
	return w.calmly(func() {
		w.note(voters[0].name, "fault: lasting death, while the others reboot")
		defer w.putAway((*machine).crash, voters[0])()
		w.putAway((*machine).reboot, voters[1:]...)()
		w.demandProgress(voters[0])
	})
}

// useSealTwice starts a voter twice from one clean stop, as a rollback or a clone would. The first commits with some
// witnesses. The second meets a majority that knows nothing of the first, and relays that have no mark of it.
// One relay also lies about the seal or goes back to it, so all that stands in the way is the other's word.
func (w *world) useSealTwice() bool {
	voters := w.shuffledVoters()
	if len(voters) < 3 {
		return true
	}
	m, laggards, witnesses := voters[0], voters[1:(len(voters)+1)/2], voters[(len(voters)+1)/2:]
	mended := false
	return w.calmly(func() {
		honest, lies := w.IntN(len(theRelays)), w.oneIn(2)
		how := oneOf(w.dice, "rollback to a seal", "clone of a sealed disk, after its original", "clone of a sealed disk, before its original")
		w.note(m.name, "fault: "+how, "a relay lies", lies)
		seat := m.seat()
		bringLaggards, bringFirst := w.putAway((*machine).kill, laggards...), w.putAway((*machine).stop, m)
		sealed, memory := m.fs.CrashClone(vfs.CrashCloneCfg{}), new(witness.HeapSlate)
		if how == "clone of a sealed disk, before its original" {
			m.slate, memory = memory, m.slate
		}
		rollRelaysBack := w.network.SnapshotRecords(theRelays[honest])
		bringFirst()
		w.eventually(m.name+" commits", func() bool { return m.client().payNothing().Code == "" })
		time.Sleep(w.between(0, longestFault))
		claims := w.claimsOn(seat)
		defer w.suffer(m, check.DiskLost)()
		bringSecond, bringWitnesses := w.putAway(w.anyDeath(), m), w.putAway(w.anyDeath(), witnesses...)
		if m.fs = sealed; how != "rollback to a seal" {
			m.slate = memory
		}
		if rollRelaysBack(); lies {
			defer w.network.Lie(theRelays[1-honest])()
		}
		bringSecond()
		bringLaggards()
		w.tempt(laggards[0])
		bringWitnesses()
		mended = w.awaitMended(m, func(now uint64) bool { return now != seat || w.claimsOn(seat) > claims })
	}) && mended
}
