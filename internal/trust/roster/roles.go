package roster

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/trust/roster/rosterpb"
)

// A role is a named set of capabilities. The row of a member or an open invitation that has a role always holds that
// role's capabilities, so nothing that asks what someone may do needs to know of roles.
//
// Most strands have no table of who has which. In those, whoever holds just the default capabilities has the default
// role, unless it is a host or an admin. The table is made as soon as that would be wrong of anyone.

const (
	// DefaultRole is what an invitation gives if it names no role and no capabilities.
	DefaultRole = "member"
	maxRoles    = 32
	maxRoleName = 32
)

const createRoles = `CREATE TABLE IF NOT EXISTS strand_private_roles(id TEXT PRIMARY KEY, role TEXT NOT NULL) STRICT, WITHOUT ROWID`

var (
	rolesTable = table{`SELECT id, role FROM strand_private_roles`, (*Roster).addRole}
	hostCaps   = caps.Of(caps.Read)
	roleName   = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pM\pN_-]+$`) }) // a counted repeat would compile to over a megabyte
)

// Roles returns each role's capabilities, the default one's included.
func (r *Roster) Roles() map[string]caps.Set {
	roles := map[string]caps.Set{DefaultRole: r.DefaultCaps}
	maps.Copy(roles, r.otherRoles)
	return roles
}

func (r *Roster) impliedRole(can caps.Set) string {
	if r.listsRoles || can.Has(caps.Admin) || can.Without(caps.Storage) != readable(r.DefaultCaps) {
		return ""
	}
	return DefaultRole
}

// exceptHosts takes back the role that is implied of hosts where members, too, can only read.
func (r *Roster) exceptHosts() {
	if r.impliedRole(hostCaps) == "" {
		return
	}
	for d := range r.Devices.All() {
		if m, ok := r.Members.Find(d.Member); ok && d.Host {
			m.Role = ""
			r.Members.Put(m)
		}
	}
}

func (r *Roster) addRole(w *row) {
	id, role := next[string](w), next[string](w)
	if m, ok := r.Members.Find(id); ok {
		m.Role = role
		r.Members.Put(m)
	} else if i := slices.IndexFunc(r.Invitations, func(v Invitation) bool { return v.ID == id }); i >= 0 {
		r.Invitations[i].Role = role
	}
}

// SetRole defines a role, for all who have it and all who are invited to it. No capabilities delete one that nobody has.
func SetRole(name string, can caps.Set) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_SetRole{SetRole: &rosterpb.SetRole{Name: text(name), Can: text(can.String())}}})
}

// GrantRole gives who's member a role, in place of its capabilities.
func GrantRole(who, role string) []byte {
	return encode(&rosterpb.Op{Change: &rosterpb.Op_GrantRole{GrantRole: &rosterpb.GrantRole{Who: text(who), Role: text(role)}}})
}

func foldRole(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func (r *Roster) findRole(name string) (string, caps.Set, error) {
	roles := r.Roles()
	can, ok := roles[foldRole(name)]
	if !ok {
		return "", can, failure.New(failure.NotFound, "the strand has no role %.40q, only %s", name, strings.Join(slices.Sorted(maps.Keys(roles)), ", "))
	}
	return foldRole(name), can, nil
}

func (c *change) grantRole(m *rosterpb.GrantRole) error {
	if err := need(c.holds, caps.Admin, "granting a role"); err != nil {
		return err
	}
	t, err := c.findActive(m.GetWho())
	if err != nil {
		return err
	}
	role, can, err := c.findRole(m.GetRole())
	if err != nil {
		return err
	}
	return cmp.Or(c.listRoles(), c.grantMember(t.Member, role, can)) // none is implied of a host
}

// inviteToRole fills in what a new member's invitation gives.
func (c *change) inviteToRole(v *Invitation, role string) (err error) {
	if role == "" && !v.Caps.IsZero() {
		v.Caps = readable(v.Caps)
		return nil
	}
	if !v.Caps.Without(caps.Storage).IsZero() {
		return failure.New(failure.Invalid, "a member with a role has the role's capabilities: only storage can be added")
	}
	var can caps.Set
	v.Role, can, err = c.findRole(cmp.Or(role, DefaultRole))
	v.Caps = v.withRole(can)
	return err
}

func (v Invitation) withRole(can caps.Set) caps.Set {
	if v.Caps.Has(caps.Storage) {
		can = can.With(caps.Storage)
	}
	return readable(can)
}

func (c *change) setRole(m *rosterpb.SetRole) error {
	if err := need(c.holds, caps.Admin, "changing a role"); err != nil {
		return err
	}
	can, err := caps.Parse(m.GetCan())
	if err != nil {
		return err
	}
	if can.IsZero() {
		return c.deleteRole(m.GetName())
	}
	roles := c.Roles()
	roles[foldRole(m.GetName())] = can
	if err := checkRoles(roles); err != nil {
		return err
	}
	return c.replaceRoles(roles)
}

func checkRoles(roles map[string]caps.Set) error {
	if len(roles) > maxRoles {
		return failure.New(failure.TooLarge, "a strand may have %d roles", maxRoles)
	}
	for name, can := range roles {
		if !roleName().MatchString(name) || utf8.RuneCountInString(name) > maxRoleName {
			return failure.New(failure.Invalid, "%.40q can't name a role: use up to %d letters, digits, hyphens and underscores", name, maxRoleName)
		}
		if can.Has(caps.Storage) {
			return failure.New(failure.Invalid, "storage is granted device by device, so it can't be part of a role")
		}
		if _, err := caps.Parse(readable(can).With(caps.Storage).String()); err != nil { // or its rows could not be read back
			return err
		}
	}
	return nil
}

func (c *change) deleteRole(name string) error {
	name, _, err := c.findRole(name)
	if err != nil {
		return err
	}
	if name == DefaultRole {
		return failure.New(failure.Invalid, "the default role can't be deleted")
	}
	if len(c.holdersOf(name)) > 0 || slices.ContainsFunc(c.Invitations, func(v Invitation) bool { return v.Role == name && !c.expired(v) }) {
		return failure.New(failure.Invalid, "a member or an open invitation still has the role %s: grant another, or revoke it", name)
	}
	if err := c.closeWhere(stateExpired, c.expired); err != nil {
		return err
	}
	roles := c.Roles()
	delete(roles, name)
	return c.replaceRoles(roles)
}

func (r *Roster) holdersOf(role string) (members []string) {
	for m := range r.Members.All() {
		if m.Role == role && !m.Removed {
			members = append(members, m.ID)
		}
	}
	return members
}

// replaceRoles stores roles that have been checked, and rewrites the rows of all whose role has changed.
func (c *change) replaceRoles(roles map[string]caps.Set) error {
	before := c.Roles()
	for _, name := range slices.Sorted(maps.Keys(roles)) {
		if roles[name] == before[name] {
			continue
		}
		err := cmp.Or(c.noteSelect(roles[name]), c.listRoles())
		for _, member := range c.holdersOf(name) {
			err = cmp.Or(err, c.grantMember(member, name, roles[name]))
		}
		for _, v := range c.Invitations {
			if v.Role == name {
				err = cmp.Or(err, c.write(`UPDATE strand_invitations SET can = ?2 WHERE id = ?1`, v.ID, v.withRole(roles[name]).String()))
			}
		}
		if err != nil {
			return err
		}
	}
	c.DefaultCaps, c.otherRoles = roles[DefaultRole], maps.Clone(roles)
	delete(c.otherRoles, DefaultRole)
	return c.saveSettings(c.db)
}

// noteRole records the role, or the lack of one, of a member or an invitation that holds the given capabilities.
func (c *change) noteRole(id, role string, can caps.Set) error {
	if !c.listsRoles && role == c.impliedRole(can) {
		return nil
	}
	return cmp.Or(c.listRoles(), c.write(`REPLACE INTO strand_private_roles VALUES (?, ?)`, id, role))
}

// listRoles makes the table, with the roles that were implied until now. So it changes nobody's, and touches no id.
func (c *change) listRoles() error {
	if c.listsRoles {
		return nil
	}
	c.listsRoles = true
	err := cmp.Or(c.db.Exec(createRoles), c.saveSettings(c.db))
	holders := c.holdersOf(DefaultRole)
	for _, v := range c.Invitations {
		if v.Role != "" {
			holders = append(holders, v.ID)
		}
	}
	for _, id := range holders {
		err = cmp.Or(err, c.db.Exec(`REPLACE INTO strand_private_roles VALUES (?, ?)`, id, DefaultRole))
	}
	return err
}

func (r *Roster) loadRoles(s *rosterpb.Settings, w *row) {
	r.listsRoles, r.otherRoles = s.GetListsRoles(), nil
	if len(s.GetRoles()) > 0 {
		r.otherRoles = map[string]caps.Set{}
	}
	for name, list := range s.GetRoles() {
		can, err := caps.Parse(list)
		w.fail(err)
		r.otherRoles[name] = can
	}
}

func (r *Roster) saveRoles(s *rosterpb.Settings) {
	s.ListsRoles, s.Roles = r.listsRoles, map[string]string{}
	for name, can := range r.otherRoles {
		s.Roles[name] = can.String()
	}
}
