package light

import (
	"context"

	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Migrate commits those of an application's migrations that the strand lacks. See [migration.Apply].
func (d *Device) Migrate(ctx context.Context, files []migration.File) (version int64, applied []string, _ error) {
	list, err := migration.Parse(files)
	if err != nil {
		return 0, nil, err
	}
	return migration.Apply(ctx, migrating{d}, list)
}

// migrating is a device as a [migration.Strand].
type migrating struct{ *Device }

func (d migrating) Progress(ctx context.Context) (had migration.Progress, _ error) {
	reply, err := d.Read(ctx, programs.Statement{SQL: migration.VersionQuery})
	if err != nil {
		return had, err
	}
	r, _, err := d.contact.Remote.AskOutline(ctx, false)
	if err != nil {
		return had, err
	}
	version, _ := reply.Results[0].Rows[0][0].(int64)
	return r.Migrations.Progress(version), nil
}

func (d migrating) Commit(ctx context.Context, program []byte) error {
	_, err := d.contact.Submitter.Submit(ctx, txn.Request{Program: program})
	return err
}
