package roster

import (
	"fmt"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestNoNameCanPassForAnother(t *testing.T) {
	w := newWorld(t)
	for i, name := range []string{"Jos\u00e9", "Jose", "Ben", "Ali", "Ian", "Lan", "Mary Ann", "Carol Price", "دارا", "سارا", "Вера"} {
		w.ok(w.do(fmt.Sprint(i), Redeem(w.link("root", member("")), key(fmt.Sprint(i)), name)))
	}
	w.link("root", Offer{Kind: NewMember, Name: "Zo\u00eb"})
	l := w.link("root", member(""))
	for _, name := range []string{
		"Jose\u0301", "JOSE\u0301", "Ben\u2800", "B\ufe0fen", "Ben\u3164", "Be\u034fn", "\u0412\u0435n", "\uff22en", "AIi", "A\u04cfi", "A\u200cli", "Be\u200dn", "Mary\u2800Ann", "Zoe\u0308",
		"\u03f9arol Price", "Carol Pri\u03f2e", "Carol Pri\u0307ce", "Carol Pr\u0131\u0307ce",
	} {
		w.is(w.do("eve", Redeem(l, key("eve"), name)), failure.Invalid)
		w.refuses("root", Offer{Kind: NewMember, Name: name}, failure.Invalid)
	}
}

func TestNamesThatAlreadyLookAlikeFindNobody(t *testing.T) {
	var r Roster
	for id, name := range map[string]string{"1": "Jos\u00e9", "2": "Jose\u0301", "3": "Ben", "4": "Ben\u2800", "5": "Zo\u00eb", "6": "Amie"} {
		r.Members.Put(Member{ID: id, Name: name})
	}
	for who, want := range map[string]string{"Jos\u00e9": "invalid", "ben": "invalid", "2": "2", "Zoe\u0308": "5", "Arnie": "not_found"} {
		found, err := r.Find(who)
		got := found.Member
		if err != nil {
			got = string(failure.From(err).Code)
		}
		if got != want {
			t.Errorf("%+q finds %s, want %s", who, got, want)
		}
	}
}

func TestLinksThatPromisedNamesWhichLookAlikeStillWork(t *testing.T) {
	w := newWorld(t)
	first, second := w.link("root", Offer{Kind: NewMember, Name: "Amie"}), w.link("root", Offer{Kind: NewMember, Name: "other"})
	w.ok(w.writer.System(func(s programs.System) error { // as an earlier release allowed
		return s.Exec(`UPDATE strand_invitations SET name = 'Arnie' WHERE name = 'other'`)
	}))
	w.ok(w.redeem("amie", first))
	w.ok(w.redeem("arnie", second))
}

func TestANameMayHaveJoinersInsideIt(t *testing.T) {
	w := newWorld(t)
	for i, name := range []string{"نیک\u200cنام", "ප්\u200dරියා", "Ana 👩\u200d🌾", "അവന്\u200d"} {
		w.ok(w.do(fmt.Sprint(i), Redeem(w.link("root", member("")), key(fmt.Sprint(i)), name)))
	}
	for _, name := range []string{"\u200c", "\u200dEve", "Eve \u200c", "E\u200c\u200cve", "E\u200bve", "E\u202eve"} {
		w.refuses("root", Offer{Kind: NewMember, Name: name}, failure.Invalid)
	}
}
