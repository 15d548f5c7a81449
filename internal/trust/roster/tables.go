package roster

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// version is that of the tables and of Ops.
const version = 1

// Rows of the public tables are never deleted, so that a schema can refer to them. Times are Unix seconds.
var schema = []string{
	`CREATE TABLE strand_members(id TEXT PRIMARY KEY, name TEXT NOT NULL, can TEXT NOT NULL,
  invited_by TEXT, joined_at INT NOT NULL, removed_at INT) STRICT, WITHOUT ROWID`,
	`CREATE TABLE strand_devices(id TEXT PRIMARY KEY, member TEXT NOT NULL, storage INT NOT NULL, host INT NOT NULL,
  added_by TEXT, joined_at INT NOT NULL, removed_at INT) STRICT, WITHOUT ROWID`,
	`CREATE TABLE strand_invitations(id TEXT PRIMARY KEY, kind TEXT NOT NULL, can TEXT NOT NULL, name TEXT, member TEXT,
  issuer TEXT NOT NULL, issuer_device TEXT NOT NULL, issued_at INT NOT NULL, expires_at INT NOT NULL,
  state TEXT NOT NULL, device TEXT) STRICT, WITHOUT ROWID`,
	`CREATE TABLE strand_private_devices(id TEXT PRIMARY KEY, seat INT NOT NULL, consent BLOB,
  since INT NOT NULL, era INT NOT NULL, log_from INT NOT NULL) STRICT, WITHOUT ROWID`,
	`CREATE TABLE strand_private_invitations(id TEXT PRIMARY KEY, secret BLOB NOT NULL, position INT NOT NULL,
  by_clocks INT NOT NULL) STRICT, WITHOUT ROWID`,
	`CREATE TABLE strand_private_settings(id INTEGER PRIMARY KEY, settings BLOB NOT NULL) STRICT`,
}

// The states of an invitation. Only an open one has a row in strand_private_invitations.
const (
	stateOpen      = "open"
	stateUsed      = "used"
	stateCancelled = "cancelled"
	stateExpired   = "expired"
)

// table is how to read one kind of row.
type table struct {
	query string
	add   func(*Roster, *row)
}

var (
	settingsTable = table{`SELECT settings FROM strand_private_settings`, (*Roster).addSettings}
	membersTable  = table{`SELECT id, name, can, removed_at IS NOT NULL FROM strand_members`, (*Roster).addMember}
	devicesTable  = table{`SELECT id, member, storage, seat, removed_at IS NOT NULL, host, added_by, consent, since, era, log_from, joined_at
		FROM strand_devices JOIN strand_private_devices USING (id)`, (*Roster).addDevice}
	invitationsTable = table{`SELECT id, kind, can, name, member, issuer, issuer_device, expires_at, secret, position, issued_at, by_clocks
		FROM strand_private_invitations CROSS JOIN strand_invitations USING (id)`, (*Roster).addInvitation}
)

// Load reads the system tables.
func Load(s programs.System) (*Roster, error) {
	r := new(Roster)
	for _, t := range []*rows{&r.Members.rows, &r.Devices.rows} {
		t.gather()
		defer t.pack()
	}
	return r.complete(s, func(t table) error { return r.read(s, t, "") })
}

// Refresh returns what [Load] would, after Ops that have touched the given ids. It reads only their rows.
func (r *Roster) Refresh(s programs.System, touched []string) (*Roster, error) {
	touched = slices.Compact(slices.Sorted(slices.Values(touched)))
	next := r.clone()
	next.Invitations = slices.DeleteFunc(next.Invitations, func(v Invitation) bool { return slices.Contains(touched, v.ID) })
	// One query with json_each won't do, since a member's table can take that name.
	return next.complete(s, func(t table) (err error) {
		for _, id := range touched {
			err = cmp.Or(err, next.read(s, t, ` WHERE id = ?`, id))
		}
		return err
	})
}

func (r *Roster) clone() *Roster {
	c := *r
	c.Invitations, c.Relays = slices.Clone(r.Invitations), slices.Clone(r.Relays)
	return &c
}

// complete reads the settings into r, and has read add the rows of each other table.
func (r *Roster) complete(s programs.System, read func(table) error) (*Roster, error) {
	r.DiscoveryKeys, r.eras = nil, nil
	err := r.read(s, settingsTable, "")
	for _, t := range []table{membersTable, devicesTable, invitationsTable} {
		err = cmp.Or(err, read(t))
	}
	if r.namesDevices {
		err = cmp.Or(err, read(namesTable))
	}
	if r.listsRoles {
		err = cmp.Or(err, read(rolesTable))
	} else {
		r.exceptHosts()
	}
	if r.listsNoCopy {
		err = cmp.Or(err, read(noCopyTable))
	}
	if r.hasAliases {
		err = cmp.Or(err, read(aliasesTable))
	}
	if r.listsPersonalKeys {
		err = cmp.Or(err, read(personalKeysTable))
	}
	if err == nil && len(r.DiscoveryKeys) == 0 {
		err = errors.New("the strand has no settings")
	}
	if err != nil {
		return nil, fmt.Errorf("load roster: %w", err)
	}
	slices.SortFunc(r.Invitations, func(a, b Invitation) int { return cmp.Compare(a.position, b.position) })
	return r, nil
}

func (r *Roster) read(s programs.System, t table, filter string, args ...any) error {
	rows, err := s.Query(t.query+filter, args...)
	for _, values := range rows {
		row := row{values: values}
		if t.add(r, &row); row.err != nil {
			return row.err
		}
	}
	return err
}

func (r *Roster) addSettings(w *row) {
	var s rosterpb.Settings
	w.fail(proto.Unmarshal(next[[]byte](w), &s))
	if s.Version != version {
		w.fail(fmt.Errorf("the strand's tables are version %d, and this program reads version %d", s.Version, version))
	}
	r.Name, r.Relays, r.namesDevices, r.hasAliases = s.Name, s.Relays, s.NamesDevices, s.HasAliases
	r.Level, r.ReadLevel = level.Level(s.Level), level.Level(s.ReadLevel)
	r.hasStoodIn, r.storageGrantedAt, r.listsNoCopy = s.HasStoodIn, s.StorageGrantedAt, s.ListsNoCopy
	r.defaultStorage, _ = ids.DeviceFrom(s.DefaultStorage)
	closure, err := closureFrom(s.Closure)
	w.fail(err)
	r.Closure, r.promoted = closure, s.Promoted
	r.Restores = decodeRestores(s.Restores)
	r.Pool, r.Pooled = pool.Decode(s.Pool), decodePooled(s.Pooled)
	r.keyLifetime = time.Duration(s.KeyLifetimeMs) * time.Millisecond
	r.Forgettings, r.ForgetsKeys = decodeForgettings(s.Forgettings), s.ForgetsKeys
	w.fail(r.DefaultCaps.UnmarshalText([]byte(s.DefaultCan)))
	r.loadRoles(&s, w)
	r.Migrations.load(&s)
	r.listsPush, r.Confines, r.listsPersonalKeys = s.ListsPush, s.Confines, s.ListsPersonalKeys
	r.Changelog = Changelog{time.Duration(s.KeepChangelogNs), s.ChangelogFrom, s.ChangelogBeganMs, s.ChangelogErasedMs}
	r.joinedAt, r.Deleted = s.JoinedAt, s.Deleted
	for _, k := range s.DiscoveryKeys {
		r.DiscoveryKeys, r.eras = append(r.DiscoveryKeys, w.key(k.Key)), append(r.eras, k.Era)
	}
}

func (r *Roster) addMember(w *row) {
	m := Member{ID: next[string](w), Name: next[string](w), Caps: w.caps(), Removed: w.flag()}
	m.Role = r.impliedRole(m.Caps)
	r.Members.Put(m)
}

func (r *Roster) addDevice(w *row) {
	d := Device{
		ID: w.device(), Member: next[string](w), Storage: w.flag(), Seat: uint64(next[int64](w)), Removed: w.flag(),
		Host: w.flag(), AddedBy: next[string](w), Consent: next[[]byte](w), Since: uint64(next[int64](w)), era: next[int64](w),
		LogFrom: uint64(next[int64](w)), Joined: time.Unix(next[int64](w), 0).UTC(),
	}
	if n := ed25519.SignatureSize; len(d.Consent) > n {
		d.Consent, d.Endorsement = d.Consent[:n], d.Consent[n:]
	}
	r.Devices.Put(d)
}

func (r *Roster) addInvitation(w *row) {
	v := Invitation{
		ID: next[string](w), Kind: Kind(next[string](w)), Caps: w.caps(), Name: next[string](w), Member: next[string](w),
		Issuer: next[string](w), IssuerDevice: w.device(), Expires: time.Unix(next[int64](w), 0).UTC(),
	}
	if v.Kind == NewMember {
		v.Role = r.impliedRole(v.Caps)
	}
	secret := next[[]byte](w)
	v.Secret, v.position, v.issuedAt = w.key(secret), uint64(next[int64](w)), next[int64](w)
	v.byClocks, v.byWall, v.byMost = time.Unix(next[int64](w), 0).UTC(), never, never
	// These follow the secret, where earlier releases neither write nor read them.
	if n := len(v.Secret); len(secret) >= n+8 {
		v.byWall = time.Unix(int64(binary.BigEndian.Uint64(secret[n:])), 0).UTC()
		v.timedBy = string(secret[n+8:])
	}
	if n := len(v.Secret) + 8 + len(ids.Device{}); len(secret) >= n+8 {
		v.timedBy, v.byMost = v.timedBy[:len(ids.Device{})], time.Unix(int64(binary.BigEndian.Uint64(secret[n:])), 0).UTC()
	}
	if n := len(v.Secret) + 8 + len(ids.Device{}) + 8; len(secret) >= n+16 {
		v.byUptime.Boot, v.byUptime.Elapsed = binary.BigEndian.Uint64(secret[n:]), time.Duration(binary.BigEndian.Uint64(secret[n+8:]))
	}
	r.Invitations = append(r.Invitations, v)
}

func (r *Roster) saveSettings(s programs.System) error {
	m := &rosterpb.Settings{Version: version, Name: r.Name, DefaultCan: r.DefaultCaps.String(), Relays: r.Relays}
	m.Level, m.ReadLevel, m.Deleted = uint32(r.Level), uint32(r.ReadLevel), r.Deleted
	m.NamesDevices, m.HasAliases, m.DefaultStorage = r.namesDevices, r.hasAliases, r.defaultStorage[:]
	m.HasStoodIn, m.StorageGrantedAt, m.ListsNoCopy = r.hasStoodIn, r.storageGrantedAt, r.listsNoCopy
	m.Closure, m.Promoted = r.encodeClosure(), r.promoted
	m.Pool, m.Pooled = r.Pool.Encode(), r.Pooled.encode()
	m.Restores, m.KeyLifetimeMs = r.Restores.encode(), r.keyLifetime.Milliseconds()
	m.Forgettings, m.ForgetsKeys = r.Forgettings.encode(), r.ForgetsKeys
	r.saveRoles(m)
	r.Migrations.save(m)
	m.ListsPush, m.Confines, m.ListsPersonalKeys = r.listsPush, r.Confines, r.listsPersonalKeys
	m.KeepChangelogNs, m.ChangelogFrom = int64(r.Changelog.Keep), r.Changelog.From
	m.ChangelogBeganMs, m.ChangelogErasedMs, m.JoinedAt = r.Changelog.BeganMs, r.Changelog.ErasedMs, r.joinedAt
	for i := range r.DiscoveryKeys {
		m.DiscoveryKeys = append(m.DiscoveryKeys, &rosterpb.DiscoveryKey{Era: r.eras[i], Key: r.DiscoveryKeys[i][:]})
	}
	b, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		return fmt.Errorf("save settings: %w", err)
	}
	return s.Exec(`REPLACE INTO strand_private_settings VALUES (1, ?)`, b)
}

// row reads the columns of a result in turn, and keeps the first error.
type row struct {
	values []any
	err    error
}

// next returns the next column, or the zero T for NULL. The tables are STRICT, so it has no other type.
func next[T any](w *row) T {
	value, _ := w.values[0].(T)
	w.values = w.values[1:]
	return value
}

func (w *row) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *row) flag() bool { return next[int64](w) != 0 }

func (w *row) caps() caps.Set {
	c, err := caps.Parse(next[string](w))
	w.fail(err)
	return c
}

func (w *row) device() ids.Device {
	d, err := ids.ParseDevice(next[string](w))
	w.fail(err)
	return d
}

func (w *row) key(b []byte) (key [32]byte) {
	if copy(key[:], b) != len(key) {
		w.fail(errors.New("a key is too short"))
	}
	return key
}
