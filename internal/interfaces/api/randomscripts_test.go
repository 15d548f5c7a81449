package api_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const (
	// familySchema has a key of each kind, so that a script shows whether keys were on, off or deferred.
	familySchema = `CREATE TABLE log(n); CREATE TABLE parent(id INTEGER PRIMARY KEY);
		CREATE TABLE cascading(id REFERENCES parent ON DELETE CASCADE); CREATE TABLE restricted(id REFERENCES parent ON DELETE RESTRICT);
		CREATE TABLE late(id REFERENCES parent DEFERRABLE INITIALLY DEFERRED);`
	familyReset = `DELETE FROM log; DELETE FROM late; DELETE FROM restricted; DELETE FROM parent; DROP TABLE IF EXISTS extra; PRAGMA user_version = 0;
		INSERT INTO parent VALUES (1), (2), (3); INSERT INTO cascading VALUES (1), (2); INSERT INTO restricted VALUES (3);`
	familyState = `SELECT printf('log %s, parent %s, cascading %s, restricted %s, late %s, extra %d, version %d', (SELECT group_concat(n) FROM log),
		(SELECT group_concat(id) FROM parent), (SELECT group_concat(id) FROM cascading), (SELECT group_concat(id) FROM restricted),
		(SELECT group_concat(id) FROM late), (SELECT count(*) FROM pragma_table_info('extra')), (SELECT * FROM pragma_user_version));`
)

// scriptWriter makes scripts whose transactions mostly pair up.
type scriptWriter struct {
	*rand.Rand
	statements []string
	begun      bool
	savepoints []string
}

func (w *scriptWriter) add(choices ...string) {
	w.statements = append(w.statements, strings.Split(choices[w.IntN(len(choices))], "; ")...)
}

func (w *scriptWriter) open() bool { return w.begun || len(w.savepoints) > 0 }

func (w *scriptWriter) end() {
	// A strand lets foreign_keys = OFF work inside a transaction, unlike SQLite, so no write follows it there.
	if w.IntN(4) == 0 {
		w.add("PRAGMA foreign_keys = OFF")
	}
	if !w.begun && len(w.savepoints) == 1 && w.IntN(2) == 0 {
		w.add("RELEASE " + w.savepoints[0])
	} else {
		w.add("COMMIT", "END TRANSACTION", "ROLLBACK")
	}
	w.begun, w.savepoints = false, nil
}

func (w *scriptWriter) step() {
	name := []string{"a", "b"}[w.IntN(2)]
	at := len(w.savepoints) - 1
	for at >= 0 && w.savepoints[at] != name {
		at--
	}
	switch roll, mistake := w.IntN(20), w.IntN(25) == 0; {
	case roll < 2 && (!w.open() || mistake):
		w.add("BEGIN", "BEGIN IMMEDIATE")
		w.begun = true
	case roll < 5:
		w.add("SAVEPOINT "+name, `SAVEPOINT "`+strings.ToUpper(name)+`"`)
		w.savepoints = append(w.savepoints, name)
	case roll < 7 && (at >= 0 || mistake):
		w.add("ROLLBACK TO "+name, "ROLLBACK TRANSACTION TO SAVEPOINT "+name)
		w.savepoints = w.savepoints[:at+1]
	case roll < 8 && (at >= 0 || mistake):
		w.add("RELEASE " + name)
		w.savepoints = w.savepoints[:max(at, 0)]
	case roll < 11 && (w.open() || mistake):
		w.end()
	case roll < 13 && w.open():
		w.add("PRAGMA defer_foreign_keys = ON", "PRAGMA foreign_keys = ON", "PRAGMA user_version = 3")
	case roll < 13:
		w.add("PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON", "PRAGMA defer_foreign_keys = ON", "PRAGMA user_version = 4")
	case roll < 17:
		w.add(fmt.Sprintf("INSERT INTO log VALUES (%d)", len(w.statements)))
	default:
		w.add("DELETE FROM parent WHERE id = 1; INSERT INTO parent VALUES (1)", "DELETE FROM parent WHERE id = 2", "DELETE FROM log",
			"DELETE FROM parent WHERE id = 3; INSERT INTO parent VALUES (3)", "INSERT INTO late VALUES (7); INSERT OR IGNORE INTO parent VALUES (7)",
			"INSERT INTO late VALUES (8)", "CREATE TABLE IF NOT EXISTS extra(v)", "SELECT count(*) FROM log")
	}
}

func randomScript(seed uint64) []string {
	w := scriptWriter{Rand: rand.New(rand.NewPCG(seed, 0))}
	for range 4 + w.IntN(14) {
		w.step()
	}
	// A script with no transaction of its own is one, which SQLite knows nothing of.
	if !slices.ContainsFunc(w.statements, func(sql string) bool { return strings.HasPrefix(sql, "BEGIN") || strings.HasPrefix(sql, "SAVEPOINT") }) {
		w.add("BEGIN; COMMIT")
	}
	if w.open() && w.IntN(10) > 0 {
		w.end()
	}
	w.add("INSERT OR IGNORE INTO parent VALUES (8)", "DELETE FROM parent WHERE id = 1; INSERT INTO parent VALUES (1)", "INSERT INTO log VALUES (99)")
	return w.statements
}

// shellRun is what the sqlite3 shell makes of a script.
type shellRun struct {
	failed, leftOpen bool
	// states are those that it committed, from the one that it began on.
	states []string
	// orphans says that it left one, with foreign keys off.
	orphans bool
	// strayRollback says that it failed at a ROLLBACK that ended no transaction.
	strayRollback bool
}

func runInShell(t *testing.T, statements []string) (r shellRun) {
	path := inShell(t, "PRAGMA synchronous = OFF;"+familySchema+familyReset)
	// Connection 1 sees only what connection 0 has committed.
	const look = ".connection 1\n" + familyState + "\n.connection 0\n"
	input := ".connection 1\n.open " + path + "\n.connection 0\nPRAGMA synchronous = OFF; PRAGMA foreign_keys = ON; " + familyState + "\n" +
		strings.Join(statements, ";\n"+look) + ";\n" + look + ".print ended\nBEGIN;\n.print closed\nPRAGMA foreign_key_check;\n"
	cmd := exec.CommandContext(t.Context(), "sqlite3", "-bail", "-init", os.DevNull, path)
	cmd.Stdin = strings.NewReader(input)
	out, _ := cmd.CombinedOutput() // it says how far it got
	r.strayRollback = strings.Contains(string(out), "cannot rollback")
	for line := range strings.Lines(string(out)) {
		if strings.HasPrefix(line, "log ") {
			r.states = append(r.states, strings.TrimSpace(line))
		}
	}
	_, check, closed := strings.Cut(string(out), "closed\n")
	r.failed = !strings.Contains(string(out), "ended\n")
	r.leftOpen, r.orphans = !r.failed && !closed, check != ""
	if len(r.states) == 0 || !r.failed && len(r.states) != len(statements)+1 {
		t.Fatalf("the shell could not be followed:\n%s", out)
	}
	return r
}

// A script that is sent whole commits what the shell would, or nothing. Over Hrana it may also stop where the shell had got to.
func TestRandomScriptsMatchTheSQLiteShell(t *testing.T) {
	if _, err := exec.LookPath("sqlite3"); err != nil {
		t.Skip("there is no sqlite3 shell to compare with")
	}
	t.Parallel()
	const seeds, shares = 240, 4
	for share := range uint64(shares) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			d := startDevice(t)
			must(d.Create(t.Context(), "family", strandline.CreateOptions{}))
			check(runScript(t, d, "family", familySchema))
			for seed := share; seed < seeds; seed += shares {
				statements := randomScript(seed)
				want := runInShell(t, statements)
				script := strings.Join(statements, ";\n") + ";"
				for _, r := range routes {
					if slices.Contains([]string{"sql", "queue", "driver", "sequence"}, r.name) {
						compareRandomScript(t, d, r, script, want)
					}
				}
				if !want.strayRollback { // which clients send after any error, so a stream takes it
					compareRandomScript(t, d, route{name: "batch", run: asBatch("")}, script, want)
					if !want.leftOpen { // which a key refuses
						compareRandomScript(t, d, route{name: "batch", run: asBatch(fmt.Sprint(seed))}, script, want)
					}
				}
			}
		})
	}
}

func asBatch(key string) func(t *testing.T, d *device, strand, script string) error {
	return func(t *testing.T, d *device, strand, script string) error {
		return runAsBatch(t, d, strand, script, key)
	}
}

// runAsBatch sends each statement as a step that runs only if the one before it succeeded.
func runAsBatch(t *testing.T, d *device, strand, script, key string) error {
	var steps []hrana.Step
	for i, sql := range must(sqltext.Split(script)) {
		steps = append(steps, hrana.Step{If: hrana.After(i - 1), Stmt: client.SQL(sql)})
	}
	pipeline := hrana.Pipeline{Requests: []hrana.Request{{Op: hrana.Batch, Steps: steps}, {Op: hrana.Close}}}
	reply, _, err := d.DB(strand, client.Fresh).Pipeline(t.Context(), pipeline, key)
	check(err)
	if refusal := reply.Responses[0].Err; refusal != nil {
		return refusal.Failure()
	}
	for _, step := range reply.Responses[0].Steps {
		if step.Err != nil {
			return step.Err.Failure()
		}
	}
	return nil
}

func compareRandomScript(t *testing.T, d *device, r route, script string, want shellRun) {
	check(runScript(t, d, "family", familyReset))
	err := r.run(t, d, "family", script)
	got := must(d.Strand("family").Run(t.Context(), client.Transaction{SQL: familyState})).Rows[0][0].(string)
	onStream := r.name == "sequence" || r.name == "batch"
	// Statement by statement, no savepoint can start a transaction, a setting needs a statement to apply to, and each commit must keep the foreign keys.
	fairRefusal := r.name == "batch" && err != nil && (strings.Contains(err.Error(), "send BEGIN first") || strings.Contains(err.Error(), "one transaction only") ||
		strings.Contains(err.Error(), "FOREIGN KEY") && (strings.Contains(script, "= OFF") || strings.Contains(script, "defer_")))
	var wrong string
	switch last := want.states[len(want.states)-1]; {
	case err == nil && (want.failed || want.leftOpen && !onStream): // a stream may go on to end its transaction
		wrong = "it succeeded, where the shell fails or is left in a transaction"
	case err == nil && got != last:
		wrong = "the shell leaves " + last
	case err != nil && got != want.states[0] && (!onStream || !slices.Contains(want.states, got)):
		wrong = "it failed, and left what the shell never committed"
	case err != nil && !want.failed && !want.leftOpen && !want.orphans && !fairRefusal:
		wrong = "the shell runs it"
	default:
		return
	}
	t.Errorf("through %s, with the error %v, this left %s, but %s:\n%s", r.name, err, got, wrong, script)
}
