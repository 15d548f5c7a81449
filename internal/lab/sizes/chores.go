package sizes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Chores lists what can be done among payments. Another member than the payer does each, except own-blobs and queued-photos.
var Chores = []string{
	"blobs", "own-blobs", "large-blobs", "live-queries", "index-ledger", "bulk", "script", "runaway", "runaway-read", "export", "join",
	"read-behind", "queued-photos", "wide-update", "rebuild-table", "rebuild-ledger", "add-column", "create-index", "drop-table", "undo", "restore",
}

const (
	blobCount, blobBytes           = 5, 4 << 20
	largeBlobCount, largeBlobBytes = 2, 10e6
	bulkRows                       = 100_000
	endless                        = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) "
)

// Chore is how long one took, and what the payers saw meanwhile.
type Chore struct {
	Ms int64 `json:"ms"`
	// ClearedMs includes the clearing of the pages that a large migration has replaced.
	ClearedMs int64 `json:"cleared_ms"`
	// Refusal is the stated limit that stopped it.
	Refusal string `json:"refusal,omitempty"`
	load.Beside
	// VoterCPUUs is the three voters' CPU time for each payment.
	VoterCPUUs     float64 `json:"voter_cpu_us"`
	LeaderMemoryMB int64   `json:"leader_memory_mb"`
	// DeviceKB is what a member with a copy was sent for it, and for the payments meanwhile.
	DeviceKB int64 `json:"device_kb"`
}

// paymentsP99Ms is the wait that payments must keep beside each of judgedChores.
const paymentsP99Ms = 250

var judgedChores = []string{"create-index", "index-ledger", "live-queries", "large-blobs"}

// task is a chore's work, and then the check of what it did.
type task struct {
	work, check func(context.Context) error
}

func (r *run) db() *client.DB { return r.device.Client().DB(r.bed.Strand(), client.Fresh) }

func (r *run) exec(sql string) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := r.db().Exec(ctx, sql)
		return err
	}
}

// expect makes a check that a query gives one number, on the replica that didn't do the chore.
func (r *run) expect(want int64, sql string, args ...any) func(context.Context) error {
	return func(ctx context.Context) error {
		var rows [][]any
		err := insist(ctx, func() (err error) {
			rows, err = load.Embedded{Strand: r.embedded}.Query(ctx, load.Statement{SQL: sql, Args: args})
			return err
		})
		if got, wrong := load.Scalar(rows); err == nil && (wrong != nil || got != want) {
			r.verdict.Violate("%s gave %v, not %d", sql, rows, want)
		}
		return err
	}
}

func (r *run) task(name string) task {
	switch name {
	case "blobs":
		return r.blobs(name, load.HTTP{DB: r.db()}, blobCount, blobBytes)
	case "large-blobs":
		return r.blobs(name, load.HTTP{DB: r.db()}, largeBlobCount, largeBlobBytes)
	case "live-queries":
		return task{r.watch, nothing}
	case "index-ledger": // the very table that the payments fill
		return task{
			r.exec("CREATE UNIQUE INDEX ledger_amount ON ledger(amount, at, substr(id, -6))"),
			r.expect(0, `SELECT (SELECT sum(amount + rowid) FROM ledger INDEXED BY ledger_amount WHERE amount >= 0) -
				(SELECT sum(amount + rowid) FROM ledger NOT INDEXED)`),
		}
	case "own-blobs":
		return r.blobs(name, load.Embedded{Strand: r.embedded}, blobCount, blobBytes)
	case "bulk", "script":
		return r.bulk(name)
	case "runaway":
		return task{r.exec(endless + "INSERT INTO scrap(kind) SELECT 'runaway' FROM n WHERE i = 1 OR i < 0"), r.unfinished}
	case "runaway-read":
		return task{func(ctx context.Context) error {
			_, err := r.device.Client().DB(r.bed.Strand(), client.Remote).Exec(ctx, endless+"SELECT max(i) FROM n")
			return err
		}, r.unfinished}
	case "export":
		return r.export()
	case "join":
		return r.join()
	case "rebuild-ledger":
		return r.rebuildLedger()
	case "read-behind":
		return r.readBehind()
	case "queued-photos":
		return r.queuedPhotos()
	case "wide-update":
		return r.wideUpdate()
	case "rebuild-table":
		return r.rebuildTable()
	case "add-column":
		return task{r.exec("ALTER TABLE message ADD COLUMN seen INTEGER DEFAULT 1"), r.expect(1, "SELECT seen FROM message WHERE id = 0")}
	case "create-index":
		return task{
			r.exec("CREATE INDEX message_author ON message(author)"),
			r.expect(r.plain.messages, "SELECT count(*) FROM message INDEXED BY message_author WHERE author >= 0"),
		}
	case "drop-table":
		return task{r.exec("DROP TABLE message"), r.expect(0, "SELECT count(*) FROM sqlite_schema WHERE tbl_name = 'message'")}
	default:
		return task{nothing, nothing}
	}
}

func nothing(context.Context) error { return nil }

func (r *run) unfinished(context.Context) error {
	r.verdict.Violate("a statement that never ends gave an answer")
	return nil
}

// blobs commits incompressible values, one a second.
func (r *run) blobs(kind string, db load.DB, count, size int) task {
	var seed [32]byte
	copy(seed[:], fmt.Sprint(kind, r.env.Seed))
	all := make([]byte, count*size)
	_, _ = rand.NewChaCha8(seed).Read(all) // never fails
	return task{func(ctx context.Context) error {
		for i := range count {
			next := time.Now().Add(min(time.Second, r.Watch/time.Duration(count)))
			insert := load.Statement{SQL: "INSERT INTO scrap VALUES (?, ?, ?)", Args: []any{kind, int64(i), all[i*size:][:size]}}
			if err := db.Batch(ctx, []load.Statement{insert}); err != nil {
				return err
			}
			load.SleepUntil(ctx, next)
		}
		return nil
	}, func(ctx context.Context) error {
		reply, err := r.db().Exec(ctx, "SELECT body FROM scrap WHERE kind = ? ORDER BY n", kind)
		var stored []byte
		for _, row := range reply.Rows() {
			blob, _ := row[0].([]byte)
			stored = append(stored, blob...)
		}
		if err == nil && !bytes.Equal(stored, all) {
			r.verdict.Violate("the %s came back changed", kind)
		}
		return err
	}}
}

// bulk inserts many rows in one transaction: as one statement with arguments over HTTP, or as a script on the command line.
func (r *run) bulk(kind string) task {
	random := r.env.Random(3)
	words, inserts := newVocabulary(random), make([]load.Statement, bulkRows)
	var script strings.Builder
	for i := range inserts {
		inserts[i] = load.Statement{SQL: "INSERT INTO scrap VALUES (?, ?, ?)", Args: []any{kind, int64(i), words.text(random, 50)}}
		script.WriteString(inline(inserts[i]) + ";\n")
	}
	return task{func(ctx context.Context) error {
		if kind == "bulk" {
			return load.HTTP{DB: r.db()}.Batch(ctx, inserts)
		}
		_, err := r.command(ctx, client.Fresh, script.String())
		return err
	}, r.expect(bulkRows*(bulkRows-1)/2+bulkRows*50, "SELECT sum(n + length(body)) FROM scrap WHERE kind = ?", kind)}
}

// join has one more device copy the strand, onto the disk that the voters use.
func (r *run) join() task {
	var p *devnet.Process
	return task{func(ctx context.Context) (err error) {
		if p, err = r.bed.Add(ctx, devnet.Device); err != nil {
			return err
		}
		return r.bed.Join(ctx, p)
	}, func(ctx context.Context) error { return r.readFresh(ctx, p) }}
}

// export has the leader write a file, which must hold the old data and balance.
func (r *run) export() task {
	path := filepath.Join(r.env.Dir, "export.db")
	return task{func(ctx context.Context) error {
		leader, err := r.bed.Leader(ctx)
		if err == nil {
			_, err = r.bed.StrandOn(leader).Export(ctx, path, client.Fresh)
		}
		return err
	}, func(context.Context) error {
		db, err := sqlite3.Open(path)
		if err != nil {
			return err
		}
		file := &plain{db: db, statements: map[string]*sqlite3.Stmt{}}
		rows, err := file.query(`SELECT (SELECT count(*) FROM ledger WHERE rowid <= 0) + (SELECT sum(balance) FROM account)`)
		if got, _ := load.Scalar(rows); err == nil && got != r.plain.payments {
			r.verdict.Violate("the export's old payments and balances add up to %d, not %d", got, r.plain.payments)
		}
		return errors.Join(err, file.close(), os.Remove(path))
	}}
}

func (r *run) timePayments(ctx context.Context) error {
	c, err := r.timeChore(ctx, "payments")
	r.Payments = append(r.Payments, c)
	return err
}

func (r *run) timeChores(ctx context.Context) error {
	if err := r.exec("CREATE TABLE scrap(kind TEXT, n INTEGER, body)")(ctx); err != nil {
		return err
	}
	for _, name := range r.Scenario.Chores {
		if name == "restore" {
			continue
		}
		c, err := r.timeChore(ctx, name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r.Strand.Chores[name] = c
	}
	for _, p := range r.bed.Nodes() {
		if err := r.readFresh(ctx, p); err != nil {
			return err
		}
	}
	_, verdict, err := load.Audit{Economy: economy, Records: r.payers.Journal.Records()}.Replicas(ctx, append(r.bed.DBs(r.bed.Nodes()...), r.payers.Devices...))
	r.verdict.Add(verdict)
	return err
}

func (r *run) timeChore(ctx context.Context, name string) (c Chore, err error) {
	leader, err := r.bed.Leader(ctx)
	if err != nil {
		return c, err
	}
	t := r.task(name)
	switch name {
	case "undo":
		t, err = r.undo(ctx)
	case "restore":
		t, err = r.restore(ctx)
	}
	before, uncounted := r.received(ctx)
	if err := errors.Join(err, uncounted); err != nil {
		return c, err
	}
	spent := r.voterCPU()
	defer r.profile(ctx, leader, name)()
	c.Beside, err = r.payers.During(ctx, r.Watch, func() error {
		load.SleepUntil(ctx, time.Now().Add(r.Watch/10))
		began := time.Now()
		err := t.work(ctx)
		c.Ms = time.Since(began).Milliseconds()
		if err == nil {
			err = r.awaitClearing(ctx, leader)
		}
		c.ClearedMs = time.Since(began).Milliseconds()
		return err
	})
	c.VoterCPUUs = load.Ratio((r.voterCPU() - spent).Microseconds(), int64(c.Offered))
	c.LeaderMemoryMB = rig.PeakMemory(leader.PID()) / 1e6
	if errors.Is(err, failure.TooLarge) {
		c.Refusal, err = err.Error(), nil
	} else if err == nil {
		err = insist(ctx, func() error { return t.check(ctx) }) // a device may lag behind a slow relay
	}
	after, uncounted := r.received(ctx)
	c.DeviceKB, err = (after-before)/1000, errors.Join(err, uncounted)
	r.log.Printf("%s: %d ms, cleared at %d; payments p50 %.1f, p99 %.1f, max %.0f ms, misses %v, %.0f µs of CPU; worst sync %d ms; leader's peak %d MB; %d kB to a device %s",
		name, c.Ms, c.ClearedMs, c.P50Ms, c.P99Ms, c.MaxMs, c.Misses, c.VoterCPUUs, c.WorstSyncMs, c.LeaderMemoryMB, c.DeviceKB, c.Refusal)
	return c, err
}

func (r *run) awaitClearing(ctx context.Context, leader *devnet.Process) error {
	for {
		if status, err := r.bed.StrandOn(leader).Status(ctx); err != nil || status.Migration == nil {
			return err
		}
		load.SleepUntil(ctx, time.Now().Add(100*time.Millisecond))
	}
}

func (r *run) voterCPU() (total time.Duration) {
	for _, p := range r.bed.Processes(devnet.Storage) {
		total += rig.UsageOf(p.PID()).CPU
	}
	return total
}

// profile starts a CPU profile if they are wanted, and returns a function that waits for it.
func (r *run) profile(ctx context.Context, p *devnet.Process, name string) (wait func()) {
	var done sync.WaitGroup
	if r.Profiles != "" {
		done.Go(func() {
			profile, err := p.Client().Profile(ctx, fmt.Sprintf("profile?seconds=%d", max(int(r.Watch.Seconds()), 1)))
			if err == nil {
				err = os.WriteFile(filepath.Join(r.Profiles, fmt.Sprintf("%s-%d-mb.prof", name, r.Strand.Megabytes)), profile, 0o644)
			}
			if err != nil {
				r.log.Print("warning: ", err)
			}
		})
	}
	return done.Wait
}
