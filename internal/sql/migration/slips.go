package migration

import (
	"cmp"
	"regexp"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
)

// downSection matches the comment after which dbmate, goose, sql-migrate, tern, MyBatis or Play keeps a migration's way back,
// and the bare "Down" of several tools for Node.js.
var downSection = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?im)^[ \t]*--[- \t]*(migrate:down|\+(goose|migrate)[ \t]+down|create above / drop below|//[ \t]*@undo|!downs|down( migration)?[- \t]*$)`)
})

// checkSlips refuses migrations that would run, but not as their author meant.
// It is no part of [Parse], since a file that a strand has had must not stop those after it.
func checkSlips(list []Migration) error {
	for _, m := range list {
		grants, err := grantsIn(m.SQL)
		for _, g := range grants {
			err = cmp.Or(err, g.Gives.CheckNames(), g.Takes.CheckNames())
		}
		if line := downSection().FindString(m.SQL); line != "" {
			err = failure.New(failure.Invalid, "%q is only a comment here, so what follows it would run too: delete both, or move them to a .down.sql file", strings.TrimSpace(line))
		}
		if err != nil {
			return InFile(m.Name, err)
		}
	}
	return nil
}
