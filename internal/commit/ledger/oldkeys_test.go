package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

func (d *desk) insertOldRow(member, key string, digest uint64, outcome *wire.KeyOutcome) {
	d.do(func(s programs.System) error {
		return s.Exec(`INSERT INTO strand_private_keys(name, digest, at, verdict) VALUES(?, ?, ?, ?)`,
			oldKeyName(member, key), int64(digest), d.Now.Unix(), wire.Marshal(outcome))
	})
}

func TestOldRowsAreErasedAfterTheirLifeAndGoOnlyWhenForgotten(t *testing.T) {
	d, withdrawal := newDesk(t), &wire.Transaction{Key: "old0"}
	for n := range 100 {
		d.insertOldRow("ada", fmt.Sprint("old", n), 3, &wire.KeyOutcome{Position: 7, Placed: true, Results: []byte("secret")})
	}
	d.do(func(s programs.System) (err error) {
		d.Book, err = OpenBook(s)
		return err
	})
	if v := d.ask("ada", withdrawal); v.GetPosition() != 7 {
		t.Errorf("before the migration, the key gave %v", v)
	}
	d.migrate()
	tidy := func() (rows, secrets int64) {
		for n := range 10 {
			d.commit("ada", &wire.Transaction{Key: fmt.Sprint(d.Now, d.Forgettings, n), Program: []byte{1}}, 8)
		}
		d.do(func(s programs.System) error {
			counts, err := s.Query(`SELECT count(*), count(*) FILTER (WHERE instr(verdict, CAST('secret' AS BLOB))) FROM strand_private_keys WHERE name != x''`)
			rows, secrets = column[int64](counts[0], 0), column[int64](counts[0], 1)
			return err
		})
		return rows, secrets
	}
	d.Now = d.Now.Add(oldKeyLifetime - time.Second)
	if _, secrets := tidy(); secrets != 100 || d.ask("ada", withdrawal).GetPosition() != 7 {
		t.Errorf("within their life, %d have their results, and the key gives %v", secrets, d.ask("ada", withdrawal))
	}
	d.Now = d.Now.Add(time.Second)
	if rows, secrets := tidy(); rows != 100 || secrets != 0 || d.ask("ada", withdrawal).GetFailure().GetCommittedAt() != 7 {
		t.Errorf("after it, %d of %d have their results, and the key gives %v", secrets, rows, d.ask("ada", withdrawal))
	}
	d.Forgettings = d.Forgettings.Once(9, d.Now)
	if rows, _ := tidy(); rows != 0 || d.ask("ada", &wire.Transaction{Key: "old0", Program: []byte{1}}) != nil || d.old.areLeft {
		t.Errorf("once forgotten, %d are left, and the book has %+v", rows, d.old)
	}
}

func TestAWithdrawalThatMayHaveMissedAnOldCommitSaysSo(t *testing.T) {
	d := newDesk(t)
	d.insertOldRow("ada", "k", 2, &wire.KeyOutcome{Failure: rejected("no").GetFailure()})
	d.insertOldRow("ada", wire.NumberedKey("k", 2+wideGap), 3, &wire.KeyOutcome{Position: 7})
	d.migrate()
	for _, asker := range []*wire.Transaction{{Key: "k"}, {Key: "k", Cancel: true, Digest: 1, OfRequest: true}, {Key: "other", Cancel: true, Digest: 1, OfRequest: true}} {
		if v := d.ask("ada", asker); !v.GetFailure().Is(failure.UnknownOutcome) {
			t.Errorf("%v got %v", asker, v)
		}
	}
	d.Now = d.Now.Add(oldKeyLifetime)
	if v := d.ask("ada", &wire.Transaction{Key: "k"}); v.GetFailure().Why() != wire.Reason_REASON_KEY_UNCOMMITTED {
		t.Errorf("once the commit had expired, a withdrawal got %v", v)
	}
}

func TestACommitFarIntoAnOldRequestIsFound(t *testing.T) {
	d := newDesk(t)
	request := func(steps int) []byte {
		program, err := programs.Request(slices.Repeat([]programs.Action{{Statement: programs.Statement{SQL: "BEGIN"}}}, steps))
		if err != nil {
			t.Fatal(err)
		}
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
			d.insertOldRow("ada", wire.NumberedKey(key, n), 2, &wire.KeyOutcome{Failure: rejected("no").GetFailure()})
		}
		d.insertOldRow("ada", wire.NumberedKey(key, c.committed), 3, &wire.KeyOutcome{Position: 7})
	}
	d.migrate()
	for key, c := range cases {
		t.Run(key, func(t *testing.T) {
			c.asker.Key = key
			v := d.ask("ada", c.asker)
			if v.GetPosition() != 7 && !strings.Contains(v.GetFailure().GetMessage(), "committed at position 7") {
				t.Errorf("got %v", v)
			}
		})
	}
	if v := d.ask("ada", &wire.Transaction{Key: "k", Program: request(maxSearchedSteps + 1)}); !v.GetFailure().Is(failure.TooLarge) {
		t.Errorf("a request that is too long to search got %v", v)
	}
}
