package faults

import (
	"context"
	"fmt"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/check"
)

// The archive is a table of over 32 MiB, so that a rebuild or restore of it goes by stages. Each row counts its rebuilds.
const (
	archiveRows    = 9000
	archiveColumns = `(id INTEGER PRIMARY KEY, rebuilds INT NOT NULL, hash BLOB, bytes BLOB)`
	rebuildArchive = `CREATE TABLE rebuilt_archive` + archiveColumns + `;
		INSERT INTO rebuilt_archive SELECT id, rebuilds + 1, hash, bytes FROM archive;
		DROP TABLE archive; ALTER TABLE rebuilt_archive RENAME TO archive`
	selectArchive = `SELECT sum(hash = sha256(bytes)), min(rebuilds), max(rebuilds), (SELECT user_version FROM pragma_user_version)
		FROM generate_series(?, ?, ?) CROSS JOIN archive ON id = value`
	// troubledFor is how long faults go on around such a change.
	troubledFor = 3 * longestFault
)

func (f *fault) createArchive() bool {
	const rowsPerWrite = 1000
	ok := f.administer("the archive", client.SQL(`CREATE TABLE archive`+archiveColumns))
	for first := 0; first < archiveRows && ok; first += rowsPerWrite {
		ok = f.administer(fmt.Sprint("the archive from ", first),
			client.SQL(`INSERT INTO archive SELECT value, 0, NULL, randomblob(3900) FROM generate_series(?, ?)`, first, first+rowsPerWrite-1),
			client.SQL(`UPDATE archive SET hash = sha256(bytes) WHERE id >= ?`, first))
	}
	for _, n := range f.nodes() { // from here on even a stale read must find it all
		ok = ok && f.await(f.ctx, check.Converges, n.name+" to get the archive", func(ctx context.Context) error { _, err := f.catchUp(ctx, n); return err })
	}
	return ok
}

// migrateLarge rebuilds the archive again and again while users pay, every node reads it, and nodes fail.
// Two devices race to run each migration.
func (f *fault) migrateLarge() error {
	return f.aside(cast{voters: 3, devices: 1}, func(f *fault) error {
		if !f.createArchive() {
			return nil
		}
		f.loadLightly(f.session)
		stop := f.inspectArchive("archive", func(rebuilds int64) int64 { return rebuilds })
		var files []strandline.Migration
		var err error
		for len(files) < 4 && err == nil && !f.stopped() {
			files = append(files, strandline.Migration{Name: fmt.Sprintf("%04d_rebuild.sql", len(files)+1), SQL: rebuildArchive})
			err = f.amidFor(troubledFor, func() {
				f.wait(0, longestFault/2)
				_ = each([]*node{f.admin().node, oneOf(f.random, f.nodes()...)}, func(n *node) error {
					f.step(n, "archive", int64(len(files)), func(ctx context.Context) (uint64, error) {
						_, err := n.strand.Migrate(ctx, files)
						return 0, err
					})
					return nil
				})
				f.note("rebuild %d has committed", len(files))
				f.wait(0, longestFault/2) // while the old pages are cleared
			})
		}
		stop()
		f.auditHistory(f.session)
		return err
	})
}

// inspectArchive has every node sample the archive until stop, and then read all of it.
// version says which of the subject's a count of rebuilds is.
func (f *fault) inspectArchive(subject string, version func(rebuilds int64) int64) (stop func()) {
	inspect := func(n *node, level check.Level, first, stride int64) check.Op {
		return f.request(n, check.Op{Kind: check.Sight, Subject: subject, Level: level}, func(ctx context.Context, op *check.Op) error {
			reply, err := n.strand.Run(ctx, client.Transaction{SQL: selectArchive, Args: []any{first, int64(archiveRows - 1), stride}, Read: client.Level(level)})
			if err != nil {
				return err
			}
			var sound, least, most, counted int64
			op.Position, op.Count, op.Message = reply.Position, check.Torn, fmt.Sprint(reply.Rows)
			if scan(reply.Rows, &sound, &least, &most, &counted) == nil && sound == archiveRows/stride && least == most && most == counted {
				op.Count = version(most)
			}
			return nil
		})
	}
	var tasks []func(context.Context)
	for _, n := range f.nodes() {
		random := f.branch()
		tasks = append(tasks, func(ctx context.Context) {
			const stride = 150
			inspect(n, oneOf(random, check.Fresh, check.Stale, check.Stale, check.Remote), random.Int64N(stride), stride)
			sleep(ctx, between(random, 0, 2*pollInterval))
		})
	}
	stopSampling := f.repeatedly(tasks...)
	return func() {
		stopSampling()
		for _, n := range f.nodes() {
			f.await(f.ctx, check.Converges, n.name+" to read the archive", func(context.Context) error { return failureOf(inspect(n, check.Stale, 0, 1)) })
		}
	}
}

// restoreLarge is restoreExport with every row of the archive to take back.
func (f *fault) restoreLarge() error {
	return f.aside(cast{voters: 3, devices: 1}, func(f *fault) error {
		if !f.createArchive() {
			return nil
		}
		rebuild := func(round int) {
			f.administer(fmt.Sprint("rebuild ", round), client.SQL(`ALTER TABLE archive RENAME TO old_archive`), client.SQL(`CREATE TABLE archive`+archiveColumns),
				client.SQL(`INSERT INTO archive SELECT id, 1, hash, bytes FROM old_archive`), client.SQL(`DROP TABLE old_archive`), client.SQL(`PRAGMA user_version = 1`))
		}
		return f.restoreInRounds(2, troubledFor, rebuild, func(path string) check.Op {
			step := check.Op{Kind: check.Step, Node: f.admin().name, Subject: "restore", Count: 1, Start: f.now()}
			defer f.inspectArchive(step.Subject, func(rebuilds int64) int64 { return 1 - rebuilds })()
			restored := f.restore(path, stepLimit)
			if step.Position, step.End = restored.Position, restored.End; !f.stopped() {
				f.Add(step)
			}
			f.wait(time.Second, 2*time.Second)
			return restored
		})
	})
}
