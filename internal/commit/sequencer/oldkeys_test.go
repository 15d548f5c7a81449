package sequencer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// newMemory returns one whose database has only the table of keys.
func newMemory(t *testing.T) (_ *memory, must func(error)) {
	t.Helper()
	must = func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	writer, err := pool.NewWriter(pages.Empty{})
	must(err)
	t.Cleanup(func() { writer.Close() })
	must(writer.System(func(s programs.System) error { return s.Exec(createKeys) }))
	return &memory{writer: writer, clock: time.Unix(1_800_000_000, 0)}, must
}

func TestAWithdrawalThatMayHaveMissedAnOldCommitSaysSo(t *testing.T) {
	m, must := newMemory(t)
	must(m.insertKeyRow("ada", "k", 2, &wire.KeyOutcome{Failure: rejection(failure.Rejected, "no").GetFailure()}))
	must(m.insertKeyRow("ada", wire.NumberedKey("k", 2+wideGap), 3, &wire.KeyOutcome{Position: 7}))
	must(m.writer.System(markOldKeys))
	for _, asker := range []*wire.Transaction{{Key: "k"}, {Key: "k", Cancel: true, Digest: 1, OfRequest: true}, {Key: "other", Cancel: true, Digest: 1, OfRequest: true}} {
		if v, err := m.recallKey("ada", asker); !v.GetFailure().Is(failure.UnknownOutcome) {
			t.Errorf("%v got %v, %v", asker, v, err)
		}
	}
	m.clock = m.clock.Add(KeyLifetime)
	if v, err := m.recallKey("ada", &wire.Transaction{Key: "k"}); !v.GetFailure().Is(failure.Rejected) {
		t.Errorf("once the commit had expired, a withdrawal got %v, %v", v, err)
	}
}

func TestACommitFarIntoAnOldRequestIsFound(t *testing.T) {
	m, must := newMemory(t)
	request := func(steps int) []byte {
		program, err := programs.Request(slices.Repeat([]programs.Action{{Statement: programs.Statement{SQL: "BEGIN"}}}, steps))
		must(err)
		return program
	}

	cases := map[string]struct {
		rejected  []int
		committed int
		asker     *wire.Transaction
	}{
		"a withdrawal, past a rejection":  {[]int{1}, 1000, &wire.Transaction{}},
		"a withdrawal, past several":      {[]int{4000, 8000}, 12_000, &wire.Transaction{}},
		"the repeat of a long request":    {nil, 20_000, &wire.Transaction{Program: request(20_000)}},
		"a repeat that ended in doubt":    {nil, 1000, &wire.Transaction{Cancel: true, Digest: 1, OfRequest: true}},
		"another doubt, past a rejection": {[]int{1}, 1000, &wire.Transaction{Cancel: true, Digest: 1}},
	}
	for key, c := range cases {
		for _, n := range c.rejected {
			must(m.insertKeyRow("ada", wire.NumberedKey(key, n), 2, &wire.KeyOutcome{Failure: rejection(failure.Rejected, "no").GetFailure()}))
		}
		must(m.insertKeyRow("ada", wire.NumberedKey(key, c.committed), 3, &wire.KeyOutcome{Position: 7}))
	}
	must(m.writer.System(markOldKeys))
	for key, c := range cases {
		t.Run(key, func(t *testing.T) {
			c.asker.Key = key
			v, err := m.recallKey("ada", c.asker)
			if v.GetPosition() != 7 && !strings.Contains(v.GetFailure().GetMessage(), "committed at position 7") {
				t.Errorf("got %v, %v", v, err)
			}
		})
	}
	if v, err := m.recallKey("ada", &wire.Transaction{Key: "k", Program: request(maxSearchedSteps + 1)}); !v.GetFailure().Is(failure.TooLarge) {
		t.Errorf("a request that is too long to search got %v, %v", v, err)
	}
}
