package migration

import (
	"regexp"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/caps"
)

// A directive is a comment, so that SQLite's own tools still read the file.
const directive = "-- strandline:"

var (
	anyDirective   = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)^--\s*strandline:\s*`) })
	grantDirective = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`(?i)^(?:grant\s+(.+)\s+to|revoke\s+(.+)\s+from)\s+([^\s;]+)\s*;?$`)
	})
)

// Grant changes what a role may do to tables. A migration can give nothing else, so its key can make nobody an admin.
type Grant struct {
	Role         string
	Gives, Takes caps.Set
}

// grantsIn reads the directives. They come before all else, where none can be inside a string or a longer comment.
func grantsIn(sql string) (grants []Grant, _ error) {
	atTop := true
	for line := range strings.Lines(sql) {
		if line = strings.TrimSpace(line); !strings.HasPrefix(line, "--") {
			atTop = atTop && line == ""
			continue
		}
		start := anyDirective().FindString(line)
		if start == "" {
			continue
		}
		words := grantDirective().FindStringSubmatch(line[len(start):])
		if words == nil || !atTop {
			return nil, failure.New(failure.Invalid, "%.60q is out of place: a signature is the first line, and then come any like %q or %q, before the SQL",
				line, directive+" grant insert:pay to member", directive+" revoke insert:pay from member")
		}
		can, err := caps.Parse(words[1] + words[2])
		if err != nil {
			return nil, err
		}
		if !can.IsOfTables() {
			return nil, failure.New(failure.Invalid, "a migration can grant or revoke only select:TABLE, insert:TABLE, update:TABLE and delete:TABLE, and not %s", can)
		}
		if words[1] != "" {
			grants = append(grants, Grant{Role: words[3], Gives: can})
		} else {
			grants = append(grants, Grant{Role: words[3], Takes: can})
		}
	}
	return grants, nil
}
