package cli

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/strandline/strandline"
)

func TestALargeFolderOfMigrationsGoesInParts(t *testing.T) {
	_, strand, _ := openBehindProxy(t, new(atomic.Int32))
	var files []strandline.Migration
	for i := 20; i > 0; i-- {
		files = append(files, strandline.Migration{Name: fmt.Sprint(i, ".sql"), SQL: fmt.Sprintf("/*%s*/ INSERT INTO t VALUES (%d)", strings.Repeat("x", 1e6), i)})
	}
	results, err := migrateInParts(files, func(part []strandline.Migration) ([]strandline.Migrated, error) {
		if size := len(fmt.Sprint(part)); size > 10<<20 {
			t.Errorf("a part has %d bytes", size)
		}
		done, err := strand.Migrate(t.Context(), part)
		return []strandline.Migrated{done}, err
	})
	if err != nil || len(results) != 1 || len(results[0].Applied) != 20 || results[0].Version != 20 {
		t.Errorf("got %+v, %v", results, err)
	}
}
