package cli

import (
	"fmt"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/sql/migration"
)

const (
	// partBytes of SQL fit in one request, however much of it JSON escapes.
	partBytes = 8 << 20
)

// migrateInParts sends a folder in as many requests as it needs, and gives each strand's results up to its first failure.
func migrateInParts(files []strandline.Migration, send func([]strandline.Migration) ([]strandline.Migrated, error)) ([]strandline.Migrated, error) {
	ordered, err := migration.Parse(files)
	if err != nil {
		return nil, err
	}
	byName := map[string]strandline.Migration{}
	for _, file := range files {
		byName[file.Name] = file
	}
	var part []strandline.Migration
	results, size := []strandline.Migrated{}, 0
	for _, m := range ordered {
		part, size = append(part, byName[m.Name]), size+len(byName[m.Name].SQL)
		if size < partBytes && len(part) < len(ordered) {
			continue
		}
		more, err := send(part)
		if err != nil && len(results) > 0 {
			return nil, withHint(err, fmt.Sprintf("The folder went in parts of %d MiB, and what the earlier ones applied stays. It is safe to repeat.", partBytes>>20))
		} else if err != nil {
			return nil, err
		}
		results, size = addResults(results, more), 0
		for i := range part {
			part[i].SQL = migration.SentEarlier
		}
	}
	return results, nil
}

func addResults(results, more []strandline.Migrated) []strandline.Migrated {
	earlier := len(results)
	for _, r := range more {
		switch i := slices.IndexFunc(results[:earlier], func(e strandline.Migrated) bool { return e.Strand == r.Strand }); {
		case i < 0:
			results = append(results, r)
		case results[i].Code == "":
			r.Applied = append(results[i].Applied, r.Applied...)
			results[i] = r
		}
	}
	return results
}
