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

// roleChange matches a comment that goes on as a change of a role would, after a word or two.
var roleChange = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)(?:--|/\*)[-* \t]*\+?(\w+)[- ]?(\w*)[ \t]*\W?[ \t]*\b(?:grant|revoke)[ \t]+(?:insert|update|delete):`)
})

// isNearDirective reports whether a line is meant as a directive: its first word begins with "strand", or is within three slips of "strandline".
func isNearDirective(line string) bool {
	words := roleChange().FindStringSubmatch(strings.ToLower(line))
	return words != nil && (strings.HasPrefix(words[1], "strand") || withinSlips(words[1], "strandline", 3) || withinSlips(words[1]+words[2], "strandline", 2))
}

// withinSlips reports whether a becomes b by adding, dropping or replacing at most so many letters.
func withinSlips(a, b string, slips int) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if a == "" || b == "" {
		return len(a)+len(b) <= slips
	}
	return slips > 0 && (withinSlips(a[1:], b, slips-1) || withinSlips(a, b[1:], slips-1) || withinSlips(a[1:], b[1:], slips-1))
}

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
		for line := range strings.Lines(m.SQL) {
			if line = strings.TrimSpace(line); isNearDirective(line) && !anyDirective().MatchString(line) {
				err = failure.New(failure.Invalid, "%.80q would change no role: put it on a line of its own before the SQL, and start that with %q", line, directive)
			}
		}
		if err != nil {
			return InFile(m.Name, err)
		}
	}
	return nil
}
