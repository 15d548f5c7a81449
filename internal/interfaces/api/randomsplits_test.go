package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// stubborn is an application that was written for SQLite. It sends one transaction in random pieces, and takes it to go
// on after any error but that of its BEGIN or COMMIT. It passes over the statement that it expects to fail, and repeats others.
type stubborn struct {
	*testing.T
	*rand.Rand
	db              *client.DB
	key, baton, bad string
	story           []string
}

// send returns the statement that the application takes to have failed, with its error.
func (a *stubborn) send(texts []string) (failed int, err error) {
	forms := []hrana.Request{batchOf(chain(texts...)...), scriptOf(texts...)}
	if len(texts) == 1 {
		forms = append(forms, executing(texts[0]))
	}
	request := forms[a.IntN(len(forms))]
	defer func() { a.story = append(a.story, fmt.Sprintf("%s %q: %v\n", request.Op, texts, err)) }()
	reply, _, err := a.db.Pipeline(a.Context(), hrana.Pipeline{Baton: a.baton, Requests: []hrana.Request{request}}, a.key)
	if err != nil {
		return 0, err
	}
	a.baton = reply.Baton
	for i, step := range reply.Responses[0].Steps {
		if step.Err != nil {
			return i, step.Err.Failure()
		}
	}
	err = errorOf(reply.Responses[0].Err)
	if f := failure.From(err); f != nil && (f.Code == failure.Rejected || f.Code == failure.SQL) {
		failed = max(slices.Index(texts, a.bad), 0)
	}
	return failed, err
}

// run returns the error with which it gave up. It calls between before each request.
func (a *stubborn) run(texts []string, between func()) (err error) {
	defer func() { _, _ = a.send([]string{"ROLLBACK"}) }()
	for setbacks := 0; len(texts) > 0 && setbacks < 4; {
		between()
		n := 1 + a.IntN(len(texts))
		var failed int
		switch failed, err = a.send(texts[:n]); {
		case err == nil:
			texts = texts[n:]
		case texts[failed] == "BEGIN IMMEDIATE", texts[failed] == "COMMIT", failure.From(err).Code == failure.UnknownOutcome:
			return err
		case texts[failed] == a.bad:
			texts = texts[failed+1:]
		default:
			texts, setbacks = texts[failed:], setbacks+1
		}
	}
	return err
}

// startEachKindOfDevice returns a bank with the family's tables, a device with a copy, and one without.
func startEachKindOfDevice(t *testing.T) []*device {
	relay := startRelay(t)
	server := startBank(t, relay)
	check(runScript(t, server, "bank", familySchema))
	devices := []*device{server}
	for _, noCopy := range []bool{false, true} {
		d := startDevice(t, relay)
		link := must(must(server.node.Strand("bank")).Invite(t.Context(), strandline.InviteOptions{Device: true})).Link
		must(d.Join(t.Context(), link, strandline.JoinOptions{NoCopy: noCopy}))
		devices = append(devices, d)
	}
	return devices
}

func TestNoFailureAtAnyStepSplitsATransaction(t *testing.T) {
	t.Parallel()
	const notes = "SELECT coalesce(group_concat(n, ''), '') FROM log"
	devices := startEachKindOfDevice(t)
	server := devices[0]
	levels := []client.Level{client.Fresh, client.Stale, client.WithQueued, client.Remote, client.Optimistic}
	failures := []string{overdraft, "UPDATE OR ROLLBACK accounts SET balance = -1", "SELECT nonsense", "INSERT INTO late VALUES (8)", "SELECT 'fine'", "SELECT 'fine'"}
	starts := []string{balance, balance, "CREATE TEMP TABLE scratch(a)", "PRAGMA defer_foreign_keys = ON", "SAVEPOINT a"}
	direct, commits := server.DB("bank", client.Fresh), 0
	for seed := range 600 {
		a := stubborn{T: t, Rand: rand.New(rand.NewPCG(uint64(seed), 3)), db: devices[seed%3].DB("bank", levels[seed%5])}
		if a.bad = failures[a.IntN(len(failures))]; seed%2 == 0 {
			a.key = fmt.Sprint("seed ", seed)
		}
		texts := []string{"BEGIN IMMEDIATE", starts[a.IntN(len(starts))], "INSERT INTO log VALUES (1)", "INSERT INTO log VALUES (2)", "INSERT INTO log VALUES (3)", "COMMIT"}
		err := a.run(slices.Insert(texts, 1+a.IntN(len(texts)-1), a.bad), func() {
			switch roll := a.IntN(12); {
			case roll < 3:
				must(direct.Exec(t.Context(), "UPDATE accounts SET balance = balance + 1"))
			case roll == 3: // the stream is lost
				_, _, _ = a.db.Pipeline(t.Context(), hrana.Pipeline{Baton: a.baton, Requests: []hrana.Request{{Op: hrana.Close}}}, "")
			}
		})
		allowed := []any{""}
		if err == nil {
			allowed, commits = []any{"123"}, commits+1
		} else if f := failure.From(err); f.Code == failure.UnknownOutcome {
			allowed = append(allowed, "123")
			_, _ = devices[seed%3].Strand("bank").Await(t.Context(), f.ID) // with no id, nothing is on its way
		}
		got := must(direct.Batch(t.Context(), "", client.SQL(notes), client.SQL("DELETE FROM log"))).Results[0].Rows[0][0]
		if !slices.Contains(allowed, got) {
			t.Fatalf("seed %d left %q after\n%s", seed, got, a.story)
		}
	}
	if commits < 50 {
		t.Errorf("only %d transactions committed", commits)
	}
}
