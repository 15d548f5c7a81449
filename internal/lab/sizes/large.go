package sizes

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// wideRows are about 170 MB of messages, and maxPhotos of photoBytes are a day's.
const wideRows, maxPhotos, photoBytes = 400_000, 40, 2_000_000

// wideUpdate changes one byte in each of many rows.
func (r *run) wideUpdate() task {
	return task{
		func(ctx context.Context) error {
			_, err := r.db().Exec(ctx, "UPDATE message SET author = author % 60 + 60 WHERE id < ?", int64(wideRows))
			return err
		},
		r.expect(min(r.plain.messages, wideRows), "SELECT count(*) FROM message WHERE author >= 60"),
	}
}

// rebuildTable gives the messages a constraint, in the manual's way.
func (r *run) rebuildTable() task {
	return task{
		func(ctx context.Context) error {
			_, err := r.bed.StrandOn(r.device).Run(ctx, client.Transaction{SQL: `CREATE TABLE new(id INTEGER PRIMARY KEY, author INTEGER NOT NULL, body TEXT);
				INSERT INTO new SELECT id, author, body FROM message; DROP TABLE message; ALTER TABLE new RENAME TO message`})
			return err
		},
		r.expect(r.plain.messages, `SELECT count(*) FROM message, pragma_table_info('message') c WHERE c.name = 'author' AND c."notnull"`),
	}
}

// rebuildLedger does so to the very table that the payments fill, with its indexes. They get overloaded meanwhile.
func (r *run) rebuildLedger() task {
	script := []string{`CREATE TABLE new(id TEXT PRIMARY KEY, payer INTEGER NOT NULL, payee INTEGER NOT NULL, amount BIGINT NOT NULL CHECK(amount >= 0), at BIGINT NOT NULL);
		INSERT INTO new(rowid, id, payer, payee, amount, at) SELECT rowid, * FROM ledger; DROP TABLE ledger; ALTER TABLE new RENAME TO ledger`}
	for _, s := range economy.Schema() {
		if strings.HasPrefix(s.SQL, "CREATE INDEX") {
			script = append(script, s.SQL)
		}
	}
	return task{
		func(ctx context.Context) error {
			_, err := r.bed.StrandOn(r.device).Run(ctx, client.Transaction{SQL: strings.Join(script, ";")})
			return err
		},
		r.expect(r.plain.payments, `SELECT count(*) FROM ledger WHERE rowid <= 0 AND (SELECT sql LIKE '%CHECK%' FROM sqlite_schema WHERE name = 'ledger')`),
	}
}

// queuedPhotos fills the payers' outbox, lists it, and reads another table with it. Then it waits for them all.
func (r *run) queuedPhotos() task {
	photoCount := min(max(r.Strand.Megabytes/4, 1), maxPhotos)
	return task{func(ctx context.Context) (err error) {
		var last string
		photo, random := make([]byte, photoBytes), r.env.Random(5)
		for i := int64(0); i < photoCount && err == nil; i++ {
			for at := range photo {
				photo[at] = byte(random.Uint32())
			}
			last, err = r.embedded.Queue(ctx, []strandline.Statement{strandline.SQL("INSERT INTO scrap VALUES ('queued', ?, ?)", i, photo)})
		}
		err = errors.Join(err, r.time("queued_read", func() error {
			_, err := r.embedded.Query(ctx, strandline.SQL("SELECT count(*) FROM account"), strandline.WithQueued())
			return err
		}), r.time("outbox_list", r.listOutbox))
		if err == nil {
			_, err = r.embedded.Await(ctx, last)
		}
		return err
	}, r.expect(photoCount*photoBytes, "SELECT sum(length(body)) FROM scrap WHERE kind = 'queued'")}
}

func (r *run) listOutbox() error {
	writes, err := r.embedded.Outbox()
	if err != nil {
		return err
	}
	list, err := json.Marshal(writes)
	if len(list) >= photoBytes {
		r.verdict.Violate("the outbox's list takes %d bytes", len(list))
	}
	return err
}

// readBehind reads what doesn't change while the largest value crosses the network, and notes the longest that this takes.
func (r *run) readBehind() task {
	write := r.blobs("read-behind", load.HTTP{DB: r.db()}, 1, largeBlobBytes)
	return task{func(ctx context.Context) (err error) {
		ended := make(chan error, 1)
		go func() { ended <- write.work(ctx) }()
		for behind := false; err == nil && (len(ended) == 0 || behind); load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
			var result *strandline.Result
			began := time.Now()
			if result, err = r.embedded.Query(ctx, strandline.SQL("SELECT count(*) FROM account")); err == nil {
				behind, r.Ms["slowest_read_behind"] = result.Behind, max(r.Ms["slowest_read_behind"], time.Since(began).Milliseconds())
			}
		}
		r.log.Printf("the slowest read took %d ms", r.Ms["slowest_read_behind"])
		return errors.Join(err, <-ended)
	}, write.check}
}

// timeRestore follows the audit, since it takes back the payments that are made meanwhile.
func (r *run) timeRestore(ctx context.Context) (err error) {
	if slices.Contains(r.Scenario.Chores, "restore") {
		r.Strand.Chores["restore"], err = r.timeChore(ctx, "restore")
	}
	return err
}

// restore exports the strand, and deletes one old payment in 10,000. Its task puts those back.
func (r *run) restore(ctx context.Context) (task, error) {
	admin, path := r.bed.StrandOn(r.bed.Admin()), filepath.Join(r.env.Dir, "restored.db")
	_, err := admin.Export(ctx, path, client.Fresh)
	if err == nil {
		err = r.exec("DELETE FROM ledger WHERE rowid IN (SELECT -value FROM generate_series(0, -(SELECT min(rowid) FROM ledger), 10000))")(ctx)
	}
	return task{func(ctx context.Context) error {
		_, err := admin.Restore(ctx, path)
		return errors.Join(err, os.Remove(path))
	}, r.expect(r.plain.payments, "SELECT count(*) FROM ledger WHERE rowid <= 0")}, err
}

// received returns the bytes that the device has been sent, once its replica is current.
func (r *run) received(ctx context.Context) (int64, error) {
	if err := r.readFresh(ctx, r.device); err != nil {
		return 0, err
	}
	metrics, err := r.device.Client().Metrics(ctx)
	if err != nil {
		return 0, err
	}
	return rig.Metric(metrics, "strandline_mesh_received_bytes_total")
}
