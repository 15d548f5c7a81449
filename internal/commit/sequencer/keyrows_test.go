package sequencer

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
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
