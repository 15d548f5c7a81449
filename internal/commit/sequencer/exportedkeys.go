package sequencer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/keytable"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

// An export names the idempotency keys of its latest commits. A strand that has lost those commits takes the keys over
// when it restores the file, or a repeat would add its rows to the restored ones.

// maxExportedKeys take about 4 MiB.
const maxExportedKeys = 1 << 18

// MarkAt returns the mark of an export of a state, or of an earlier position of it.
func MarkAt(s programs.System, position uint64) (mark engine.Mark, err error) {
	mark.Position = position
	if mark.Tenure, err = TenureAt(s, position); err != nil {
		return mark, err
	}
	if mark.Queues, err = QueueEnds(s); err != nil { // of an earlier position, they say too much, which is safe
		return mark, err
	}
	keys, err := listKeys(s, position, maxExportedKeys)
	if err == nil {
		mark.Keys = keys.encode()
	}
	return mark, err
}

// Mark is [MarkAt] for the state's own position.
func (s State) Mark(pool *engine.Pool) (mark engine.Mark, _ error) {
	w, err := pool.NewWriter(s.Pages)
	if err != nil {
		return mark, err
	}
	defer w.Close()
	err = w.System(func(sys programs.System) (err error) {
		mark, err = MarkAt(sys, s.Position)
		return err
	})
	return mark, err
}

// KinshipOf compares the mark that a file claims with a state, which is at a position.
func KinshipOf(s programs.System, position uint64, claimed engine.Mark) (engine.Kinship, error) {
	holds := func(at, committedBy uint64) (bool, error) {
		own, err := TenureAt(s, at)
		return at <= position && (own == committedBy || own == 0), err
	}
	if held, err := holds(claimed.Position, claimed.Tenure); held || err != nil {
		return engine.Ancestor, err
	}
	keys, ok := decodeKeys(claimed.Keys)
	if !ok {
		return engine.LostWithoutKeys, nil
	}
	if held, err := holds(keys.after, keys.tenure); !held || err != nil {
		return engine.LostWithoutKeys, err
	}
	return engine.LostWithKeys, nil
}

// keyList names the key of every commit after a position, which was committed by a tenure.
type keyList struct {
	after, tenure uint64
	names         []keytable.Name
}

// mayHaveRows reports whether a key's transaction committed, here or in a file that has been restored.
func mayHaveRows(outcome []byte) bool {
	var o wire.KeyOutcome
	return wire.Unmarshal(outcome, &o) != nil || o.GetFailure() == nil || o.GetFailure().Is(failure.MaybeUndone)
}

// listKeys lists at most so many of the last keys up to a position.
func listKeys(s programs.System, through uint64, most int) (list keyList, err error) {
	type used struct {
		keytable.Name
		position uint64
	}
	var keys []used
	trim := func() {
		if len(keys) > most {
			slices.SortFunc(keys, func(a, b used) int { return cmp.Compare(b.position, a.position) })
			list.after, keys = max(list.after, keys[most].position), keys[:most]
		}
	}
	packed, err := keytable.Exists(s)
	if err != nil {
		return list, err
	}
	if list.after, err = (&oldRows{isAll: !packed}).lastCommit(s, through); err == nil && packed {
		err = keytable.Each(s, mayHaveRows, func(n keytable.Name, position uint64) {
			if position > through || position != 0 && position <= list.after {
				return
			}
			if keys = append(keys, used{n, position}); len(keys) > most+most/4 {
				trim()
			}
		})
	}
	if err != nil {
		return list, err
	}
	trim()
	for _, k := range keys {
		list.names = append(list.names, k.Name)
	}
	slices.SortFunc(list.names, func(a, b keytable.Name) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), bytes.Compare(a.Hash[:], b.Hash[:]))
	})
	list.tenure, err = TenureAt(s, list.after)
	return list, err
}

// encode gives a member's id only with its first key.
func (l keyList) encode() string {
	b, member := binary.AppendVarint(binary.AppendVarint(nil, int64(l.after)), int64(l.tenure)), ""
	for _, n := range l.names {
		if n.Member == member {
			b = programs.AppendBytes(b, "")
		} else {
			b, member = programs.AppendBytes(b, n.Member), n.Member
		}
		b = binary.AppendVarint(append(b, n.Hash[:]...), int64(n.Expiry))
	}
	return string(b)
}

// decodeKeys takes any bytes, since a file can be edited.
func decodeKeys(encoded string) (l keyList, ok bool) {
	d := programs.Decoder{Rest: []byte(encoded)}
	l.after, l.tenure = uint64(d.Varint()), uint64(d.Varint())
	var n keytable.Name
	for len(d.Rest) > 0 && !d.Bad && len(l.names) < maxExportedKeys {
		n.Member = cmp.Or(string(d.Bytes()), n.Member)
		for i := range n.Hash {
			n.Hash[i] = d.Byte()
		}
		n.Expiry = uint64(d.Varint())
		l.names = append(l.names, n)
	}
	if d.Bad || len(d.Rest) > 0 {
		return keyList{}, false
	}
	return l, true
}

// adoptKeys takes each key that the file of the restore which has just committed names, unless that has committed here too.
// A rejection or a withdrawal since the loss of its commit is not true beside its rows.
func (h *head) adoptKeys(s programs.System, claimed engine.Mark) error {
	list, _ := decodeKeys(claimed.Keys)
	if len(list.names) == 0 {
		return nil
	}
	h.takeTime()
	h.memory.slot = keySlot{}
	entry := keytable.Entry{Position: h.position, Outcome: wire.Marshal(&wire.KeyOutcome{Failure: mayBeBack(h.position).GetFailure()})}
	for _, n := range list.names { // even of a member whose admission was lost, since its link gives it the same id again
		stands := func(own keytable.Entry) bool {
			return mayHaveRows(own.Outcome) && (own.Expiry.After(h.memory.clock) || own.Expiry.Unix() >= int64(n.Expiry))
		}
		if err := keytable.Adopt(s, n, entry, h.memory.clock.Add(-h.roster.KeyPatience(h.memory.clock)), stands); err != nil {
			return err
		}
	}
	return nil
}

func noteLostOwners(s programs.System, owners map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		if device, unparsed := ids.ParseDevice(name); unparsed == nil && owners[name] != "" { // a file can be edited
			if err := s.Exec(upsertRow, ownerRow(device), []byte(owners[name])); err != nil {
				return err
			}
		}
	}
	return nil
}

func ownerRow(device ids.Device) []byte { return []byte(ownerPrefix + device.String()) }

// recallDevicesKey is [memory.recallKeyFor] for a device that may have come back as a new member, since a recovery lost its
// admission. A key that a restored file has under its former member holds for it too. It learns nothing else of that member's.
func (h *head) recallDevicesKey(member string, j *job) (*wire.Verdict, error) {
	own, err := h.memory.recallKeyFor(member, j)
	if own != nil || err != nil || len(h.roster.Restores) == 0 {
		return own, err
	}
	return h.memory.recallFormerKey(j.from, j.tx, madeAt(j.tx, j.submit.GetOrdered(), h.memory.clock))
}

func (m *memory) recallFormerKey(device ids.Device, tx *wire.Transaction, made time.Time) (*wire.Verdict, error) {
	row, err := m.row(selectRow, ownerRow(device))
	if row == nil || err != nil {
		return nil, err
	}
	former, err := m.recallKeyAt(string(column[[]byte](row, 0)), tx, made)
	if !former.GetFailure().Is(failure.MaybeUndone) {
		former = nil
	}
	return former, err
}
