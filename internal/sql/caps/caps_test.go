package caps

import (
	"errors"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]string{
		"":                                       "",
		" Admin , read,,":                        "read,admin",
		"update:B,insert: Pay ,INSERT:pay,write": "write,insert:pay,update:b",
		"select:Photo/Hash,devices":              "devices,select,select:photo/hash",
		"delete:Été":                             "delete:Été",
	} {
		if got, err := Parse(text); err != nil || got.String() != want {
			t.Errorf("Parse(%q) = %q, %v; want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"root", "insert", "insert:", "read:t", "insert:strand_members", "select:strand_members", "select:a/", "select:/a", "select:a/b/c", "delete:a\nb", strings.Repeat("read,", maxText)} {
		if _, err := Parse(text); !errors.Is(err, failure.Invalid) {
			t.Errorf("Parse(%.20q) gave %v", text, err)
		}
	}
}

func TestCovers(t *testing.T) {
	for _, c := range []struct {
		held, wanted string
		covers       bool
	}{
		{"admin", "read,write,schema,invite,devices,admin,delete:t", true},
		{"admin", "storage", false},
		{"write,schema,invite,devices", "admin", false},
		{"write", "read,insert:t", true},
		{"write", "schema", false},
		{"insert:t", "read", true},
		{"insert:t,update:t,delete:t", "write", false},
		{"insert:t", "update:t", false},
		{"insert:tt", "insert:t", false},
		{"invite", "read", false},
		{"read", "select:t,select:v/k", true},
		{"select:v,insert:t", "select:v/k,insert:t", true},
		{"select:v/k", "select:v", false},
		{"select:v/k", "select:v/j", false},
		{"select:v,insert:t", "insert:t", false}, // which could read everything
		{"select:v", "read", false},
		{"", "", true},
	} {
		if got := MustParse(c.held).Covers(MustParse(c.wanted)); got != c.covers {
			t.Errorf("%q covers %q: %v", c.held, c.wanted, got)
		}
	}
}

func TestOperations(t *testing.T) {
	s := MustParse("insert:pay,storage,insert:say,insert:pay").With(Invite).Without(Storage)
	if s != MustParse("invite,insert:pay,insert:say") {
		t.Errorf("got %q", s)
	}
	if !s.Allows(Insert, "PAY") || s.Allows(Update, "pay") || s.Allows(Insert, "pa") || s.Has(Read|Write) {
		t.Errorf("%q allows the wrong things", s)
	}
}

func TestRevokingTheLastSelectWidensNothing(t *testing.T) {
	s := MustParse("insert:pay").ChangeTables(MustParse("select:dm"), Set{}).ChangeTables(Set{}, MustParse("select:dm"))
	if s = MustParse(s.String()); !s.Confined() || s.Has(Read) || s.Allows(Select, "dm") || !s.ChangesData() || s.With(Read).Confined() {
		t.Errorf("got %q", s)
	}
	for text, changes := range map[string]bool{"select:a,select:b": false, "select:a,update:a": true, "delete:a,select:a": true, "select": false} {
		if MustParse(text).ChangesData() != changes {
			t.Errorf("%q changes data: %t", text, !changes)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("read, insert:a:b,admin")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse(text)
		if err != nil {
			return
		}
		if again, err := Parse(s.String()); err != nil || again != s || !again.Covers(s) {
			t.Errorf("%q became %q, then %q (%v)", text, s, again, err)
		}
	})
}

func TestAnEarlierLeadersRefusalOfSelectAsksForAnUpgrade(t *testing.T) {
	const theirs = "%q is not a capability: choose from read, write, insert:TABLE, update:TABLE and delete:TABLE"
	for item, want := range map[string]failure.Code{"select:wallet": failure.UpgradeRequired, "selekt:wallet": failure.Invalid} {
		if err := AdviseUpgrade(failure.New(failure.Invalid, theirs, item)); !errors.Is(err, want) {
			t.Error(item, "gave", err)
		}
	}
}
