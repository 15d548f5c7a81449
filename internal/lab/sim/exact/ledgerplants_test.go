package exact

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var runsLedgerPlants = flag.Bool("ledger-plants", false, "build and run the ledger's model and the tests of visits with each of their bugs, which takes minutes")

const (
	ledgerDir = "internal/commit/ledger/"
	placing   = "	madeAfter, next = q.byPosition(tx, isLast && !q.MayPrecedeLeap(tx, forgettings.Horizon()))\n"
	isRecent  = " && tx.GetQueuedMs()/1000 >= forgettings.Horizon().SpentBy { return Present, next }\n"
)

var (
	takesNewerExports  = edit{"internal/commit/sequencer/restores.go", "case file.Waived || err != nil:", "case true:"}
	commitsBeforeProof = edit{ledgerDir + "place.go", "return madeAfter < horizon.LeaptTo &&", "return false && madeAfter < horizon.LeaptTo &&"}
	guessesNothing     = edit{ledgerDir + "place.go", "return hasCommitted || file.Reach != Present && madeAfter < file.Reach", "return hasCommitted && false"}
)

// ledgerPlants are bugs that releases have had, and mistakes that the rules invite, with what the ledger's model must say of each.
var ledgerPlants = map[string]struct {
	finding string
	edits   []edit
}{
	"restore-brings-rows-without-keys": {"a write ran twice", []edit{takesNewerExports}},
	"export-holds-back-later-writes":   {"a write that never ran is in doubt", []edit{takesNewerExports}},
	"export-doubts-standing-writes":    {"a payment that stands is in doubt", []edit{takesNewerExports}},
	"standing-payment-is-rejected":     {"a payment that stands is called rejected", []edit{takesNewerExports, guessesNothing}},
	"waived-restore-runs-queues-again": {"a write ran twice", []edit{guessesNothing}},
	"fast-clock-dates-a-write":         {"a write ran twice", []edit{{ledgerDir + "place.go", placing, placing + "if tx.GetWaitedMs() != 0" + isRecent}}},
	"paused-machine-dates-a-write":     {"a write ran twice", []edit{{ledgerDir + "place.go", placing, placing + "if tx.GetQueuedMs() != 0 && tx.GetWaitedMs() == 0" + isRecent}}},
	"own-commit-places-a-backlog":      {"a write ran twice", []edit{{ledgerDir + "place.go", "min(known, q.NextMadeAfter)", "known"}}},
	"lost-commit-places-a-backlog":     {"a write ran twice", []edit{{ledgerDir + "place.go", "max(q.LatestCommit, q.Forked)", "q.LatestCommit"}}},
	"rollback-places-an-old-phone":     {"a write ran twice", []edit{{ledgerDir + "place.go", "!f.IsShownBy(madeAfter) {", "(!f.Inherited || tx.GetQueuedMs() != 0 && tx.GetQueuedMs()/1000 < f.SpentBy) {"}, commitsBeforeProof}},
	"rollback-hides-its-own-commit":    {"a write ran twice", []edit{commitsBeforeProof}},
	"own-clock-places-an-upgraded-one": {"a write ran twice", []edit{{ledgerDir + "place.go", "tx.GetWaitedMs() == 0 && ", ""}}},
	"upgrade-is-no-forgetting":         {"a write ran twice", []edit{{ledgerDir + "upgrade.go", "now.Sub(r.Founded()) < life", "true"}}},
	"expired-key-swallows-a-write":     {"an old commit swallowed a new write", []edit{{ledgerDir + "ledger.go", " || row.Expiry <= f.Now.Unix()", ""}}},
	"keys-free-themselves":             {"a write ran twice", []edit{{ledgerDir + "book.go", "time.Unix(t.Forgettings.Horizon().SpentBy, 0)", "t.Now"}}},
	"standing-order-drops-at-once":     {"a write ran twice", []edit{{ledgerDir + "book.go", "t.Forgettings.Horizon().SpentBy", "t.Forgettings.Latest().SpentBy"}}},
	"reused-key-hides-a-payment":       {"a payment that stands is called rejected", []edit{{ledgerDir + "book.go", "len(f.Key.Rows) > 0", "false"}}},
}

func TestTheLedgersModelCatchesEachPlantedBug(t *testing.T) {
	for name, plant := range ledgerPlants {
		t.Run(name, func(t *testing.T) { expectCatch(t, plant.edits, ledgerDir, "^TestAWriteRunsAtMostOnce", plant.finding) })
	}
}

// expectCatch demands that some tests of a package fail with a finding, once the edits have been made.
func expectCatch(t *testing.T, edits []edit, dir, tests, finding string) {
	t.Helper()
	root, err := filepath.Abs("../../../..")
	if err != nil {
		t.Fatal(err)
	}
	edited := map[string]string{}
	if err := apply(edited, root, edits); err != nil {
		t.Fatal(err)
	}
	if !*runsLedgerPlants {
		t.Skip("it fits the source, and -ledger-plants runs it")
	}
	t.Parallel()
	overlay, err := writeOverlay(t.TempDir(), edited)
	if err != nil {
		t.Fatal(err)
	}
	model := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", tests, "./"+dir)
	model.Dir = root
	out, err := model.CombinedOutput()
	if strings.Contains(string(out), "[build failed]") {
		t.Fatalf("the tests were not built:\n%.2000s", out)
	}
	if t.Logf("found %d times", strings.Count(string(out), finding)); err == nil || !strings.Contains(string(out), finding) {
		t.Errorf("the tests did not find that %s:\n%.2000s", finding, out)
	}
}
