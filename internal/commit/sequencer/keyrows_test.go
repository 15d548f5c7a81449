package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

func TestAnotherPaymentWithHalfOfTheDigestIsNoRepeat(t *testing.T) {
	m, must := newMemory(t)
	must(m.migrate())
	var first, other *wire.Transaction
	seen := map[uint32]*wire.Transaction{}
	for amount := int64(0); first == nil; amount++ {
		program, err := programs.OneShot([]programs.Statement{{SQL: "INSERT INTO payments VALUES (?)", Args: []any{amount}}}, programs.OneShotOptions{})
		must(err)
		other = &wire.Transaction{Key: "k", Program: program}
		half := uint32(protocol.KeyDigest(other))
		first, seen[half] = seen[half], other
	}
	must(m.recordKey("ada", &job{tx: first}, &wire.Verdict{Position: 7}, new(roster.Roster)))
	if v, err := m.recallKey("ada", other); !v.GetFailure().Is(failure.Invalid) {
		t.Errorf("the other payment got %v, %v", v, err)
	}
	asLevelTwoDid := keyRow{&wire.KeyOutcome{Position: 7}, uint64(uint32(protocol.KeyDigest(first)))}
	must(m.insertKeyRow("bob", "k", asLevelTwoDid, new(roster.Roster)))
	for _, member := range []string{"ada", "bob"} {
		if v, err := m.recallKey(member, first); v.GetPosition() != 7 || v.GetFailure() != nil {
			t.Errorf("%s's repeat got %v, %v", member, v, err)
		}
	}
}

// This test is expected to fail: it passes only for as long as the fault is there. See journal/bugs/repeat-queued-before-the-upgrade-pays-twice.md.
func TestARepeatThatWasQueuedBeforeTheUpgradePaysOnceThoughItsKeyHasExpired(t *testing.T) {
	m, must := newMemory(t)
	must(m.migrate())
	const life = roster.DefaultKeyLifetime
	useAsLevelTwoDid := func(key string) { // which kept no key past its expiry
		must(m.writer.System(func(s programs.System) error {
			slot, err := keytable.Find(s, "ada", key)
			if err != nil {
				return err
			}
			return slot.Fill(s, keytable.Entry{Digest: 1, Position: 7}, m.clock, m.clock, life)
		}))
	}
	useAsLevelTwoDid("rent")
	repeat := &wire.Transaction{Key: "rent", Program: []byte{1}, QueuedMs: m.clock.Add(life - time.Hour).UnixMilli()}
	m.clock = m.clock.Add(life + life/3)
	useAsLevelTwoDid("another")
	v, err := m.recallKeyAt("ada", repeat, madeAt(repeat, true, m.clock))
	if must(err); v != nil || protocol.HasOutwaitedKeys(repeat, m.clock, life) {
		t.Error("the fault is gone: have this test demand that, and take the fault out of the manual")
	}
}
