package sequencer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// newMemory returns one whose database has the tables of an earlier release.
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
	must(writer.System(func(s programs.System) error {
		return errors.Join(CreateTables(s), s.Exec(`DROP TABLE strand_private_key_pages`),
			s.Exec(`CREATE TABLE strand_private_keys(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, digest INT NOT NULL, at INT NOT NULL, verdict BLOB NOT NULL)`))
	}))
	return &memory{writer: writer, clock: time.Unix(1_800_000_000, 0)}, must
}

func (m *memory) insertOldRow(member, key string, digest uint64, outcome *wire.KeyOutcome) error {
	return m.writer.System(func(s programs.System) error {
		return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) VALUES(?, ?, ?, ?)`,
			oldKeyName(member, key), int64(digest), m.clock.Unix(), wire.Marshal(outcome))
	})
}

func (m *memory) migrate() error {
	return errors.Join(m.writer.System(markOldKeys), m.writer.System(startSmallKeys))
}

func TestOldRowsLastTheirTimeAndAreThenNoLongerLookedFor(t *testing.T) {
	m, must := newMemory(t)
	for n := range 100 {
		must(m.insertOldRow("ada", fmt.Sprint("old", n), 3, &wire.KeyOutcome{Position: 7, Placed: true}))
	}
	queued := &wire.QueuedWrite{Transaction: &wire.Transaction{Sequence: 1, Key: "old0"}}
	if judged, err := VerdictsIn(m.writer, [32]byte{}, "ada").Cover(queued); !judged {
		t.Errorf("before the migration, a queued write's key was not found: %v", err)
	}
	must(m.migrate())
	for i, wait := range []time.Duration{oldKeyLifetime, time.Second} {
		m.clock = m.clock.Add(wait)
		for n := range 10 {
			must(m.insertKeyRow("ada", fmt.Sprint("new", i, n), keyRow{new(wire.KeyOutcome), 1}, new(roster.Roster)))
		}
		v, err := m.recallKey("ada", &wire.Transaction{Key: "old0"})
		if kept := i == 0; err != nil || (v.GetPosition() == 7) != kept || m.old.areLeft != kept {
			t.Errorf("after %v more, the key gave %v, %v, and the old rows are %+v", wait, v, err, m.old)
		}
	}
}

func TestAWithdrawalThatMayHaveMissedAnOldCommitSaysSo(t *testing.T) {
	m, must := newMemory(t)
	must(m.insertOldRow("ada", "k", 2, &wire.KeyOutcome{Failure: rejection(failure.Rejected, "no").GetFailure()}))
	must(m.insertOldRow("ada", wire.NumberedKey("k", 2+wideGap), 3, &wire.KeyOutcome{Position: 7}))
	must(m.migrate())
	for _, asker := range []*wire.Transaction{{Key: "k"}, {Key: "k", Cancel: true, Digest: 1, OfRequest: true}, {Key: "other", Cancel: true, Digest: 1, OfRequest: true}} {
		if v, err := m.recallKey("ada", asker); !v.GetFailure().Is(failure.UnknownOutcome) {
			t.Errorf("%v got %v, %v", asker, v, err)
		}
	}
	m.clock = m.clock.Add(oldKeyLifetime)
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
			must(m.insertOldRow("ada", wire.NumberedKey(key, n), 2, &wire.KeyOutcome{Failure: rejection(failure.Rejected, "no").GetFailure()}))
		}
		must(m.insertOldRow("ada", wire.NumberedKey(key, c.committed), 3, &wire.KeyOutcome{Position: 7}))
	}
	must(m.migrate())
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
