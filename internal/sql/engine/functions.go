package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
)

// world is all that SQL can learn from outside the database. It is the same when a transaction is replayed.
type world struct {
	env       programs.Env
	own       uint64 // the position that the transaction takes if it commits on this state
	used      byte   // flagClock, flagSeed and flagPosition
	toldTime  bool   // the clock was used by more than uuid7()
	personal  bool   // it has asked who runs it
	statement int    // counts from 1
	writing   bool   // the running statement may write
	changed   bool   // an earlier statement was an INSERT, UPDATE or DELETE
	inserted  bool   // one was an INSERT
	sql       string // of the running statement

	random     *rand.ChaCha8
	seededFor  int // the statement
	searchedIn int // the last statement that opened an FTS5 cursor
	uuids      uint64
	changesWas int64 // SQLite's total when the transaction began

	// changes is the row count of the member's last INSERT, UPDATE or DELETE. SQLite's own is overwritten whenever
	// FTS5 stores its index, as it does at a savepoint.
	changes int64
	// counted is set if the running statement's triggers ask for changes(), and holds SQLite's counts from before it.
	counted *counts

	// onlyChecksRequire says that any require() is in a CHECK of an imported script, where NULL may be the unknown writer.
	// The import verifies the checks that ask for no writer afterwards.
	onlyChecksRequire bool

	// notified are the members that strand_notify() has named, even in what was rolled back: a needless wake-up does no harm.
	notified map[string]struct{}

	// inWindow is set in a window's world. In its host's, shown and windowUUIDs last from one window to the next.
	inWindow    bool
	shown       shownCounts
	windowUUIDs uint64

	// refusal is the reason behind the error that a callback has just given SQLite.
	refusal *failure.Error
	// rewrites is set for a contended transaction.
	rewrites *rewrites
}

type counts struct{ last, total int64 }

func countsOf(db *sqlite3.Conn) counts { return counts{db.Changes(), db.TotalChanges()} }

// lastChanges is what changes() gives. In a trigger, that is the count of the trigger's last statement, once it has had one.
func (w *world) lastChanges(db *sqlite3.Conn) int64 {
	// A statement that changes no rows leaves both counts as they were if the last was 0, so that is always believed.
	if w.counted != nil && (*w.counted != countsOf(db) || db.Changes() == 0) {
		return db.Changes()
	}
	return w.changes
}

// enter starts a transaction, and hides what the connection remembers of earlier ones.
func (w *world) enter(db *sqlite3.Conn, env programs.Env) {
	*w = world{env: env, own: env.Position + 1, random: w.random, seededFor: -1}
	w.forgetWrites(db)
}

// forgetWrites hides the writes so far from changes(), total_changes() and last_insert_rowid().
func (w *world) forgetWrites(db *sqlite3.Conn) {
	w.changed, w.inserted, w.changes, w.changesWas = false, false, 0, db.TotalChanges()
	w.shown = shownCounts{}
	db.SetLastInsertRowID(0)
}

// install gives db Strandline's dialect.
func (w *world) install(db *sqlite3.Conn, m module) error {
	errs := []error{
		fts5.Register(db), rtree.Register(db), m.setClock(w.tellTime), m.screenDateModifiers(w.allowModifiers), m.keepSignOfZero(),
		m.keepAddedDefaults(db), m.renumberSearches(w.noteSearch), defineHashes(db), m.seedRowIDs(w.fillRandomly),
	}
	define := func(name string, args int, fn sqlite3.ScalarFunction) {
		errs = append(errs, db.CreateFunction(name, args, sqlite3.INNOCUOUS, fn))
	}
	define("require", 2, w.require)
	define("uuid7", 0, w.uuid7)
	define("random", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		ctx.ResultInt64(max(int64(w.source().Uint64()), -math.MaxInt64)) // as in SQLite, abs(random()) can't overflow
	})
	define("randomblob", 1, w.randomBlob)
	define("strand_member", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) { w.identify(ctx, w.env.Member) })
	define("strand_device", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) { w.identify(ctx, w.env.Device.String()) })
	define("strand_notify", 1, w.notify)
	define("strand_position", 0, w.position)
	define("strand_stale", 0, w.stale)
	define("total_changes", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) { ctx.ResultInt64(db.TotalChanges() - w.changesWas) })
	define("changes", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		w.recall(ctx, "changes", "write", w.lastChanges(db), w.changed, w.writing)
	})
	define("last_insert_rowid", 0, func(ctx sqlite3.Context, _ ...sqlite3.Value) {
		w.recall(ctx, "last_insert_rowid", "INSERT", db.LastInsertRowID(), w.inserted, w.changed || db.TotalChanges() != w.changesWas)
	})
	// PRAGMA function_list shows the order of definition, which must be the same on every connection.
	for _, name := range slices.Sorted(maps.Keys(inexactUnary)) {
		define(name, 1, inexactUnary[name])
	}
	for _, name := range slices.Sorted(maps.Keys(inexactBinary)) {
		define(name, 2, inexactBinary[name])
	}
	return errors.Join(errs...)
}

func (w *world) identify(ctx sqlite3.Context, id string) {
	w.personal = true
	ctx.ResultText(id)
}

// noteSearch reports whether it is the running statement's first.
func (w *world) noteSearch() (first bool) {
	first, w.searchedIn = w.searchedIn != w.statement, w.statement
	return first
}

func (w *world) fail(ctx sqlite3.Context, reason *failure.Error) {
	w.refusal = reason
	ctx.ResultError(reason)
}

// recall returns what a write left behind. Asked before any, it can only mean that of an earlier transaction, which
// SQLite would remember and a strand can't. Zero would pass for an answer.
// A trigger can't know which transaction it runs in, so it is refused only if nothing is under way.
func (w *world) recall(ctx sqlite3.Context, function, source string, value int64, known, underWay bool) {
	if value == 0 && !known && (!underWay || calls(w.sql, function)) {
		w.fail(ctx, failure.New(failure.SQL, "%s() needs an earlier %s in the same transaction: send both in one, or use RETURNING", function, source))
		return
	}
	ctx.ResultInt64(value)
}

func (w *world) require(ctx sqlite3.Context, args ...sqlite3.Value) {
	if args[0].Bool() || w.onlyChecksRequire && args[0].Type() == sqlite3.NULL {
		ctx.ResultInt64(1)
		return
	}
	reason := &failure.Error{Code: failure.Rejected, Message: args[1].Text(), SQLite: int(sqlite3.CONSTRAINT_FUNCTION)}
	if reason.Message == "" {
		reason.Message = "a requirement failed"
	}
	w.fail(ctx, reason)
}

// position gives a write its own place in the order, which only the leader's replay knows. A snapshot's stamp comes
// from the device, which could have forged it, so that stays out of stored data.
func (w *world) position(ctx sqlite3.Context, _ ...sqlite3.Value) {
	if w.writing {
		ctx.ResultInt64(int64(w.own))
		return
	}
	w.used |= programs.FlagPosition
	ctx.ResultInt64(int64(w.env.Position))
}

// maxNotified is as many members as a large market has. No member's id is as long as maxMemberID.
const maxNotified, maxMemberID = 2000, 64

func (w *world) notify(ctx sqlite3.Context, args ...sqlite3.Value) {
	if w.notified == nil {
		w.notified = map[string]struct{}{}
	}
	if member := args[0].RawText(); len(member) < maxMemberID {
		w.notified[string(member)] = struct{}{}
	}
	if len(w.notified) > maxNotified {
		w.fail(ctx, failure.New(failure.TooLarge, "one transaction may notify %d members", maxNotified))
	}
}

func (w *world) stale(ctx sqlite3.Context, _ ...sqlite3.Value) {
	if w.writing {
		w.fail(ctx, failure.New(failure.SQL, "strand_stale() describes a read, and can't be used in a write"))
		return
	}
	w.used |= programs.FlagPosition
	ctx.ResultBool(w.env.Stale)
}

func (w *world) tellTime() int64 {
	w.toldTime = true
	return w.unixMilli()
}

func (w *world) unixMilli() int64 {
	w.used |= programs.FlagClock
	return w.env.Now.UnixMilli()
}

func (w *world) allowModifiers(ctx sqlite3.Context, modifiers []sqlite3.Value) bool {
	for _, m := range modifiers {
		if kind := m.Type(); kind != sqlite3.TEXT && kind != sqlite3.BLOB {
			continue
		}
		text, _, _ := bytes.Cut(m.RawText(), []byte{0})
		if len(text) <= len("localtime") && isTimeZoneModifier(string(text)) {
			w.fail(ctx, errTimeZone(string(text)))
			return false
		}
	}
	return true
}

// source gives each statement its own stream, so that one drawing more on replay doesn't disturb the next.
func (w *world) source() *rand.ChaCha8 {
	if w.seededFor != w.statement {
		var input [40]byte
		seed := w.seed()
		binary.BigEndian.PutUint64(input[copy(input[:], seed[:]):], uint64(w.statement))
		if w.random == nil {
			w.random = new(rand.ChaCha8)
		}
		w.random.Seed(sha256.Sum256(input[:]))
		w.seededFor = w.statement
		w.used |= programs.FlagSeed
	}
	return w.random
}

func (w *world) randomBlob(ctx sqlite3.Context, args ...sqlite3.Value) {
	n := max(args[0].Int64(), 1)
	if n > programs.MaxValue {
		ctx.ResultError(sqlite3.TOOBIG)
		return
	}
	blob := make([]byte, n)
	w.fillRandomly(blob)
	ctx.ResultBlob(blob)
}

func (w *world) fillRandomly(b []byte) {
	_, _ = w.source().Read(b) // never fails
}

// uuid7 follows RFC 9562: the time, an 18-bit counter that keeps a transaction's ids in order, and 56 random bits.
func (w *world) uuid7(ctx sqlite3.Context, _ ...sqlite3.Value) {
	const counterBits = 18
	n := w.uuids
	w.uuids++
	millis := uint64(w.unixMilli()) + n>>counterBits
	var id [16]byte
	binary.BigEndian.PutUint64(id[:], millis<<16|7<<12|n>>6&0xfff)
	binary.BigEndian.PutUint64(id[8:], 2<<62|n&0x3f<<56|w.source().Uint64()>>8)
	text := hex.AppendEncode(make([]byte, 0, 36), id[:4])
	for _, group := range [][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	ctx.ResultRawText(text)
}
