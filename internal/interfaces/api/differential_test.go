package api_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// A route is one way for a script to get into a strand.
type route struct {
	name string
	// imports says that the strand is made by the route, which starts with foreign keys off, as the shell does.
	imports bool
	run     func(t *testing.T, d *device, strand, script string) error
}

var routes = []route{
	{"script", true, func(t *testing.T, d *device, strand, script string) error {
		path := filepath.Join(t.TempDir(), "script.sql")
		check(os.WriteFile(path, []byte(script), 0o600))
		return errOf(d.Create(t.Context(), strand, strandline.CreateOptions{From: path}))
	}},
	{"database", true, func(t *testing.T, d *device, strand, script string) error {
		return errOf(d.Create(t.Context(), strand, strandline.CreateOptions{From: inShell(t, script)}))
	}},
	{"dump", true, func(t *testing.T, d *device, strand, script string) error {
		must(d.Create(t.Context(), strand, strandline.CreateOptions{}))
		return runScript(t, d, strand, shell(t, inShell(t, script), ".dump"))
	}},
	{"sql", false, runScript},
	{"queue", false, func(t *testing.T, d *device, strand, script string) error {
		s := must(d.node.Strand(strand))
		statements, err := strandline.Script(script)
		if err != nil {
			return err
		}
		id, err := s.Queue(t.Context(), statements)
		if err != nil {
			return err
		}
		if w := must(s.Await(t.Context(), id)); w.State != strandline.Committed {
			return fmt.Errorf("%s", w.Reason)
		}
		return nil
	}},
	{"driver", false, func(t *testing.T, d *device, strand, script string) error {
		db := must(d.node.Strand(strand)).DB()
		defer db.Close()
		return errOf(db.ExecContext(t.Context(), script))
	}},
	{"sequence", false, func(t *testing.T, d *device, strand, script string) error {
		return pipe(t, d, strand, hrana.Request{Op: hrana.Sequence, Stmt: client.SQL(script)})
	}},
	{"steps", false, func(t *testing.T, d *device, strand, script string) error {
		var requests []hrana.Request
		for _, sql := range must(sqltext.Split(script)) {
			requests = append(requests, hrana.Request{Op: hrana.Execute, Stmt: client.SQL(sql)})
		}
		return pipe(t, d, strand, requests...)
	}},
	{"streams", false, func(t *testing.T, d *device, strand, script string) (err error) { // one for each statement
		for _, sql := range must(sqltext.Split(script)) {
			err = cmp.Or(err, errOf(d.DB(strand, client.Fresh).Exec(t.Context(), sql)))
		}
		return err
	}},
}

func runScript(t *testing.T, d *device, strand, script string) error {
	return errOf(d.Strand(strand).Run(t.Context(), client.Transaction{SQL: script}))
}

// pipe sends requests on one stream, and returns the first error.
func pipe(t *testing.T, d *device, strand string, requests ...hrana.Request) error {
	reply, _, err := d.DB(strand, client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: append(requests, hrana.Request{Op: hrana.Close})}, "")
	for _, response := range reply.Responses {
		if response.Err != nil {
			return response.Err.Failure()
		}
	}
	return err
}

func shell(t *testing.T, path, script string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "sqlite3", "-bail", "-init", os.DevNull, path)
	cmd.Stdin = strings.NewReader(".output " + os.DevNull + "\n.dbconfig dqs_dml on\n.dbconfig dqs_ddl on\n.dbconfig defensive off\n.output\n" + script + "\n")
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("sqlite3: %v\n%s", err, script)
	}
	return string(out)
}

// inShell returns the database that a script makes.
func inShell(t *testing.T, script string) string {
	path := filepath.Join(t.TempDir(), "shell.db")
	shell(t, path, script)
	return path
}

// contents lists a database's own objects and rows, in an order that doesn't depend on how they got there.
func contents(t *testing.T, path string) string {
	const own = `FROM sqlite_schema WHERE name NOT GLOB 'sqlite_[as][ut]*' AND name NOT IN ('strand_members', 'strand_devices', 'strand_invitations', 'strand_export', 'strand_quarantine')`
	list := shell(t, path, `PRAGMA user_version; SELECT type, name, tbl_name `+own+` ORDER BY name;`)
	// The tables behind an FTS5 index differ by its settings, so cases probe those with a search.
	queries := shell(t, path, `SELECT printf('PRAGMA table_xinfo(%Q); PRAGMA foreign_key_list(%Q); SELECT * FROM "%w";', name, name, name) `+
		own+` AND type = 'table' AND name NOT GLOB 'search*' ORDER BY name;`)
	return list + shell(t, path, ".mode quote\n"+queries)
}

// Through every interface, a script leaves what it does in the sqlite3 shell, or the user is told why it can't.
// A case's "-- probe:" line is run afterwards in both, and each "-- refused ROUTES: TEXT" line lists who is told what.
func TestScriptsMatchTheSQLiteShell(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("there is no sqlite3 shell to compare with")
	}
	t.Parallel()
	for _, file := range must(txtar.ParseFile("testdata/scripts.txtar")).Files {
		t.Run(file.Name, func(t *testing.T) {
			t.Parallel()
			d := startDevice(t)
			for _, r := range routes {
				t.Run(r.name, func(t *testing.T) { compareWithShell(t, d, r, string(file.Data)) })
			}
		})
	}
}

func compareWithShell(t *testing.T, d *device, r route, text string) {
	var script, probe, refusal string
	for line := range strings.Lines(text) {
		label, rest, _ := strings.Cut(strings.TrimSpace(line), ": ")
		switch {
		case label == "-- probe":
			probe = rest
		case strings.HasPrefix(label, "-- refused") && (label == "-- refused" || strings.Contains(label+" ", " "+r.name+" ")):
			refusal = rest
		case line[0] != '.' || r.name == "database": // a command of the shell's own
			script += line
		}
	}
	reference := script
	if !r.imports {
		must(d.Create(t.Context(), r.name, strandline.CreateOptions{}))
		reference = "PRAGMA foreign_keys = ON;\n" + script
	}
	switch err := r.run(t, d, r.name, script); {
	case refusal != "" && err != nil && strings.Contains(err.Error(), refusal):
		return
	case refusal != "" || err != nil:
		t.Fatalf("got the error %v, want %q", err, refusal)
	}
	expected, exported := inShell(t, reference), filepath.Join(t.TempDir(), "export.db")
	if probe != "" {
		var got string
		for _, row := range must(d.Strand(r.name).Run(t.Context(), client.Transaction{SQL: probe})).Rows {
			got += fmt.Sprintln(row[0])
		}
		equal(t, got, shell(t, expected, "PRAGMA foreign_keys = ON;"+probe))
	}
	must(d.Strand(r.name).Export(t.Context(), exported, client.Fresh))
	equal(t, contents(t, exported), contents(t, expected))
}

func TestAStreamReadsItsOwnSettings(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	var requests []hrana.Request
	for _, sql := range []string{"PRAGMA foreign_keys = 0", "PRAGMA foreign_keys", "PRAGMA foreign_keys = 1", "PRAGMA foreign_keys", "PRAGMA journal_mode = WAL"} {
		requests = append(requests, hrana.Request{Op: hrana.Execute, Stmt: client.SQL(sql)})
	}
	reply, _, err := d.DB("bank", client.Fresh).Pipeline(t.Context(), hrana.Pipeline{Requests: requests}, "")
	check(err)
	var rows [][]any
	for _, response := range reply.Responses {
		rows = append(rows, response.Result.Rows...)
	}
	equal(t, rows, [][]any{{int64(0)}, {int64(1)}, {"wal"}})
}

func TestTheNodeOpensNoStreamOfItsOwn(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	d.raw(t, "POST", "/v1/strands", `{"name": "piped", "from": "/dev/stdin"}`).want(t, 400, "not an ordinary file")
	d.raw(t, "POST", "/v1/strands/bank/export", `{"path": "/dev/fd/99"}`).want(t, 400, "not an ordinary file")
}

func TestDescribeSeesAnotherDevicesMigration(t *testing.T) {
	t.Parallel()
	ctx, ada, bob := t.Context(), startBank(t, startRelay(t)), startDevice(t)
	bank := must(ada.node.Strand("bank"))
	must(bob.node.Join(ctx, must(bank.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{}))
	for i := range 5 {
		must(bank.Exec(ctx, fmt.Sprintf("CREATE TABLE t%d(v)", i)))
		check(pipe(t, bob, "bank", hrana.Request{Op: hrana.Describe, Stmt: client.SQL(fmt.Sprintf("SELECT * FROM t%d", i))}))
	}
}
