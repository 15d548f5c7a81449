package caps

import (
	"regexp"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
)

var slip = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile("^[\"'`[]|\\b(select|insert|update|delete)\\s*:") })

// ParseInput is [Parse] for a list that a person wrote. It also refuses those that can't mean what they would be taken for.
// Parse must go on taking them, since strands have stored some.
func ParseInput(text string) (Set, error) {
	s, err := Parse(text)
	if err != nil {
		return s, err
	}
	if s.IsZero() && text != "" { // the zero Set asks for a default, which may allow more
		return s, failure.New(failure.Invalid, "%.40q names no capability; the least is read", text)
	}
	return s, s.CheckNames()
}

// CheckNames refuses a table's name that has kept its quotes, or has swallowed the next capability.
func (s Set) CheckNames() error {
	for _, table := range s.Tables() {
		if slip().MatchString(table) {
			return failure.New(failure.Invalid, "%.60q is not a table's name: write that without quotes, and put commas between capabilities", table)
		}
	}
	return nil
}

// Tables returns the folded names in the capabilities for single tables.
func (s Set) Tables() []string {
	tables := s.grants()
	for i, grant := range tables {
		tables[i] = tableOf(grant)
	}
	return tables
}

func tableOf(grant string) string {
	_, table, _ := strings.Cut(grant, ":")
	if isSelect(grant) {
		table, _, _ = strings.Cut(table, "/")
	}
	return table
}
