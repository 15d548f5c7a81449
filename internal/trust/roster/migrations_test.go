package roster

import (
	"testing"

	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

func TestAMigrationIsKnownToHaveRunThoughNoStepListsIt(t *testing.T) {
	place := func(version int64) migration.Place { return migration.Place{Version: version, Number: 10 * version} }
	for _, later := range []int64{0, 1, 2 * maxMigrationSteps} {
		m, last := Migrations{Last: place(3)}, 3+later // as an earlier release leaves it
		for version := int64(4); version <= last; version++ {
			m.step(uint64(100+version), place(version))
		}
		m.restore(1000, 1)
		var saved rosterpb.Settings
		m.save(&saved)
		m.load(&saved)
		for version := int64(1); version <= last+1; version++ {
			replacement := migration.Place{Version: version, Number: 10*last + 1}
			if m.hasRun(place(version)) != (version <= last) || m.hasRun(replacement) {
				t.Errorf("of %d migrations, it has run version %d: %t, and its replacement: %t", last, version, m.hasRun(place(version)), m.hasRun(replacement))
			}
		}
	}
}

func TestAFileThatMovedUpAPlaceHasNotRunThere(t *testing.T) {
	for _, c := range []struct{ last, moved migration.Place }{
		{migration.Place{Version: 3, Number: 30}, migration.Place{Version: 2, Number: 30}},
		{migration.Place{Version: 9, Number: 9}, migration.Place{Version: 2, Number: 3}},
	} {
		if m := (Migrations{Last: c.last}); m.hasRun(c.moved) {
			t.Errorf("%v is said to have run before %v", c.moved, c.last)
		}
	}
}

func TestAMigrationIsKnownToHaveRunThoughARestoreTookTheCountBelowIt(t *testing.T) {
	m, again := Migrations{Last: migration.Place{Version: 3, Number: 30}}, migration.Place{Version: 2, Number: 40}
	m.step(1, again)
	for range maxMigrationSteps {
		m.step(2, migration.Place{Version: 1, Number: 10})
	}
	if !m.hasRun(again) || !m.hasRun(migration.Place{Version: 3, Number: 30}) {
		t.Error("the floor is", m.floor)
	}
}
