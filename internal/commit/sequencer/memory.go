package sequencer

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const (
	// maxOutcomeResults holds the row counts and row ids of about ten statements.
	maxOutcomeResults = 64
	// A session's row is padded to a multiple of this, so that SQLite overwrites it in place and the delta stays small.
	sessionPadding    = 64
	maxCachedSessions = 4096

	sessionsTable = "strand_private_sessions"
	upsertRow     = `INSERT INTO strand_private_sessions(name, state) VALUES(?, ?) ON CONFLICT DO UPDATE SET state = excluded.state`
	selectRow     = `SELECT state FROM strand_private_sessions WHERE name = ?`
	insertOutcome = `INSERT OR IGNORE INTO strand_private_outcomes VALUES(?, ?, ?)`
	selectOutcome = `SELECT outcome FROM strand_private_outcomes WHERE session = ? AND sequence >= ? ORDER BY sequence LIMIT 1`
)

// CreateTables adds the tables in which a new strand remembers its verdicts.
func CreateTables(s programs.System) error {
	scrub, err := engine.NewStrandsScrub(s)
	return errors.Join(err,
		s.Exec(`CREATE TABLE strand_private_sessions(id INTEGER PRIMARY KEY, name BLOB NOT NULL UNIQUE, state BLOB NOT NULL)`),
		s.Exec(`CREATE TABLE strand_private_outcomes(session INT, sequence INT, outcome BLOB NOT NULL,
			PRIMARY KEY(session, sequence)) WITHOUT ROWID`),
		keytable.Create(s),
		// Row 0 is the strand's clock. It shares a page with the sessions, which every batch changes anyway.
		s.Exec(`INSERT INTO strand_private_sessions VALUES(0, x'', ?)`, make([]byte, 8)),
		storeScrub(s, scrub),
		engine.StartQuarantine(s),
	)
}

// applicationTables drops the tables that no query can read.
func applicationTables(changed []string) []string {
	var tables []string
	for _, name := range changed {
		if !sqltext.IsPrivate(name) {
			tables = append(tables, wire.Text(name))
		}
	}
	slices.Sort(tables)
	return tables
}

// sessionName names an incarnation, or else a member's share.
type sessionName struct {
	device      ids.Device
	incarnation uint64
	member      string
}

// session is one incarnation's recent verdicts: only those that its device may still ask for.
type session struct {
	wire.Session
	name  []byte
	row   int64 // 0 until it is stored
	dirty bool
	// size is that of the row, and share who pays if it makes the strand grow.
	size  int
	share *session
}

// memory makes the first verdict on a transaction the only one. It lives in the database, so it commits with them.
type memory struct {
	writer   *engine.Writer
	sessions map[sessionName]*session
	dirty    []*session
	clock    time.Time
	saved    time.Time
	// latest is the voters' upper bound on the real time, as of the open batch.
	latest time.Time
	recentResults
	scrub    scrubbing
	book     ledger.Book
	keySweep keySweep
}

func openMemory(w *engine.Writer, r *replica.Replica) (*memory, error) {
	m := &memory{writer: w, sessions: map[sessionName]*session{}, recentResults: recentResults{replica: r}}
	err := w.System(func(s programs.System) (err error) {
		if m.clock, err = storedTime(s); err == nil {
			m.scrub, err = storedScrub(s)
		}
		if err == nil {
			m.keySweep, err = storedKeySweep(s)
		}
		return err
	})
	m.saved = m.clock
	return m, err
}

// forget empties the caches of an idle strand. All in them has been saved.
func (m *memory) forget() {
	m.sessions, m.dirty = map[sessionName]*session{}, nil
	m.book.Rest()
	m.recentResults = recentResults{replica: m.replica}
}

// row returns the first row of a query, or nil.
func (m *memory) row(sql string, args ...any) ([]any, error) {
	rows, err := m.writer.Query(sql, args...)
	if len(rows) == 0 {
		return nil, err
	}
	return rows[0], err
}

func column[T any](row []any, i int) (value T) {
	if i < len(row) {
		value, _ = row[i].(T)
	}
	return value
}

func digest(tx *wire.Transaction) uint64 { return xxh3.Hash(tx.GetProgram()) + 3*xxh3.Hash(tx.GetOp()) }

func shortName(prefix, suffix []byte) []byte {
	sum := sha256.Sum256(slices.Concat(prefix, []byte{0}, suffix))
	return sum[:16]
}

// advanceClock returns the strand's time, which never runs backwards.
func (m *memory) advanceClock(now time.Time) time.Time {
	if now = now.Truncate(time.Millisecond); now.After(m.clock) {
		m.clock = now
	}
	return m.clock
}

func (m *memory) load(key sessionName) (*session, error) {
	if s := m.sessions[key]; s != nil {
		return s, nil
	}
	s := key.unread()
	if err := m.writer.System(s.read); err != nil {
		return nil, err
	}
	m.sessions[key] = s
	return s, nil
}

// unread returns the session of that name, for [session.read] to fill.
func (key sessionName) unread() *session {
	return &session{name: shortName(key.device[:], append(binary.BigEndian.AppendUint64(nil, key.incarnation), key.member...))}
}

// read leaves a session as it is if it has no row.
func (s *session) read(sys programs.System) error {
	row, ok := sys.TryFloor(sessionsTable, s.name, nil)
	if !ok {
		rows, err := sys.Query(`SELECT id, state FROM strand_private_sessions WHERE name = ?`, s.name)
		if len(rows) == 0 {
			return err
		}
		row = programs.NamedRow{ID: column[int64](rows[0], 0), Name: s.name, Value: column[[]byte](rows[0], 1)}
	}
	if !bytes.Equal(row.Name, s.name) {
		return nil
	}
	s.row, s.size = row.ID, len(row.Value)
	return decodeSession(row.Value, &s.Session)
}

func decodeSession(padded []byte, s *wire.Session) error {
	state, _ := protowire.ConsumeBytes(padded)
	return wire.Unmarshal(state, s)
}

func (s *session) find(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(s.Outcomes, sequence, func(o *wire.Outcome, n uint64) int { return cmp.Compare(o.GetSequence(), n) })
}

// admit says why a transaction with no verdict can't run yet, if it can't.
func (s *session) admit(j *job) error {
	sequence := j.tx.GetSequence()
	switch {
	case j.submit.GetOrdered() && sequence != max(s.GetHighest()+1, j.submit.GetFloor()):
		return failure.New(failure.Overloaded, "the queued write before this one has not arrived")
	case sequence == 0 || sequence < j.submit.GetFloor() || sequence > 1<<62:
		return failure.New(failure.Invalid, "the transaction's sequence number is out of range")
	case sequence-max(s.GetFloor(), j.submit.GetFloor()) > protocol.MaxWindow && !j.tx.GetCancel() || len(s.GetOutcomes()) > 2*protocol.MaxWindow:
		return failure.New(failure.Overloaded, "this device has too many transactions unanswered")
	}
	return nil
}

// lacksEarlierWrite gives a reason to refuse a queued write if the strand has lost the one that committed before it,
// or has one that its device doesn't know of.
func (h *head) lacksEarlierWrite(j *job) (reason, err error) {
	after := j.tx.GetAfter()
	if after == nil {
		return h.mayBeOvertaken(j)
	}
	s, err := h.memory.load(sessionName{device: j.from, incarnation: after.GetIncarnation()})
	if err != nil {
		return nil, err
	}
	if s.GetHighest() < after.GetSequence() {
		return failure.New(failure.Conflict, "the strand has lost a queued write that had committed"), nil
	}
	return h.mayBeOvertaken(j)
}

// recall returns a transaction's earlier verdict, or nil if it has none.
func (m *memory) recall(s *session, j *job, mayWrite bool) (*wire.Verdict, error) {
	sequence := j.tx.GetSequence()
	if i, found := s.find(sequence); found {
		o := s.GetOutcomes()[i]
		if !j.tx.GetCancel() {
			if o.GetDigest() != uint32(digest(j.tx)) && o.GetDigest() != 0 {
				return rejection(failure.Invalid, "another transaction has used this id: two copies of one running device are active"), nil
			}
		} else if mayWrite {
			if err := m.keepForEver(s, o, o.GetSequence()); err != nil {
				return nil, err
			}
		}
		return verdictOf(o), nil
	}
	if sequence >= s.GetFloor() {
		return nil, nil //nolint:nilnil // no verdict is not an error
	}
	row, err := m.row(selectOutcome, s.row, sequence)
	o := new(wire.Outcome)
	if row != nil {
		err = wire.Unmarshal(column[[]byte](row, 0), o)
	}
	switch {
	case err != nil:
		return nil, err
	case row != nil && o.GetSequence() <= sequence:
		return verdictOf(o), nil
	case j.submit.GetOrdered(): // every rejection is kept, so it committed
		position, err := m.positionOf(s, sequence)
		return &wire.Verdict{Position: position}, err
	case j.tx.GetCause() == wire.Cause_CAUSE_DAMAGE: // and it may have been a queued write, which committed if it has a position
		position, err := m.positionOf(s, sequence)
		if position == 0 {
			return rejection(failure.UnknownOutcome, "damage to this device's disk, or its return to a backup, took the write, and the strand no longer knows how it ended"), err
		}
		return &wire.Verdict{Position: position}, err
	case j.tx.GetCancel(): // a device settles a doubt without leaving a row only if the transaction didn't commit
		return ledger.Confirmed(), nil
	default:
		return rejection(failure.UnknownOutcome, "the device has already been told this transaction's outcome"), nil
	}
}

// verdictOf leaves all but the smallest results for [head.answer] to find.
func verdictOf(o *wire.Outcome) *wire.Verdict {
	verdict := &wire.Verdict{Position: o.GetPosition(), Failure: o.GetFailure(), Results: o.GetResults(), ResultsLost: o.GetHasResults() && o.GetResults() == nil}
	verdict.OfKey, verdict.FailedPart = o.GetOfKey(), o.GetFailedPart()
	if f := verdict.GetFailure(); f.Is(failure.Conflict) {
		seer := "the transaction"
		if f.GetStatement() > 0 {
			seer = fmt.Sprintf("statement %d", f.GetStatement())
		}
		verdict.Failure = &wire.Failure{Code: f.GetCode(), Statement: f.GetStatement(), Message: "something that " + seer + " saw has changed; run the transaction again"}
	}
	return verdict
}

// record remembers a new verdict, and forgets those that the device has confirmed.
func (m *memory) record(s *session, j *job, v *wire.Verdict) error {
	o := &wire.Outcome{Sequence: j.tx.GetSequence(), Position: v.GetPosition(), Failure: protocol.Brief(v.GetFailure()), OfKey: v.GetOfKey()}
	o.HasResults, o.FailedPart = len(v.GetResults()) > 0 || v.GetResultsLost(), v.GetFailedPart()
	if !j.tx.GetCancel() {
		o.Digest = uint32(digest(j.tx))
	}
	keyHasResults := keepsResults(j.tx) && v.GetFailure() == nil
	if !j.submit.GetOrdered() && !j.tx.GetCancel() && !keyHasResults && areOnlyCounts(v.GetResults()) {
		o.Results = v.GetResults()
	}
	if j.submit.GetOrdered() && o.GetSequence() > s.GetHighest()+1 {
		// A damaged disk or a recovery has lost the writes between. Without this they would pass for committed.
		lost := &wire.Outcome{Sequence: s.GetHighest() + 1, Failure: ledger.PassedOver().GetFailure()}
		if err := m.keepForEver(s, lost, o.GetSequence()-1); err != nil {
			return err
		}
	}
	floor := max(s.GetFloor(), j.submit.GetFloor())
	confirmed, _ := s.find(floor)
	if j.submit.GetOrdered() {
		if err := m.keepPositions(s, s.GetOutcomes()[:confirmed]); err != nil {
			return err
		}
	}
	if j.tx.GetCancel() || j.submit.GetOrdered() && (o.GetFailure() != nil || o.GetOfKey()) {
		if err := m.keepForEver(s, o, o.GetSequence()); err != nil {
			return err
		}
	}
	// The session changes last, so that a job that is refused for an error above leaves no verdict.
	s.Floor, s.Highest, s.Outcomes = floor, max(s.GetHighest(), o.GetSequence()), s.GetOutcomes()[confirmed:]
	at, _ := s.find(o.GetSequence())
	s.Outcomes = slices.Insert(s.Outcomes, at, o)
	m.markDirty(s)
	return nil
}

// areOnlyCounts reports whether results are small enough to be kept with their outcome, where even a leader that has
// caught up by pages finds them. Rows are not, since they would stay there after their deletion.
func areOnlyCounts(encoded []byte) bool {
	if len(encoded) > maxOutcomeResults {
		return false
	}
	results, err := programs.DecodeResults(encoded)
	return err == nil && !slices.ContainsFunc(results, func(r programs.Result) bool { return len(r.Rows) > 0 })
}

func (m *memory) markDirty(s *session) {
	if !s.dirty {
		s.dirty, m.dirty = true, append(m.dirty, s)
	}
}

// keepForEver stores an outcome that a device restored from a backup may ask for years later.
func (m *memory) keepForEver(s *session, o *wire.Outcome, through uint64) error {
	return m.withRow(s, func(sys programs.System) error { return sys.Exec(insertOutcome, s.row, through, wire.Marshal(o)) })
}

// withRow runs a transaction that needs the session to have an id.
func (m *memory) withRow(s *session, write func(programs.System) error) error {
	return m.writer.System(func(sys programs.System) error {
		if s.row == 0 {
			if err := s.store(sys); err != nil {
				return err
			}
		}
		return write(sys)
	})
}

func (s *session) store(sys programs.System) error {
	state := protowire.AppendBytes(nil, wire.Marshal(&s.Session))
	padded := sessionPadding
	for padded < len(state) {
		padded *= 2
	}
	state, s.size = append(state, make([]byte, padded-len(state))...), padded
	if s.row != 0 {
		return setState(sys, s.row, state)
	}
	var err error
	s.row, err = sys.Insert(`INSERT INTO strand_private_sessions(name, state) VALUES(?, ?)`, s.name, state)
	return err
}

func setState(sys programs.System, row int64, state []byte) error {
	if sys.TryOverwrite(sessionsTable, row, state) {
		return nil
	}
	return sys.Exec(`UPDATE strand_private_sessions SET state = ? WHERE id = ?`, state, row)
}

// save writes the sessions that a batch has touched, in one SQLite transaction.
func (m *memory) save() error {
	// A redemption has no session, but it is dated too.
	if len(m.dirty) == 0 && (m.writer.Dirty() == 0 || m.clock.Unix() == m.saved.Unix()) {
		return nil
	}
	var blamed *session // the share of the row that has grown most
	before, most := m.writer.Size(), 0
	err := m.writer.System(func(sys programs.System) error {
		for _, s := range m.dirty {
			size := s.size
			if err := s.store(sys); err != nil {
				return err
			}
			if s.dirty = false; s.size-size > most {
				blamed, most = s.share, s.size-size
			}
		}
		if m.clock.Unix() == m.saved.Unix() {
			return nil
		}
		m.saved = m.clock
		return setState(sys, 0, binary.BigEndian.AppendUint64(nil, uint64(m.clock.UnixMilli())))
	})
	m.dirty = m.dirty[:0]
	if m.charge(blamed, before); err == nil {
		err = m.save()
	}
	if len(m.sessions) > maxCachedSessions {
		clear(m.sessions)
	}
	return err
}
