package mobile_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/mobile"
)

const patience = 20_000 // milliseconds

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func errOf[T any](_ T, err error) error { return err }

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if err == nil || mobile.ErrorCode(err.Error()) != code {
		t.Fatalf("got %v, want %s", err, code)
	}
}

var sql = mobile.NewStatement

func open(t *testing.T, dir, relays string) *mobile.Node {
	config := mobile.NewConfig(dir)
	config.Relays, config.RelayedOnly = relays, true
	node := must(mobile.Open(config))
	t.Cleanup(func() { _ = node.Close() })
	return node
}

// pair is a strand with a jar of 10 coins, stored by a server, and a phone that has joined it through a relay.
type pair struct {
	serverNode, phoneNode *mobile.Node
	server, phone         *mobile.Strand
	phoneDir              string
}

func startPair(t *testing.T) pair {
	t.Parallel()
	relay := must(strandline.StartRelay(strandline.RelayConfig{Dir: t.TempDir(), Listen: "127.0.0.1:0"}))
	t.Cleanup(func() { _ = relay.Close() })
	p := pair{serverNode: open(t, t.TempDir(), relay.Address()), phoneDir: t.TempDir()}
	p.server = must(p.serverNode.Create("jar", nil))
	must(p.server.Commit(mobile.NewBatch().Add(sql("CREATE TABLE jar(coins INT CHECK (coins >= 0))")).Add(sql("INSERT INTO jar VALUES (10)"))))
	p.phoneNode = open(t, p.phoneDir, "")
	p.phone = must(p.phoneNode.Join(must(p.server.Invite(nil)).Link, "ben"))
	check(p.phone.WaitReady(patience, nil))
	return p
}

func coins(s *mobile.Strand, level string) int64 {
	return must(must(s.Query(sql("SELECT coins FROM jar"), level)).Integer(0, 0))
}

func take(n int64) *mobile.Statement { return sql("UPDATE jar SET coins = coins - ?").BindInteger(n) }

func queueTake(s *mobile.Strand, n int64) { must(s.Queue(mobile.NewBatch().Add(take(n)))) }

func states(s *mobile.Strand) string {
	var states []string
	outbox := must(s.Outbox())
	for i := range outbox.Count() {
		states = append(states, must(outbox.Write(i)).State)
	}
	return strings.Join(states, " ")
}

// listener passes on the coins of each result, and the state of each outbox's first write.
type listener chan any

func (l listener) OnResult(r *mobile.Result) { l <- must(r.Integer(0, 0)) }
func (l listener) OnError(text string)       { l <- mobile.ErrorCode(text) }
func (l listener) OnOutbox(o *mobile.Outbox) {
	if w, err := o.Write(0); err == nil {
		l <- w.State
	}
}

func (l listener) await(t *testing.T, want any) {
	t.Helper()
	for deadline := time.After(patience * time.Millisecond); ; {
		select {
		case got := <-l:
			if got == want {
				return
			}
		case <-deadline:
			t.Fatalf("the listener never heard %v", want)
		}
	}
}

// quiet is long enough for a commit to cross loopback many times over, if anything were to carry it.
const quiet = 300 * time.Millisecond

func TestSuspendAndResume(t *testing.T) {
	p := startPair(t)
	results, writes := make(listener, 100), make(listener, 100)
	defer must(p.phone.Watch(sql("SELECT coins FROM jar"), results)).Cancel()
	defer must(p.phone.WatchOutbox(writes)).Cancel()
	results.await(t, int64(10))

	p.phoneNode.Suspend()
	must(p.server.Exec(take(1)))
	queueTake(p.phone, 2)
	wantCode(t, errOf(p.phone.Exec(take(4))), "no_quorum")
	time.Sleep(quiet)
	equal(t, coins(p.phone, mobile.ReadStale), 10)
	equal(t, coins(p.server, mobile.ReadFresh), 9)
	equal(t, states(p.phone), mobile.WriteQueued)

	p.phoneNode.Resume()
	writes.await(t, mobile.WriteCommitted)
	results.await(t, int64(7))
}

func TestSyncOnce(t *testing.T) {
	p := startPair(t)
	p.phoneNode.Suspend()
	queueTake(p.phone, 6)
	queueTake(p.phone, 6)

	// The system ends the app, and starts it again for a background task.
	check(p.phoneNode.Close())
	must(p.server.Exec(take(1)))
	node := open(t, p.phoneDir, "")
	node.Suspend()
	phone := must(node.Strand("jar"))
	check(node.SyncOnce(patience))
	equal(t, states(phone), "committed rejected")
	equal(t, coins(phone, mobile.ReadStale), 3)

	must(p.server.Exec(take(1)))
	time.Sleep(quiet)
	equal(t, coins(phone, mobile.ReadStale), 3) // it went back to sleep
}

func TestSyncOnceKeepsItsDeadline(t *testing.T) {
	p := startPair(t)
	p.serverNode.Suspend()
	p.phoneNode.Suspend()
	queueTake(p.phone, 1)
	start := time.Now()
	if err := p.phoneNode.SyncOnce(300); err == nil || time.Since(start) > 3*time.Second {
		t.Fatalf("got %v after %v", err, time.Since(start))
	}
	equal(t, states(p.phone), mobile.WriteQueued)

	p.serverNode.Resume()
	check(p.phoneNode.SyncOnce(patience))
	equal(t, coins(p.server, mobile.ReadFresh), 9)
}

func TestAMeteredNetworkHoldsBackTheCopyButNotPayments(t *testing.T) {
	p := startPair(t)
	must(p.server.Exec(sql("CREATE TABLE photos(photo BLOB)")))
	for range 3 { // just over the 8 MiB that are let through
		must(p.server.Exec(sql("INSERT INTO photos VALUES (randomblob(3e6))")))
	}
	node := open(t, t.TempDir(), "")
	node.NetworkChanged(true)
	phone := must(node.Join(must(p.server.Invite(nil)).Link, "cleo"))
	must(phone.Exec(take(1)))
	equal(t, coins(phone, mobile.ReadRemote), 9)
	if phone.WaitReady(1500, nil) == nil {
		t.Fatal("9 MB was copied over a metered network")
	}
	// An emulator on a busy machine takes long over the 8 MiB, so only a copy that has stopped must say why.
	type status struct {
		CatchUp struct {
			Done int64 `json:"done_bytes"`
		} `json:"catch_up"`
	}
	var done int64
	for moved := time.Now(); !strings.Contains(must(phone.StatusJSON()), `"waiting_for_wifi":true`); time.Sleep(50 * time.Millisecond) {
		if now := decode[status](phone.StatusJSON()).CatchUp.Done; now > done {
			done, moved = now, time.Now()
		} else if time.Since(moved) > patience*time.Millisecond {
			t.Fatal("the status doesn't say why:", must(phone.StatusJSON()))
		}
	}
	began := time.Now()
	for _, err := range []error{node.SyncOnce(patience), errOf(phone.Query(sql("SELECT 1"), mobile.ReadStale))} {
		if err == nil || !strings.Contains(err.Error(), "waiting for Wi-Fi") || time.Since(began) > patience*time.Millisecond/2 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	}

	node.NetworkChanged(false)
	check(phone.WaitReady(patience, nil))
	equal(t, coins(phone, mobile.ReadFresh), 9)
}

type transaction func(*mobile.Tx) error

func (f transaction) Run(tx *mobile.Tx) error { return f(tx) }

func TestUpdate(t *testing.T) {
	p := startPair(t)
	errShort := errors.New("not enough coins")
	attempts := 0
	takeEight := transaction(func(tx *mobile.Tx) error {
		coins := must(must(tx.Run(sql("SELECT coins FROM jar"))).Integer(0, 0))
		if attempts++; attempts == 1 {
			must(p.server.Exec(take(1)))
		}
		if coins < 8 {
			return errShort
		}
		return errOf(tx.Run(take(8)))
	})
	position := must(p.phone.Update(takeEight))
	equal(t, attempts, 2)
	equal(t, errOf(p.phone.Update(takeEight)), errShort)
	stamp := must(p.server.View(transaction(func(*mobile.Tx) error { return nil }), mobile.ReadFresh))
	equal(t, *stamp, mobile.Stamp{Position: position})

	must(p.server.Remove("ben"))
	wantCode(t, errOf(p.phone.Exec(take(1))), "removed")
}

func wantIn(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("%s lacks %s", text, part)
		}
	}
}

func TestMembershipFromInvitationToForgetting(t *testing.T) {
	p := startPair(t)
	equal(t, p.phone.ID(), p.server.ID())
	wantIn(t, must(p.phone.StatusJSON()), `"member":"`+p.phone.Member(), `"strand":"`+p.phone.Name())
	wantIn(t, must(p.phoneNode.StatusJSON()), `"device":"`+p.phoneNode.Device(), p.phone.ID())
	wantIn(t, must(p.serverNode.DoctorJSON()), "storage")

	unused := must(p.server.Invite(nil))
	must(p.server.Revoke(unused.ID))
	wantCode(t, errOf(open(t, t.TempDir(), "").Join(unused.Link, "cleo")), "invite_invalid")

	must(p.server.Grant("ben", "read"))
	wantCode(t, errOf(p.phone.Exec(take(1))), "forbidden")
	wantIn(t, must(p.phone.MembersJSON(mobile.ReadFresh)), `"name":"ben","can":"read"`)

	wantCode(t, p.phoneNode.Forget("jar"), "invalid")
	must(p.phone.Leave())
	check(p.phoneNode.Forget("jar"))
	wantCode(t, errOf(p.phoneNode.Strand("jar")), "not_found")
}

func TestOnlyAnAdminsPhoneDeletesItsStrand(t *testing.T) {
	p := startPair(t)
	wantCode(t, p.phone.Delete(), "forbidden")
	must(p.server.Grant("ben", "admin"))
	check(p.phone.Delete())
	wantCode(t, errOf(p.server.Exec(take(1))), "removed")
	check(p.phoneNode.Forget("jar"))
}

func TestCancelAndDismiss(t *testing.T) {
	p := startPair(t)
	p.phoneNode.Suspend()
	id := must(p.phone.Queue(mobile.NewBatch().Add(take(1))))
	wantCode(t, p.phone.Dismiss(id), "invalid")
	check(p.phone.Cancel(id))
	check(p.phoneNode.SyncOnce(patience))
	equal(t, states(p.phone), mobile.WriteRejected)
	check(p.phone.Dismiss(id))
	equal(t, states(p.phone), "")
	equal(t, coins(p.server, mobile.ReadFresh), 10)
}

func TestErrorID(t *testing.T) {
	equal(t, mobile.ErrorID("unknown_outcome: no verdict came id=00ab-7"), "00ab-7")
	equal(t, mobile.ErrorID("rejected: a trigger said id=7"), "")
}

func TestValuesAndMistakes(t *testing.T) {
	t.Parallel()
	s := must(open(t, t.TempDir(), "").Create("alone", nil))
	lent := []byte{1}
	query := sql("SELECT ?, ?, ?, ?, ? AS last").BindNull().BindInteger(2).BindReal(0.5).BindText("é").BindBlob(lent)
	lent[0] = 9
	r := must(s.Query(query, mobile.ReadStale))
	equal(t, must(r.Type(0, 0)), "null")
	equal(t, must(r.Real(0, 1))+must(r.Real(0, 2)), 2.5)
	equal(t, must(r.Text(0, 3)), "é")
	equal(t, string(must(r.Blob(0, 4))), "\x01")
	equal(t, must(r.ColumnName(r.ColumnCount()-1)), "last")
	equal(t, r.Stamp().Stale, true)

	for _, err := range []error{
		errOf(r.Integer(0, 3)), errOf(r.Text(1, 0)), errOf(r.Text(0, -1)), errOf(s.Query(query, "soon")),
		errOf(mobile.Open(nil)), errOf(s.Query(nil, mobile.ReadFresh)), errOf(s.Exec(nil)), errOf(s.Queue(nil)),
		errOf(s.Update(nil)), errOf(s.Watch(query, nil)),
	} {
		wantCode(t, err, "invalid")
	}
	failures := make(listener, 1)
	must(s.Watch(sql("SELECT nonsense"), failures))
	failures.await(t, "sql")
}

func TestTheLargestTimeoutMeansNone(t *testing.T) {
	check(startPair(t).phoneNode.SyncOnce(math.MaxInt64))
}

func TestUpdateReadsFreshUnlessItIsOptimistic(t *testing.T) {
	p := startPair(t)
	var stale bool
	look := transaction(func(tx *mobile.Tx) error {
		stale = must(tx.Run(sql("SELECT coins FROM jar"))).Stamp().Stale
		return nil
	})
	must(p.phone.Update(look))
	equal(t, stale, false)
	must(p.phone.UpdateOptimistically(look))
	equal(t, stale, true)
}
