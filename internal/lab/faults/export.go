package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// export has two nodes write the strand to a file while it changes. Each file is judged as a read of its level.
func (f *fault) export() error {
	dir, err := os.MkdirTemp(f.options.Dir, "export")
	if err != nil {
		return err
	}
	for _, level := range []check.Level{check.Fresh, check.Stale} {
		m, path := f.aim(devnet.Storage, devnet.Device), filepath.Join(dir, string(level)+".db")
		f.note("%s, %s", m.name, level)
		op := f.request(m.node, check.Op{Kind: check.Read, Level: level}, func(ctx context.Context, op *check.Op) error {
			stamp, err := m.strand.Export(ctx, path, client.Level(level))
			if err != nil {
				return err
			}
			noteStamp(op, stamp)
			if op.State, err = queryFile(path, check.SelectState, stateIn); err != nil {
				return failure.New(failure.Invalid, "plain SQLite can't read the export: %v", err)
			}
			return nil
		})
		if op.Code != "" {
			continue
		}
		if verdict, err := queryFile(path, selectSoundness, func(row *sqlite3.Stmt) string { return row.ColumnText(0) }); verdict != "ok" {
			f.breach(check.Snapshot, "%s exported an unsound file: %s, %v", m.name, verdict, err)
		}
	}
	return os.RemoveAll(dir)
}

const selectSoundness = `SELECT CASE
	WHEN EXISTS(SELECT 1 FROM sqlite_schema WHERE name GLOB 'strand_private_*') THEN 'it has private tables'
	WHEN (SELECT count(*) != max(seq) + 1 FROM ledger) THEN 'its ledger has gaps'
	ELSE (SELECT group_concat(integrity_check) FROM pragma_integrity_check) END`

func stateIn(row *sqlite3.Stmt) check.State {
	return check.NewState(row.ColumnInt64(0), row.ColumnInt64(1), row.ColumnText(2))
}

// queryFile converts the first row that plain SQLite finds.
func queryFile[T any](path, query string, convert func(*sqlite3.Stmt) T) (result T, err error) {
	db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READONLY)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	row, _, err := db.Prepare(query)
	if err != nil {
		return result, err
	}
	if row.Step() {
		result = convert(row)
	}
	return result, errors.Join(row.Err(), row.Close())
}
