// Package caps describes what a member may do in a strand.
package caps

import (
	"errors"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
)

// Cap is a capability that concerns the whole strand. Several can be joined with |.
type Cap uint8

// The capabilities. Admin implies all but Storage, and Write and Schema imply Read. So does a table capability, in a set without Selects.
const (
	Read    Cap = 1 << iota // query the strand
	Write                   // change any row of any table but the system's
	Schema                  // create, alter and drop
	Invite                  // invite, granting no more than one holds
	Devices                 // add and remove one's own devices
	Storage                 // vote; held by a device and never inherited
	Admin                   // grant, remove and recover
	// Selects is a mark, which any select:NAME sets. It outlasts the last of those, so that revoking never widens access.
	Selects
)

var capNames = [...]string{"read", "write", "schema", "invite", "devices", "storage", "admin", "select"}

func (c Cap) String() string {
	var names []string
	for ; c != 0; c &= c - 1 {
		names = append(names, capNames[bits.TrailingZeros8(uint8(c))%len(capNames)])
	}
	return strings.Join(names, ",")
}

// Verb is a way to use one table or view.
type Verb string

// The verbs.
const (
	Select Verb = "select"
	Insert Verb = "insert"
	Update Verb = "update"
	Delete Verb = "delete"
)

// maxText bounds a list, since lists arrive from other devices.
const maxText = 8 << 10

// Set is an immutable set of capabilities. The zero Set allows nothing. Sets can be compared with ==.
type Set struct {
	held   Cap    // as granted, without what they imply
	tables string // "delete:a,insert:b": folded, sorted and without repeats
}

// Of returns the set of the given capabilities.
func Of(cs ...Cap) (s Set) {
	for _, c := range cs {
		s.held |= c
	}
	return s
}

// Parse reads a comma-separated list such as "read,insert:pay". The empty list is the zero Set.
// Errors have the code [failure.Invalid].
func Parse(text string) (Set, error) {
	if len(text) > maxText {
		return Set{}, failure.New(failure.Invalid, "a list of capabilities can't be longer than %d bytes", maxText)
	}
	var s Set
	var tables []string
	for item := range strings.SplitSeq(text, ",") {
		item = Fold(strings.TrimSpace(item))
		if i := slices.Index(capNames[:], item); i >= 0 {
			s.held |= 1 << i
		} else if item != "" {
			grant, err := parseGrant(item)
			if err != nil {
				return Set{}, err
			}
			if tables = append(tables, grant); isSelect(grant) {
				s.held |= Selects
			}
		}
	}
	s.tables = join(tables)
	return s, nil
}

// MustParse is [Parse] for constants.
func MustParse(text string) Set {
	s, err := Parse(text)
	if err != nil {
		panic(err)
	}
	return s
}

// AdviseUpgrade rewords the verdict of a leader from before select: capabilities, which takes one for a misspelling.
func AdviseUpgrade(verdict error) error {
	if f := failure.From(verdict); errors.Is(verdict, failure.Invalid) && unknownSelect.MatchString(f.Message) {
		return failure.New(failure.UpgradeRequired, "select: needs every storage device at level 4, and the leader is older: upgrade them")
	}
	return verdict
}

var unknownSelect = regexp.MustCompile(`^"select *:.*" is not a capability`)

func parseGrant(item string) (string, error) {
	verb, table, _ := strings.Cut(item, ":")
	verb, table = strings.TrimSpace(verb), strings.TrimSpace(table)
	switch {
	case !slices.Contains([]Verb{Select, Insert, Update, Delete}, Verb(verb)):
		return "", failure.New(failure.Invalid, "%q is not a capability: choose from %s, select:TABLE, insert:TABLE, update:TABLE and delete:TABLE",
			item, strings.Join(capNames[:len(capNames)-1], ", "))
	case table == "" || !utf8.ValidString(table) || strings.ContainsFunc(table, unicode.IsControl):
		return "", failure.New(failure.Invalid, "%q needs the name of a table or view, as in %s:payments", item, verb)
	case Verb(verb) == Select && (strings.Count(table, "/") > 1 || table[0] == '/' || strings.HasSuffix(table, "/")):
		return "", failure.New(failure.Invalid, "%q needs a view and at most one column, as in select:photo/hash", item)
	case Verb(verb) == Select && (strings.HasPrefix(table, "strand_") || strings.HasPrefix(table, "sqlite_")):
		return "", failure.New(failure.Invalid, "%q can't be granted: show what is needed of a system table by a view", item)
	case strings.HasPrefix(table, "strand_") || strings.HasPrefix(table, "sqlite_"):
		return "", failure.New(failure.Invalid, "%q can't be granted: system tables are read-only", item)
	}
	return verb + ":" + table, nil
}

func isSelect(grant string) bool { return strings.HasPrefix(grant, "select:") }

// SplitNames reads a list of tables and views that are separated by commas, as capabilities are.
func SplitNames(list string) (names []string) {
	for name := range strings.SplitSeq(list, ",") {
		if name = strings.TrimSpace(name); name != "" {
			names = append(names, name)
		}
	}
	return names
}

// Fold lowers ASCII letters only, which is how SQLite compares names.
func Fold(name string) string {
	for i := range len(name) {
		if 'A' <= name[i] && name[i] <= 'Z' {
			b := []byte(name)
			for j, c := range b {
				if 'A' <= c && c <= 'Z' {
					b[j] += 'a' - 'A'
				}
			}
			return string(b)
		}
	}
	return name
}

func join(grants []string) string {
	slices.Sort(grants)
	return strings.Join(slices.Compact(grants), ",")
}

func (s Set) grants() []string {
	return strings.FieldsFunc(s.tables, func(r rune) bool { return r == ',' })
}

// String lists what was granted, in a form that [Parse] reverses.
func (s Set) String() string {
	if s.held == 0 || s.tables == "" {
		return s.held.String() + s.tables
	}
	return s.held.String() + "," + s.tables
}

// MarshalText implements [encoding.TextMarshaler].
func (s Set) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Set) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}

// IsZero reports whether s allows nothing.
func (s Set) IsZero() bool { return s == Set{} }

// Has reports whether s holds or implies every capability in c.
func (s Set) Has(c Cap) bool {
	all := s.held
	if all&Admin != 0 {
		all |= Write | Schema | Invite | Devices
	}
	if all&(Write|Schema) != 0 || s.tables != "" && !s.IsMarked() {
		all |= Read
	}
	return all&c == c
}

// IsMarked reports whether s has [Selects].
func (s Set) IsMarked() bool { return s.held&Selects != 0 }

// Confined reports whether s reads only through its select capabilities.
func (s Set) Confined() bool { return s.IsMarked() && !s.Has(Read) }

// KeysOf returns the columns by which s may look up a view's rows, as in select:photo/hash.
func (s Set) KeysOf(view string) (columns []string) {
	for _, grant := range s.grants() {
		if column, ok := strings.CutPrefix(grant, "select:"+view+"/"); ok {
			columns = append(columns, column)
		}
	}
	return columns
}

// ChangesData reports whether s allows any change to rows or to the schema.
func (s Set) ChangesData() bool {
	// Grants are sorted, and select comes between insert and update.
	last := s.tables[strings.LastIndexByte(s.tables, ',')+1:]
	return s.Has(Write) || s.Has(Schema) || s.tables != "" && (!isSelect(s.tables) || !isSelect(last))
}

// Allows reports whether s may apply verb to a table or view.
func (s Set) Allows(verb Verb, table string) bool {
	if s.Has(Write) || verb == Select && s.Has(Read) {
		return true
	} else if verb == Select && strings.Contains(table, "/") { // such a grant names a column
		return false
	}
	table = Fold(table)
	for grant := range strings.SplitSeq(s.tables, ",") {
		if v, t, _ := strings.Cut(grant, ":"); Verb(v) == verb && t == table {
			return true
		}
	}
	return false
}

// Covers reports whether s allows everything that other does.
func (s Set) Covers(other Set) bool {
	if !s.Has(other.held&^Selects) || other.Has(Read) && !s.Has(Read) {
		return false
	}
	mine := s.grants()
	return s.Has(Write) || !slices.ContainsFunc(other.grants(), func(g string) bool {
		return !slices.Contains(mine, g) && (!isSelect(g) || !s.Allows(Select, tableOf(g)))
	})
}

// With returns s with c granted.
func (s Set) With(c Cap) Set { return Set{s.held | c, s.tables} }

// Without returns s with the grant of c withdrawn. What remains may still imply c.
func (s Set) Without(c Cap) Set { return Set{s.held &^ c, s.tables} }

// IsOfTables reports whether s holds capabilities for single tables, and no others.
func (s Set) IsOfTables() bool { return s.held&^Selects == 0 && s.tables != "" }

// ChangeTables returns s with the capabilities for single tables of one set, and without those of another.
func (s Set) ChangeTables(gives, takes Set) Set {
	taken := takes.grants()
	return Set{s.held | gives.held&Selects, join(slices.DeleteFunc(append(s.grants(), gives.grants()...), func(g string) bool { return slices.Contains(taken, g) }))}
}
