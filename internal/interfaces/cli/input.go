package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// maxInput is twice what a transaction may hold, which leaves room for a script's comments.
const maxInput = 2 * programs.MaxProgram

// clean trims what copying and pasting leaves around a link, address or id: spaces, line ends and invisible marks.
func clean(text string) string {
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
}

// readText reads UTF-8, or the UTF-16 that a byte order mark announces.
func readText(ctx context.Context, r io.Reader) (string, error) {
	text, err := readInput(ctx, r)
	if err != nil {
		return "", err
	}
	return text, checkText([]byte(text))
}

// readInput is readText for input of which nothing is stored, such as a mail with a link in it.
func readInput(ctx context.Context, r io.Reader) (string, error) {
	data, err := interruptibly(ctx, func() ([]byte, error) {
		return io.ReadAll(io.LimitReader(engine.DecodeText(r), maxInput+1))
	})
	if err != nil {
		return "", err
	}
	if len(data) > maxInput {
		return "", withHint(failure.New(failure.TooLarge, "the input is longer than %d MiB", maxInput>>20),
			"Run it in parts, or start a new strand from it with `strandline create NEW --from FILE`.")
	}
	return sqltext.AsTyped(string(data)), nil
}

// create starts a strand, from a file, a pipe, or standard input if o.From is "-".
func (a *app) create(ctx context.Context, node *client.Client, name string, o strandline.CreateOptions) (none strandline.Status, _ error) {
	if absolute, _ := filepath.Abs(o.From); o.From == "" || o.From != "-" && !jsonapi.IsStream(absolute) {
		return node.Create(ctx, name, o)
	}
	stream := a.stdin
	if o.From != "-" {
		file, err := interruptibly(ctx, func() (*os.File, error) { return os.Open(o.From) })
		if err != nil {
			return none, err
		}
		defer file.Close()
		stream = file
	}
	if path := dbfile.DatabaseBehind(stream); path != "" {
		o.From = path
		return node.Create(ctx, name, o)
	}
	return interruptibly(ctx, func() (strandline.Status, error) {
		buffered := bufio.NewReader(stream)
		if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
			return none, withHint(failure.New(failure.Invalid, "nothing came from %s", o.From), "Check the command that should have written to it.")
		}
		if err := dbfile.CheckStream(buffered); err != nil {
			return none, err
		}
		return node.CreateFrom(ctx, name, o, buffered)
	})
}

// fromInput replaces the one of some secrets that is "-" with standard input, which keeps it out of the list of processes.
func (a *app) fromInput(ctx context.Context, secrets ...*string) (err error) {
	secrets = slices.DeleteFunc(secrets, func(s *string) bool { return *s != "-" })
	switch len(secrets) {
	case 0:
	case 1:
		if *secrets[0], err = readInput(ctx, a.stdin); err == nil && clean(*secrets[0]) == "" {
			err = failure.New(failure.InviteInvalid, "standard input was empty")
		}
	default:
		err = usagef("only one argument can be read from standard input")
	}
	return err
}

// checkText refuses what would otherwise be stored with its characters silently replaced, or cut short.
func checkText(data []byte) error {
	number := 0
	for line := range bytes.Lines(data) {
		number++
		if !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0 {
			return withHint(failure.New(failure.Invalid, "line %d is not UTF-8 text", number),
				"Save it as UTF-8. Write other bytes as a blob, as in x'e9'.")
		}
	}
	return nil
}

// interruptibly abandons a read that can't itself be cancelled, when the program is about to end.
func interruptibly[T any](ctx context.Context, read func() (T, error)) (none T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// confirm asks a person at a terminal before something that can't be undone. A script is not asked.
func (a *app) confirm(ctx context.Context, agreed bool, warning string) error {
	if agreed || !screen.IsTerminal(a.stdin) {
		return nil
	}
	fmt.Fprintf(a.stderr, "%s\nGo on? [y/N] ", warning)
	reply, _ := interruptibly(ctx, func() (string, error) { return bufio.NewReader(a.stdin).ReadString('\n') })
	if reply = strings.ToLower(clean(reply)); reply != "y" && reply != "yes" {
		return failure.New(codeInterrupted, "cancelled; nothing was changed")
	}
	return nil
}
