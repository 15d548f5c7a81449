package roster

import (
	"cmp"
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/migration"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// Migrations is what a strand keeps of its application's migrations, besides its user_version.
type Migrations struct {
	// Key, unless zero, signs those that any member may apply.
	Key migration.Key
	// Last is the latest that the tables have had.
	Last migration.Place
	// Digest is its [migration.Migration.Digest], or 0 if an earlier release ran it, or a restore brought it back.
	Digest uint64
	// Skipped are those whose changes the roles lack. Even if there are none, its After is the last that they are known to have had.
	Skipped migration.Skipped `json:",omitzero"`
	// steps are the latest changes of Last, oldest first. A restore brings back the one that its file had.
	steps []migrationStep
	// floor bounds those that have run with no step to show for it: under an earlier release, or long ago.
	floor migration.Place
}

const maxMigrationSteps = 64

type migrationStep struct {
	position uint64
	migration.Place
}

func (m *Migrations) step(position uint64, to migration.Place) {
	if m.floor = m.unlisted(); len(m.steps) >= maxMigrationSteps {
		if old := m.steps[0].Place; !mayPrecede(old, m.floor) {
			version := max(m.floor.Version, old.Version)
			m.floor = migration.Place{Version: version, Number: version + max(gaps(m.floor), gaps(old))}
		}
		m.steps = m.steps[1:]
	}
	m.Last, m.steps = to, slices.Concat(m.steps, []migrationStep{{position, to}})
}

// gaps counts the numbers that the files up to a place leave out. It never falls from one file to the next.
func gaps(p migration.Place) int64 { return p.Number - p.Version }

// mayPrecede reports whether p is last, or could be before it in one list.
func mayPrecede(p, last migration.Place) bool {
	return p.Version <= last.Version && gaps(p) <= gaps(last)
}

// unlisted returns the floor, which an earlier release has left only as Last.
func (m *Migrations) unlisted() migration.Place {
	if len(m.steps) == 0 {
		return m.Last
	}
	return m.floor
}

// restore follows a restore, at a position, of a file that holds the commits up to asOf. That is 0 if the file doesn't say.
func (m *Migrations) restore(position, asOf uint64) {
	var had migration.Place
	for _, step := range m.steps {
		if step.position <= asOf {
			had = step.Place
		}
	}
	if asOf != 0 && len(m.steps) > 0 && had != m.Last {
		m.step(position, had)
		m.Digest = 0
	}
}

func (m *Migrations) hasRun(p migration.Place) bool {
	return mayPrecede(p, m.unlisted()) || slices.ContainsFunc(m.steps, func(s migrationStep) bool { return s.Place == p })
}

// Progress describes a strand with the given user_version.
func (m *Migrations) Progress(version int64) migration.Progress {
	return migration.Progress{Version: version, Last: m.Last, Skipped: m.Skipped}
}

// takeCount follows a file's replacing the tables of s, whose user_version had been before.
func (m *Migrations) takeCount(s programs.System, before int64) error {
	rows, err := s.Query(migration.VersionQuery)
	if err != nil {
		return err
	}
	if m.Skipped.Through == 0 {
		m.Skipped.After = max(m.Skipped.After, m.Last.Version, before)
	}
	m.Skipped.Through = 0
	if version, _ := rows[0][0].(int64); version > m.Skipped.After && version <= migration.MaxFiles { // a higher one is another tool's
		m.Skipped.Through = version
	}
	return nil
}

// NoteRestoredCount follows a restore of s, whose roster is r, and whose user_version had been before.
func (r *Roster) NoteRestoredCount(s programs.System, before int64) (o Outcome, err error) {
	next := r.clone()
	if err = next.Migrations.takeCount(s, before); err == nil {
		err = next.saveSettings(s)
	}
	if err == nil {
		o.Roster, err = r.Refresh(s, nil)
	}
	return o, err
}

// SetMigrationKey replaces [Migrations.Key].
func SetMigrationKey(key migration.Key) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_MigrationKey{MigrationKey: key[:]}})
}

func (c *change) setMigrationKey(key []byte) error {
	if err := need(c.holds, caps.Admin, "choosing the key for migrations"); err != nil {
		return err
	}
	if len(key) != len(migration.Key{}) {
		return errUnknownOp
	}
	c.Migrations.Key = migration.Key(key)
	return c.saveSettings(c.db)
}

// Permit lets a migration run.
type Permit struct {
	// Program is to run with Caps.
	Program []byte
	Caps    caps.Set
	// Unheld names the tables on which it revokes from a role that has no right to them. One that doesn't exist is misspelt.
	Unheld []string

	place   migration.Place
	digest  uint64
	roles   map[string]caps.Set
	byAdmin bool
}

// PermitMigration checks all of a migration but its SQL and its turn, so that nothing can refuse it once that has committed.
func (r *Roster) PermitMigration(m migration.Migration, holds caps.Set) (Permit, error) {
	if r.Migrations.hasRun(m.Place) { // or any old app, the admin's too, would undo the restore at its next start
		return Permit{}, failure.New(failure.Forbidden, "it has run before, and the strand has since been taken back to an earlier state: "+
			"delete it or, to run it again, give it and each later file a number above all that have run")
	}
	return r.permit(m, holds)
}

func (r *Roster) permit(m migration.Migration, holds caps.Set) (p Permit, err error) {
	p = Permit{Caps: holds, place: m.Place, digest: m.Digest(), roles: r.Roles()}
	signed := m.SignedBy(r.Migrations.Key)
	if signed {
		p.Caps = caps.Of(caps.Write, caps.Schema)
	} else if !holds.Has(caps.Schema) {
		return p, r.errUnsigned(m, caps.Schema)
	}
	var grants []migration.Grant
	if p.Program, grants, err = m.Compile(); err != nil {
		return p, err
	}
	if len(grants) > 0 && !signed && !holds.Has(caps.Admin) {
		return p, r.errUnsigned(m, caps.Admin)
	}
	for _, g := range grants {
		can, exists := p.roles[foldRole(g.Role)]
		if !g.Takes.IsZero() && can.Has(caps.Write) {
			return p, failure.New(failure.Invalid, "revoking %s would do nothing, since the role %s may write to every table: an admin must narrow it first", g.Takes, g.Role)
		}
		if !exists && g.Gives.IsZero() {
			return p, failure.New(failure.Invalid, "revoking %s would do nothing, since the strand has no role %.40q: correct the name, or have an admin make that role", g.Takes, g.Role)
		}
		held := can.Tables()
		p.Unheld = append(p.Unheld, slices.DeleteFunc(g.Takes.Tables(), func(table string) bool { return slices.Contains(held, table) })...)
		p.roles[foldRole(g.Role)] = readable(can.ChangeTables(g.Gives, g.Takes))
	}
	p.byAdmin = holds.Has(caps.Admin)
	return p, checkRoles(p.roles)
}

// CheckSelects follows the making of a permit, with the Seated and LevelOf of its place in the order.
// A signature is not enough to confine a role that could read.
func (r *Roster) CheckSelects(p Permit, ctx Context) (err error) {
	before := r.Roles()
	for _, name := range slices.Sorted(maps.Keys(p.roles)) {
		can := p.roles[name]
		if can.IsMarked() {
			err = cmp.Or(err, r.mayNameSelect(ctx))
		}
		if was, existed := before[name]; !existed || !can.Confined() || was.Confined() {
			continue
		}
		if !p.byAdmin {
			return failure.New(failure.Forbidden, "it would take read from the role %s, which needs the admin capability: an admin must migrate the strand first", name)
		}
		for _, member := range r.holdersOf(name) {
			err = cmp.Or(err, r.mayConfine(member, ctx.Seated))
		}
	}
	return err
}

// PermitSkipped is PermitMigration for one of [Migrations.Skipped], in a strand with the given user_version. A signature is not
// enough to change a role by it: a member could send a grant, and withhold the later file that revokes it.
func (r *Roster) PermitSkipped(m migration.Migration, holds caps.Set, version int64) (p Permit, err error) {
	if _, grants, _ := m.Compile(); len(grants) > 0 && !holds.Has(caps.Admin) {
		return p, failure.New(failure.Forbidden, "the strand's tables came from a file that had had it, and its roles lack its changes: an admin must migrate the strand first")
	}
	if p, err = r.permit(m, holds); err != nil {
		return p, err
	}
	p.Unheld = nil // a later file may have dropped those
	p.Program, _, err = migration.Migration{Place: migration.Place{Version: version}}.Compile()
	return p, err
}

func (r *Roster) errUnsigned(m migration.Migration, lacking caps.Cap) error {
	why := "it has changed since it was signed, or another key signed it"
	if r.Migrations.Key == (migration.Key{}) {
		why = "the strand names no key"
	} else if len(m.Signature) == 0 {
		why = "it is not signed"
	}
	return failure.New(failure.Forbidden, "it needs the %s capability, or the signature of the strand's key for migrations, but %s", lacking, why)
}

// NoteMigration follows, in the same log entry, the commit of a program that r has permitted.
func (r *Roster) NoteMigration(s programs.System, p Permit, position uint64) (o Outcome, err error) {
	c := &change{Roster: r.clone(), db: s}
	c.Migrations.step(position, p.place)
	c.Migrations.Digest = p.digest
	if c.Migrations.Skipped.After = p.place.Version; p.place.Version >= c.Migrations.Skipped.Through {
		c.Migrations.Skipped.Through = 0
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(p.roles)), caps.Set.IsMarked) {
		c.beginConfining() // as [Roster.CheckSelects] has allowed
	}
	if err := c.replaceRoles(p.roles); err != nil {
		return o, err
	}
	o.Touched = c.touched
	o.Roster, err = r.Refresh(s, o.Touched)
	return o, err
}

func (m *Migrations) load(s *rosterpb.Settings) {
	*m = Migrations{Last: migration.Place{Version: s.GetMigrationVersion(), Number: s.GetMigrationNumber()}, Digest: s.GetMigrationDigest()}
	m.Skipped = migration.Skipped{After: s.GetSkippedAfter(), Through: s.GetSkippedThrough()}
	m.floor = migration.Place{Version: s.GetMigrationFloor().GetVersion(), Number: s.GetMigrationFloor().GetNumber()}
	copy(m.Key[:], s.GetMigrationKey())
	for _, step := range s.GetMigrationSteps() {
		m.steps = append(m.steps, migrationStep{step.GetPosition(), migration.Place{Version: step.GetVersion(), Number: step.GetNumber()}})
	}
}

func (m *Migrations) save(s *rosterpb.Settings) {
	s.MigrationVersion, s.MigrationNumber, s.MigrationDigest = m.Last.Version, m.Last.Number, m.Digest
	s.SkippedAfter, s.SkippedThrough = m.Skipped.After, m.Skipped.Through
	for _, step := range m.steps {
		s.MigrationSteps = append(s.MigrationSteps, &rosterpb.MigrationStep{Position: step.position, Version: step.Version, Number: step.Number})
	}
	if m.floor != (migration.Place{}) {
		s.MigrationFloor = &rosterpb.MigrationStep{Version: m.floor.Version, Number: m.floor.Number}
	}
	if m.Key != (migration.Key{}) {
		s.MigrationKey = m.Key[:]
	}
}
