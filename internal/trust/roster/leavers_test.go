package roster

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

func TestStorageIsTakenFromAStrandWithAHistoryOnlyAsItWasChecked(t *testing.T) {
	w := newWorld(t)
	for i, name := range []string{"ada", "ben", "cy"} {
		w.join(name, "read,storage")
		w.ok(w.do(name, TakeSeat(uint64(100+i), nil)))
	}
	unseat := func(name string) []byte { return Unseat(device(name).String()) }
	w.ok(w.do("root", unseat("cy")))
	w.ok(w.do("root", KeepChangelog(24*time.Hour)))
	checked := w.roster()
	w.is(w.do("root", unseat("ada")), failure.UpgradeRequired)
	w.is(w.do("root", IfStorageIs(nil, unseat("ada"))), failure.Conflict)
	w.ok(w.do("root", IfStorageIs(checked, unseat("ada"))))
	w.is(w.do("root", IfStorageIs(checked, unseat("ben"))), failure.Conflict)
	w.ok(w.do("root", IfStorageIs(w.roster(), unseat("ben"))))
}
