package faults

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/lab/check"
)

// followHistory has a consumer rebuild a strand's tables from its change feed, while users pay, nodes fail and a voter is
// replaced. Wherever an export was taken meanwhile, the consumer's tables and a later export at that position must equal it.
func (f *fault) followHistory() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		admin, taken := f.admin(), map[strandline.Position]rowSet{}
		path := admin.process.Data + ".export"
		defer os.Remove(path)
		export := func() (at strandline.Position) {
			f.await(f.ctx, check.Converges, "an export", func(ctx context.Context) error {
				stamp, err := admin.strand.Export(ctx, path, client.Fresh)
				if at = stamp.Position; err == nil {
					taken[at], err = rowsIn(path)
				}
				return err
			})
			return at
		}
		f.await(f.ctx, check.Converges, "a history", func(ctx context.Context) error {
			_, err := admin.strand.KeepHistory(ctx, 24*time.Hour)
			return err
		})
		start := export()
		feed := f.consume(admin.strand, start)
		defer feed.stop()
		f.loadLightly(f.session)
		exportOften := func() {
			for i := 0; i < 10 && !f.stopped(); i++ {
				f.wait(0, 3*time.Second)
				export()
			}
		}
		if err := errors.Join(f.amid(exportOften), f.replaceVoter(), f.amid(exportOften)); err != nil || f.stopped() {
			return err
		}
		f.auditHistory(f.session)
		f.await(f.ctx, check.Converges, "a last commit", func(ctx context.Context) error { // or the strand might end at a leap, which no feed shows
			_, err := admin.client.DB(f.strand, client.Fresh).Exec(ctx, "CREATE VIEW last_"+rand.Text()+" AS SELECT 1")
			return err
		})
		end := export()
		if !f.await(f.ctx, check.Converges, "the feed to reach the end", func(context.Context) error { return feed.reached(end) }) {
			return nil
		}
		commits := feed.stop()
		leaps, err := leapsIn(f.options.Dir)
		if err != nil {
			return err
		}
		f.checkFeed(commits, start, taken, leaps)
		for at, want := range taken {
			f.await(f.ctx, check.Converges, fmt.Sprint("an export at position ", at), func(ctx context.Context) error {
				if _, err := admin.strand.ExportAt(ctx, path, at); err != nil {
					return f.unlessGone(err)
				}
				got, err := rowsIn(path)
				if err == nil && !maps.Equal(got, want) {
					f.breach(check.Snapshot, "the export at position %d differs from the one that was taken there", at)
				}
				return err
			})
		}
		f.note("%d commits and %d exports were compared, beside %d leaps", len(commits), len(taken), len(leaps))
		return nil
	})
}

// unlessGone objects if a part of the history is said to be gone, and returns any other error.
func (f *fault) unlessGone(err error) error {
	if errors.Is(err, failure.HistoryGone) {
		f.breach(check.Durable, "the history was to be kept, but: %v", err)
		return nil
	}
	return err
}

// leaps maps the position at which a leap ended to that from which it began. Ends go by the microsecond, so no two are alike.
type leaps map[strandline.Position]strandline.Position

var loggedLeap = regexp.MustCompile(`the positions leap.* from=(\d+) to=(\d+)`)

// leapsIn goes by the leaders' logs, since the feed's own account of its gaps is what is to be checked.
func leapsIn(dir string) (leaps, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*.log"))
	found := leaps{}
	for _, path := range paths {
		log, unread := os.ReadFile(path)
		err = errors.Join(err, unread)
		for _, match := range loggedLeap.FindAllSubmatch(log, -1) {
			from, _ := strconv.ParseUint(string(match[1]), 10, 64) // they are digits
			to, _ := strconv.ParseUint(string(match[2]), 10, 64)
			found[to] = from
		}
	}
	return found, err
}

// bridge reports whether leaps alone lead from one position to another.
func (l leaps) bridge(from, to strandline.Position) bool {
	for to > from && l[to] != 0 {
		to = l[to]
	}
	return to == from
}

func (f *fault) checkFeed(commits []jsonapi.Commit, start strandline.Position, taken map[strandline.Position]rowSet, leaps leaps) {
	rebuilt, at := maps.Clone(taken[start]), start
	for _, commit := range commits {
		reboot := f.firstReboot.Load()
		mayLeap := reboot != nil && commit.Time.After(reboot.Add(-time.Second)) // the strand's time is a lower bound
		if mayLeap && leaps.bridge(at, commit.Position-1) {
			at = commit.Position - 1
		}
		at++
		switch err := rebuilt.apply(commit); {
		case commit.Position != at:
			f.breach(check.Stamp, "the feed gave commit %d in place of %d", commit.Position, at)
		case err != nil:
			f.breach(check.Snapshot, "the feed's commit %d %v", at, err)
		case taken[at] != nil && !maps.Equal(rebuilt, taken[at]):
			f.breach(check.Snapshot, "the feed up to position %d differs from the export that was taken there", at)
		default:
			continue
		}
		return
	}
}

// consumer follows a feed as the manual says: after any break, it resumes from the last position that it got.
type consumer struct {
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	cursor  strandline.Position
	commits []jsonapi.Commit
}

func (f *fault) consume(s *client.Strand, after strandline.Position) *consumer {
	ctx, cancel := context.WithCancel(f.ctx)
	c := &consumer{cancel: cancel, cursor: after}
	c.running.Go(func() {
		for ; ctx.Err() == nil && !f.stopped(); sleep(ctx, pollInterval) {
			for commit, err := range s.Changes(ctx, c.cursor, true) {
				if err != nil {
					_ = f.unlessGone(err) // any other passes with the fault
					break
				}
				c.mu.Lock()
				c.cursor, c.commits = commit.Position, append(c.commits, commit)
				c.mu.Unlock()
			}
		}
	})
	return c
}

func (c *consumer) reached(position strandline.Position) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cursor < position {
		return fmt.Errorf("it is at position %d of %d", c.cursor, position)
	}
	return nil
}

// stop returns all that has come.
func (c *consumer) stop() []jsonapi.Commit {
	c.cancel()
	c.running.Wait()
	return c.commits
}

// rowSet has the rows of the application's tables, each spelt with its table. The workload has no two alike.
type rowSet map[string]bool

func spellRow(table string, row map[string]any) string { return fmt.Sprintf("%s %#v", table, row) }

func (rows rowSet) apply(commit jsonapi.Commit) error {
	for _, c := range slices.DeleteFunc(commit.Changes, func(c jsonapi.Change) bool { return strings.HasPrefix(c.Table, "strand_") }) {
		if c.Op == "create" || c.Op == "alter" || c.Op == "drop" { // any rows that it has come afresh
			maps.DeleteFunc(rows, func(row string, _ bool) bool { return strings.HasPrefix(row, c.Table+" ") })
			continue
		}
		if c.Old != nil {
			old := spellRow(c.Table, *c.Old)
			if !rows[old] {
				return fmt.Errorf("changes a row that isn't there: %s", old)
			}
			delete(rows, old)
		}
		if c.New != nil {
			rows[spellRow(c.Table, *c.New)] = true
		}
	}
	return nil
}

// rowsIn reads an export with plain SQLite.
func rowsIn(path string) (_ rowSet, err error) {
	db, err := sqlite3.OpenFlags(path, sqlite3.OPEN_READONLY)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	rows := rowSet{}
	return rows, eachRow(db, "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'strand_*'", func(table map[string]any) error {
		name := fmt.Sprint(table["name"])
		return eachRow(db, "SELECT * FROM "+sqlite3.QuoteIdentifier(name), func(row map[string]any) error {
			rows[spellRow(name, row)] = true
			return nil
		})
	})
}

func eachRow(db *sqlite3.Conn, query string, visit func(map[string]any) error) error {
	stmt, _, err := db.Prepare(query)
	if err != nil {
		return err
	}
	for err == nil && stmt.Step() {
		values, row := make([]any, stmt.ColumnCount()), map[string]any{}
		err = stmt.Columns(values...)
		for i, value := range values {
			row[stmt.ColumnName(i)] = value
		}
		err = errors.Join(err, visit(row))
	}
	return errors.Join(err, stmt.Err(), stmt.Close())
}
