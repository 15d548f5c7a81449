package sequencer

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/wire"
)

// A member's idempotency key has one outcome, which every way of ending a transaction asks for.
//
// A request of several writes has one for each part. Its statements have places, which are the same in every attempt, and a
// transaction uses up all those that it spans, so no statement can commit twice however a repeat groups or skips them.
// A transaction with no part spans them all. docs/formats/protocol.md describes the rows.

const (
	// KeyLifetime is how long an idempotency key is remembered.
	KeyLifetime = 30 * 24 * time.Hour

	// lastPlace ends a part that reaches the end of its request.
	lastPlace = math.MaxUint32
	// maxUses bounds the rows of one key that are read at a time.
	maxUses = 4096
	// maxSurvived bounds the failed statements of one commit that are remembered.
	maxSurvived = 16
	// maxNumber bounds the numbers of one key that are read.
	maxNumber = math.MaxInt16
	// numberGap is how many numbers in a row may have been given to transactions that left no row.
	numberGap = 64
)

// withdrawn is the digest of a withdrawal, which has no program.
var withdrawn = digest(nil)

// KeyDigest tells a transaction from others under its key. Unlike [digest], it is the same when the application runs it again.
func KeyDigest(tx *wire.Transaction) uint64 {
	return KeyDigestOf(engine.HashOfWork(tx.GetProgram()), tx.GetOp())
}

// KeyDigestOf is [KeyDigest] for a program that is known by its [engine.HashOfWork].
func KeyDigestOf(program uint64, op []byte) uint64 { return program + 3*xxh3.Hash(op) }

// isWithdrawal reports whether a transaction only asks for its key's verdict, and makes that a rejection if there is none.
func isWithdrawal(tx *wire.Transaction) bool {
	return tx.GetKey() != "" && !tx.GetCancel() && len(tx.GetProgram()) == 0 && tx.GetOp() == nil
}

// standsFor returns the key digest of a transaction, or of the one that a cancellation settles.
func standsFor(tx *wire.Transaction) uint64 {
	switch {
	case !tx.GetCancel():
		return KeyDigest(tx)
	case tx.GetDigest() == 0 && tx.GetCause() == wire.Cause_CAUSE_UNWANTED: // its device doesn't say
		return withdrawn
	}
	return tx.GetDigest()
}

// keyName is the name of a key's row, and starts those of its parts.
type keyName []byte

func nameOf(member, key string) keyName { return shortName([]byte(member), []byte(key)) }

// survivalOf names the row which says that a key's transaction went on from a failed statement, and committed.
// No key holds the byte between the two.
func survivalOf(member, key string, failed uint64) keyName {
	return nameOf(member, string(binary.BigEndian.AppendUint64([]byte(wire.RequestKey(key)+"\xff"), failed)))
}

// part puts the last place first, so that a search for a place lands on the row that may span it.
func (n keyName) part(first, last uint32) keyName {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(slices.Clip(n), last), first)
}

// seal names the row by which a withdrawal closes the places that no transaction has used. It sorts after every part.
func (n keyName) seal() keyName { return n.part(lastPlace, lastPlace) }

func placesOf(part *wire.KeyPart) (first, last uint32) {
	first = min(max(part.GetFirst(), 1), lastPlace-1)
	return first, max(first, cmp.Or(part.GetLast(), lastPlace))
}

// use is a row of the table of keys, without its verdict.
type use struct {
	id     int64
	name   keyName
	digest uint64
	// twin says that it is the row of another write of the same request, even if that has the same statements.
	twin bool
}

// places reverses [keyName.part].
func (u use) places() (first, last uint32) {
	return binary.BigEndian.Uint32(u.name[len(u.name)-4:]), binary.BigEndian.Uint32(u.name[len(u.name)-8:])
}

func (m *memory) usesBetween(from, to keyName, limit uint32) (uses []use, err error) {
	err = m.writer.System(func(s engine.System) error {
		rows, err := s.Query(`SELECT id, name, digest FROM strand_private_keys WHERE name BETWEEN ? AND ? ORDER BY name LIMIT ?`,
			[]byte(from), []byte(to), int64(min(limit, maxUses)))
		for _, row := range rows {
			uses = append(uses, use{id: column[int64](row, 0), name: column[[]byte](row, 1), digest: uint64(column[int64](row, 2))})
		}
		return err
	})
	return uses, err
}

// usesOfWhole returns the rows that bear on a transaction with no part.
func (m *memory) usesOfWhole(member string, tx *wire.Transaction) ([]use, error) {
	name := nameOf(member, tx.GetKey())
	uses, err := m.usesBetween(name, name.seal(), maxUses)
	if err != nil {
		return nil, err
	}
	var more []use
	switch key := wire.RequestKey(tx.GetKey()); {
	case key != tx.GetKey(): // its device names no parts
		more, err = m.withdrawalsOf(nameOf(member, key))
	case slices.ContainsFunc(uses, func(u use) bool { return len(u.name) > len(name) && u.digest != withdrawn }):
		uses = slices.DeleteFunc(uses, func(u use) bool { return len(u.name) == len(name) }) // it may only echo a part
		more, _, err = m.numberedUses(member, key, 1, numberGap, numberGap)
	case standsFor(tx) == withdrawn:
		more, _, err = m.numberedUses(member, key, 2, numberGap, numberGap)
	}
	return append(uses, more...), err
}

func (m *memory) withdrawalsOf(name keyName) ([]use, error) {
	uses, err := m.usesBetween(name, name.seal(), maxUses)
	return slices.DeleteFunc(uses, func(u use) bool { return u.digest != withdrawn }), err
}

// usesOfPart returns the rows that bear on a transaction that spans a part of its request.
func (m *memory) usesOfPart(member string, tx *wire.Transaction) ([]use, error) {
	key, part := wire.RequestKey(tx.GetKey()), tx.GetPart()
	name := nameOf(member, key)
	first, last := placesOf(part)
	final := name.part(lastPlace-1, lastPlace)
	uses, err := m.usesBetween(name.part(0, first), final, last-first+1) // parts never overlap, so no more can
	if err != nil {
		return nil, err
	}
	uses = slices.DeleteFunc(uses, func(u use) bool {
		from, to := u.places()
		return from > last || part.GetSkipped() && to > last // which only spans them, having skipped them too
	})
	for i, u := range uses {
		_, to := u.places()
		uses[i].twin = to != last && !part.GetDivisible()
	}
	// Rows with no places may be those of the request's other writes, unless it is skipping them all.
	if len(uses) == 0 && (!part.GetSkipped() || key == tx.GetKey() && last == lastPlace) {
		if uses, err = m.unplacedUses(member, key, tx); err != nil {
			return nil, err
		}
	}
	if tx.GetCause() == wire.Cause_CAUSE_QUESTION { // it commits nothing, and a rejection would stop a repeat short of what did
		return uses, nil
	}
	seal, err := m.usesBetween(name.seal(), name.seal(), 1)
	return append(uses, seal...), err
}

// unplacedUses returns the rows that bear on a part whose places no other has used. They were left by a device or a leader
// that knew of no parts, and which statements that ran is not known. So a write finds its own among them, or doesn't run,
// unless they all belong to the writes before it. During an upgrade, one request can have rows of both kinds.
func (m *memory) unplacedUses(member, key string, tx *wire.Transaction) ([]use, error) {
	name, part := nameOf(member, key), tx.GetPart()
	parts, err := m.usesBetween(name.part(0, 0), name.part(lastPlace-1, lastPlace), 1)
	if err != nil {
		return nil, err
	}
	unplaced, placed, err := m.usesByNumber(member, key, part, len(parts) > 0)
	if err != nil || len(unplaced) == 0 && len(parts) > 0 {
		return nil, err
	}
	isWhole := len(parts) == 0 && len(placed) > 0
	if isWhole {
		unplaced = append(placed, unplaced...)
	}
	first, _ := placesOf(part)
	earlier, err := m.usesBetween(name.part(0, 0), name.part(lastPlace, first-1), maxUses)
	if err != nil {
		return nil, err
	}
	twins, own := part.GetTwins(), standsFor(tx)
	for _, u := range earlier {
		if twins > 0 && u.digest == own {
			twins--
		}
	}
	for i := range unplaced {
		if twins > 0 && unplaced[i].digest == own {
			unplaced[i].twin, twins = true, twins-1
		}
	}
	mayBeOwn := slices.ContainsFunc(unplaced, func(u use) bool { return u.digest == withdrawn || u.digest == own && !u.twin })
	if isWhole || mayBeOwn {
		return unplaced, nil
	}
	if before, err := m.cameBefore(slices.Concat(earlier, unplaced), tx); before || err != nil {
		return nil, err
	}
	return unplaced, nil
}

// cameBefore reports whether an attempt's earlier transactions account for all of its key's rows.
func (m *memory) cameBefore(uses []use, tx *wire.Transaction) (bool, error) {
	if len(uses) >= min(wire.KeyNumber(tx.GetKey()), maxUses) { // there may be more than were read
		return false, nil
	}
	var commits uint32
	for _, u := range uses {
		verdict, err := m.verdictOfUse(u)
		if err != nil {
			return false, err
		} else if verdict.GetFailure() == nil {
			commits++
		}
	}
	return commits <= tx.GetPart().GetCommitted(), nil
}

// usesByNumber returns the rows under any number that another attempt may have given a part. A long request can't read them
// all for each write. So once it has parts, and no more use for the placed rows, it is enough to have found no others.
func (m *memory) usesByNumber(member, key string, part *wire.KeyPart, hasParts bool) (unplaced, placed []use, err error) {
	name, last := string(nameOf(member, key)), int(min(part.GetPlaces(), maxUses))
	if hasParts && m.placedThrough[name] >= last {
		return nil, nil, nil
	}
	if unplaced, placed, err = m.numberedUses(member, key, 1, last, numberGap); len(unplaced) == 0 && err == nil {
		if m.placedThrough == nil || len(m.placedThrough) >= maxUses {
			m.placedThrough = map[string]int{}
		}
		m.placedThrough[name] = last
	}
	return unplaced, placed, err
}

// numberedUses returns the rows under a key's numbers, in order. Beyond the last, it goes on for gap after any that it finds.
func (m *memory) numberedUses(member, key string, from, last, gap int) (unplaced, placed []use, _ error) {
	for n := from; n <= min(last, maxNumber) && len(unplaced) < maxUses; n++ {
		name := nameOf(member, wire.NumberedKey(key, n))
		found, err := m.usesBetween(name, name, 1)
		if err != nil {
			return nil, nil, err
		} else if len(found) == 0 {
			continue
		}
		verdict, err := m.verdictOfUse(found[0])
		if err != nil {
			return nil, nil, err
		}
		if last = max(last, n+gap); verdict.GetPlaced() {
			placed = append(placed, found[0])
		} else {
			unplaced = append(unplaced, found[0])
		}
	}
	return unplaced, placed, nil
}

func (m *memory) verdictOfUse(u use) (*wire.Verdict, error) {
	row, err := m.row(`SELECT verdict FROM strand_private_keys WHERE id = ?`, u.id)
	if err != nil {
		return nil, err
	}
	verdict := new(wire.Verdict)
	err = wire.Unmarshal(column[[]byte](row, 0), verdict)
	verdict.OfKey = verdict.GetFailure() == nil
	return verdict, err
}

// recallKey returns the verdict that a member's idempotency key gives a transaction, or nil if the key is free for it.
func (m *memory) recallKey(member string, tx *wire.Transaction) (*wire.Verdict, error) {
	if tx.GetCause() == wire.Cause_CAUSE_QUESTION && tx.GetDigest() != 0 {
		name := survivalOf(member, tx.GetKey(), tx.GetDigest())
		if same, err := m.usesBetween(name, name, 1); len(same) > 0 || err != nil {
			return nil, err // so the repeat goes on too, and gets the outcome at its end
		}
	}
	find := m.usesOfWhole
	if tx.GetPart() != nil {
		find = m.usesOfPart
	}
	uses, err := find(member, tx)
	if len(uses) == 0 || err != nil {
		return nil, err
	}
	own, exact := standsFor(tx), digest(tx) // rows were once stored under the second
	if i := slices.IndexFunc(uses, func(u use) bool { return !u.twin && u.digest != withdrawn && (u.digest == own || u.digest == exact) }); i >= 0 {
		return m.verdictOfUse(uses[i])
	}
	others := slices.DeleteFunc(slices.Clone(uses), func(u use) bool { return u.digest == withdrawn })
	if len(others) == 0 {
		return m.verdictOfUse(uses[0])
	}
	outcome, err := m.outcomeOf(others)
	switch {
	case err != nil:
		return nil, err
	case own == withdrawn:
		return &wire.Verdict{Position: outcome.GetPosition(), Failure: outcome.GetFailure(), OfKey: outcome.GetOfKey()}, nil
	}
	return &wire.Verdict{Failure: wire.FailureOf(failure.KeyUsed(outcome.GetFailure() == nil, outcome.GetPosition()))}, nil
}

// outcomeOf sums up a request as its last commit, or else its first rejection.
func (m *memory) outcomeOf(uses []use) (verdict *wire.Verdict, err error) {
	slices.SortFunc(uses, func(a, b use) int { return cmp.Compare(a.id, b.id) })
	for _, u := range slices.Backward(uses) {
		if verdict, err = m.verdictOfUse(u); err != nil || verdict.GetFailure() == nil {
			break
		}
	}
	return verdict, err
}

// recordKey stores the verdict of a transaction for which its key was free.
func (m *memory) recordKey(member string, j *job, v *wire.Verdict) error {
	tx := j.tx
	kept := &wire.Verdict{Position: v.GetPosition(), Failure: brief(v.GetFailure()), Results: v.GetResults()}
	bare := &wire.Verdict{Position: kept.GetPosition(), Failure: kept.GetFailure(), ResultsLost: len(v.GetResults()) > 0}
	if len(kept.GetResults()) > maxKeptResults || !keepsResults(tx) || j.tried != nil && j.tried.noKeptResults {
		kept = bare
	}
	placed := tx.GetPart() != nil || wire.KeyNumber(tx.GetKey()) == 1
	kept.Placed, bare.Placed = placed, placed
	if !placed {
		delete(m.placedThrough, string(nameOf(member, wire.RequestKey(tx.GetKey()))))
	}
	name, own := nameOf(member, tx.GetKey()), standsFor(tx)
	return m.writer.System(func(s engine.System) error {
		if err := m.recordSurvivals(s, member, tx, v); err != nil {
			return err
		}
		if tx.GetPart() == nil {
			return m.insertUse(s, name, own, kept)
		}
		first, last := placesOf(tx.GetPart())
		if tx.GetPart().GetDivisible() && v.GetFailure() != nil {
			last = first
		}
		// A voter that knows of no parts may lead next, and looks under the numbered key.
		return cmp.Or(m.insertUse(s, name, own, bare), m.insertUse(s, nameOf(member, wire.RequestKey(tx.GetKey())).part(first, last), own, kept))
	})
}

// recordSurvivals lets a repeat tell the failures that its first attempt also met from those that it has caused.
func (m *memory) recordSurvivals(s engine.System, member string, tx *wire.Transaction, v *wire.Verdict) error {
	if v.GetFailure() != nil || strings.HasPrefix(tx.GetKey(), wire.AutomaticKey) {
		return nil
	}
	survived, _ := engine.HashesOfFailures(tx.GetProgram(), maxSurvived)
	for _, failed := range survived {
		if err := m.insertUse(s, survivalOf(member, tx.GetKey(), failed), failed, new(wire.Verdict)); err != nil {
			return err
		}
	}
	return nil
}

// sealKey keeps the rest of a request from committing under a key that has an outcome.
func (m *memory) sealKey(member, key string) error {
	return m.writer.System(func(s engine.System) error {
		return m.insertUse(s, nameOf(member, key).seal(), withdrawn, rejection(failure.Rejected, "the key was withdrawn before this write came, so it will never commit"))
	})
}

// insertUse leaves a row that is already there as it is. It drops the oldest rows faster than they are added.
func (m *memory) insertUse(s engine.System, name keyName, digest uint64, v *wire.Verdict) error {
	err := cmp.Or(
		s.Exec(`DELETE FROM strand_private_keys WHERE id < (SELECT min(id) + 2 FROM strand_private_keys) AND at < ?`, m.clock.Add(-KeyLifetime).Unix()),
		// A row that a fast clock has dated goes to the back, or it would keep all that follow it.
		s.Exec(`UPDATE strand_private_keys SET id = (SELECT max(id) + 1 FROM strand_private_keys)
			WHERE id = (SELECT min(id) FROM strand_private_keys) AND at > ?`, m.clock.Add(time.Hour).Unix()))
	if err != nil {
		return err
	}
	// The strand's time may lag and then jump, so a key is dated by the latest time that it can be.
	at := task.Later(m.clock, m.latest)
	return s.Exec(`INSERT OR IGNORE INTO strand_private_keys(name, digest, at, verdict) VALUES(?, ?, ?, ?)`, []byte(name), int64(digest), at.Unix(), wire.Marshal(v))
}
