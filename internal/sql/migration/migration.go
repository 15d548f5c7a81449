// Package migration reads, orders and signs an application's numbered changes of schema.
//
// A strand's user_version counts those that it has had. A migration runs only if it is the next, and raises the count in
// the same commit. So each runs once and in order, and a restore takes the count back with the tables.
package migration

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// The stated limits. A leader checks a migration's signature and splits its text while other writes wait.
const (
	MaxBytes = 1 << 20
	MaxFiles = 10_000
)

// File is a migration as its author keeps it.
type File struct {
	// Name starts with its number, as in 0002_requests.sql.
	Name string `json:"name"`
	SQL  string `json:"sql"`
}

// Place says which of an application's migrations one is.
type Place struct {
	// Version counts it and those before it. Number is the one in its file's name.
	Version, Number int64
}

// Migration is what travels to the leader.
type Migration struct {
	Place
	// Name stays on the device.
	Name string
	// SQL is what is signed and run. It is the same however an editor or a checkout has ended the file's lines.
	SQL       string
	Signature []byte
}

var (
	numbered = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[Vv]?(\d{1,18})(\D|$)`) })
	lineEnd  = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\r+\n`) })
)

// Parse puts files in the order of their numbers, and checks all of them before any is run.
func Parse(files []File) ([]Migration, error) {
	if len(files) == 0 || len(files) > MaxFiles {
		return nil, failure.New(failure.Invalid, "there must be from 1 to %d migrations, in files named like 0001_first.sql", MaxFiles)
	}
	list := make([]Migration, len(files))
	for i, f := range files {
		var err error
		if list[i], err = parse(f); err != nil {
			return nil, InFile(f.Name, err)
		}
	}
	slices.SortStableFunc(list, func(a, b Migration) int { return cmp.Compare(a.Number, b.Number) })
	for i := range list {
		if list[i].Version = int64(i + 1); i > 0 && list[i].Number == list[i-1].Number {
			return nil, failure.New(failure.Invalid, "%.100q and %.100q have the same number", list[i-1].Name, list[i].Name)
		}
	}
	return list, nil
}

func parse(f File) (m Migration, err error) {
	number := numbered().FindStringSubmatch(f.Name)
	switch {
	case number == nil:
		return m, failure.New(failure.Invalid, "a migration's name starts with its number, as in 0001_first.sql")
	case len(f.SQL) > MaxBytes:
		return m, programs.ErrTooLarge("the migration", MaxBytes, "split it into several")
	case !utf8.ValidString(f.SQL) || strings.ContainsRune(f.SQL, 0):
		return m, failure.New(failure.Invalid, "it is not UTF-8 text")
	}
	m.Name = f.Name
	m.Number, _ = strconv.ParseInt(number[1], 10, 64) // 18 digits fit
	if m.SQL, m.Signature, err = cutSignature(lineEnd().ReplaceAllString(strings.TrimPrefix(f.SQL, sqltext.ByteOrderMark), "\n")); err != nil {
		return m, err
	}
	if strings.TrimSpace(m.SQL) == "" { // it would use up its number, so that what is later written in it never runs
		return m, failure.New(failure.Invalid, "it is empty: put a comment in it if that is meant")
	}
	_, _, err = m.Compile()
	return m, err
}

// InFile names the file that an error is about.
func InFile(name string, err error) error {
	return reword(err, "migration %.100q: %v", name, err)
}

// reword gives an error another message, which is also the one that [failure.From] finds.
func reword(err error, format string, args ...any) error {
	f := *failure.Reported(err)
	f.Message = fmt.Sprintf(format, args...)
	return fmt.Errorf("%w%.0w", &f, err)
}

// Pending returns those of a list that a strand lacks, given its user_version and the last migration that it ran.
func Pending(list []Migration, version int64, last Place) ([]Migration, error) {
	if version < 0 {
		return nil, failure.New(failure.Invalid, "the strand's user_version is %d, and should count its migrations", version)
	}
	if last.Version > 0 && last.Version <= version { // otherwise a restore has taken that one back
		// An older application has only the first of them.
		m := list[min(last.Version, int64(len(list)))-1]
		if m.Place != last && (m.Version == last.Version || m.Number >= last.Number) {
			return nil, failure.New(failure.Invalid, "the strand has had %d migrations, the last with the number %d, but the last of the first %d here is %.100q: "+
				"keep every file that has been applied, and give a new one a higher number", last.Version, last.Number, m.Version, m.Name)
		}
	}
	return list[min(version, int64(len(list))):], nil
}

// Compile returns the one-shot program that the leader runs, and the changes of roles that go with it.
func (m Migration) Compile() (program []byte, grants []Grant, err error) {
	if grants, err = grantsIn(m.SQL); err != nil {
		return nil, nil, err
	}
	texts, err := sqltext.Split(m.SQL)
	if err == nil {
		texts, err = new(sqltext.Session).Flattened(texts)
	}
	if err != nil {
		return nil, nil, err
	}
	var statements []programs.Statement
	for _, text := range append(texts, fmt.Sprint("PRAGMA main.user_version = ", m.Version)) {
		statements = append(statements, programs.Statement{SQL: text})
	}
	program, err = programs.OneShot(statements, programs.OneShotOptions{})
	return program, grants, err
}
