package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode"

	"github.com/peterh/liner"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

// historyFile is in the data folder, since what was typed is as private as the data.
const historyFile = "sql.history"

// shell is an interactive session with one strand.
type shell struct {
	*app
	node    *client.Client
	name    string
	options sqlOptions
	// tx is set from BEGIN until COMMIT or ROLLBACK, even if the node has ended the transaction before then.
	// Otherwise the rest of a failed transaction would commit statement by statement.
	tx *client.Tx
	// nesting holds the statement that began tx, and those about its savepoints.
	nesting []string
	// unbegun is a transaction whose start was dropped with an error before it. The rest must not commit statement by statement.
	unbegun []string
	// session has the settings that outlast a transaction.
	session sqltext.Session
	// lines are those of the statement that is being typed.
	lines []string
}

func (a *app) runShell(ctx context.Context, node *client.Client, name string, o sqlOptions) error {
	status, err := node.Strand(name).Status(ctx)
	if err != nil {
		return err
	}
	dir, err := a.dataDir()
	if err != nil {
		return err
	}
	s := &shell{app: a, node: node, name: status.Strand, options: o}
	signal.Reset(os.Interrupt, syscall.SIGTERM) // from here on, an interrupt stops one statement
	// One that comes between a statement and the next prompt would otherwise end the shell, and leave the terminal raw.
	stray := make(chan os.Signal, 1)
	signal.Notify(stray, os.Interrupt)
	defer signal.Stop(stray)
	ctx = context.WithoutCancel(ctx)

	editor := liner.NewLiner()
	defer editor.Close()
	joinLineEnds(editor)
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	editor.SetTabCompletionStyle(liner.TabPrints)
	editor.SetWordCompleter(func(line string, at int) (string, []string, string) {
		return s.tab(ctx, line, at, func() bool { return moreFollows(editor) })
	})
	defer s.keepHistory(editor, filepath.Join(dir, historyFile))()
	defer s.abandon(ctx)

	a.note("%s at position %d. End statements with a semicolon. Type .help for help, and Ctrl-D to leave.", s.name, status.Position)
	for {
		text, err := s.read(editor)
		if err == nil {
			err = s.execute(ctx, text)
		}
		if errors.Is(err, errQuit) {
			return nil
		} else if err != nil {
			a.complain(describe(err, s.name))
		}
	}
}

var errQuit = errors.New("quit")

// keepHistory loads the history, and returns a function that saves it.
func (s *shell) keepHistory(editor *liner.State, path string) (save func()) {
	if history, err := os.ReadFile(path); err == nil {
		for line := range strings.Lines(string(history)) { // the editor's own reader stops at one of over 4 KiB
			editor.AppendHistory(strings.TrimRight(line, "\r\n"))
		}
	}
	return func() {
		var history bytes.Buffer
		_, _ = editor.WriteHistory(&history) // a buffer never fails
		if err := os.WriteFile(path, history.Bytes(), 0o600); err != nil {
			s.note("The history was not saved: %v", err)
		}
	}
}

// read gathers lines until they make a dot command or whole statements.
func (s *shell) read(editor *liner.State) (string, error) {
	s.lines = nil
	for {
		line, err := editor.Prompt(s.prompt(len(s.lines) > 0))
		if errors.Is(err, liner.ErrPromptAborted) {
			s.dropUnfinished()
			continue
		} else if err != nil {
			fmt.Fprintln(s.stdout)
			if !errors.Is(err, io.EOF) {
				s.note("The terminal can't be read: %v", err)
			}
			return "", errQuit
		}
		s.lines = append(s.lines, line)
		text := strings.Join(s.lines, "\n")
		switch {
		case isDotCommand(text) || s.whole(text):
			remember(editor, s.lines)
			return text, nil
		case sqltext.Classify(text) == sqltext.Empty && !strings.Contains(text, "/*"):
			s.lines = nil
		}
	}
}

// dropUnfinished answers Ctrl-C. It keeps the start of a transaction, or the rest would commit statement by statement.
func (s *shell) dropUnfinished() {
	text, open := finished(strings.Join(s.lines, "\n"))
	if s.lines = nil; open {
		s.lines = strings.Split(text, "\n")
		s.note("Your finished statements are kept, and their transaction is still open. ROLLBACK ends it.")
	} else if text != "" {
		s.note("That also dropped these, which had not run: %s", failure.Shorten(text, 200))
	}
}

// finished returns text up to the end of its last whole statement, and whether that leaves a transaction open.
func finished(text string) (_ string, open bool) {
	end := 0
	for next := sqltext.CutStatement(text); next.Terminated; next = sqltext.CutStatement(text[end:]) {
		end += next.Next
	}
	statements, _ := sqltext.Cut(strings.Map(plainSpace, text[:end]))
	return text[:end], unended(statements) != nil
}

// whole reports whether text is ready to run. A transaction can only be queued in one piece, so that waits for its end.
// So does one whose BEGIN is in a text that will be refused, or the rest of it would commit statement by statement.
func (s *shell) whole(text string) bool {
	_, fault := splitTyped(text) // running it reports what is wrong
	_, open := finished(text)
	return sqltext.Complete(text) && (!s.options.queue && fault == nil || !open)
}

// splitTyped is [sqltext.Split] for what the editor has read, which has U+FFFD for each byte that isn't UTF-8.
func splitTyped(text string) ([]string, error) {
	if strings.ContainsRune(text, unicode.ReplacementChar) {
		return nil, withHint(failure.New(failure.Invalid, "that is not UTF-8 text, or holds the sign U+FFFD that stands for such"),
			"Set the terminal to UTF-8. Write the sign itself as char(65533).")
	}
	return sqltext.Split(text)
}

// plainSpace reads a no-break or invisible space as its writer meant it.
func plainSpace(r rune) rune {
	if unicode.In(r, unicode.Zs, unicode.Cf) {
		return ' '
	}
	return r
}

// unended returns the last transaction of statements, if they don't end it.
func unended(statements []string) []string {
	for len(statements) > 0 {
		n, ended := engine.FirstTransaction(statements)
		if !ended {
			return statements
		}
		statements = statements[n:]
	}
	return nil
}

// remember makes a statement one entry of the history, unless joining its lines would change a quote or lengthen a comment.
func remember(editor *liner.State, lines []string) {
	if !slices.ContainsFunc(lines[:len(lines)-1], sqltext.EndsInside) {
		lines = []string{strings.Join(lines, " ")}
	}
	for _, line := range lines {
		editor.AppendHistory(line)
	}
}

func (s *shell) prompt(continuing bool) string {
	mode := when(s.options.stale || s.options.withQueued, " stale") + when(s.options.remote, " remote") + when(s.options.queue, " queue")
	prompt := screen.Safe(s.name) + mode + when(s.hasTransaction(), "*")
	if continuing {
		return fmt.Sprintf("%*s> ", len([]rune(prompt)), "...")
	}
	return prompt + "> "
}

// execute runs what was typed, until the first error or an interrupt.
func (s *shell) execute(ctx context.Context, text string) error {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	if isDotCommand(text) {
		return s.dotCommand(ctx, text)
	}
	statements, err := splitTyped(text)
	for err == nil && len(statements) > 0 {
		n := 1
		switch {
		case s.unbegun != nil:
			n, err = 0, errUnbegun
		case s.options.queue && s.tx == nil && unended(statements[:1]) != nil:
			n, _ = engine.FirstTransaction(statements)
			err = s.runScript(ctx, strings.Join(statements[:n], ";\n"), s.options)
		default:
			err = s.statement(ctx, statements[0])
		}
		statements = statements[n:]
	}
	if s.tx == nil {
		s.unbegun = unended(append(s.unbegun, statements...))
	}
	return err
}

var errUnbegun = withHint(failure.New(failure.Invalid, "that was not run: an error came before its transaction could begin"), "ROLLBACK ends that transaction.")

func (s *shell) statement(ctx context.Context, sql string) error {
	kind := sqltext.Classify(sql)
	if s.tx == nil {
		s.nesting = nil
	}
	if s.tx == nil || kind == sqltext.Savepoint {
		s.nesting = append(s.nesting, sql)
	}
	switch {
	case s.tx != nil && unended(s.nesting) == nil: // it releases the savepoint that began the transaction
		return s.inTransaction(ctx, sqltext.Commit, sql)
	case s.tx != nil:
		return s.inTransaction(ctx, kind, sql)
	case kind == sqltext.Savepoint && unended(s.nesting) != nil:
		s.tx = s.node.DB(s.name, s.options.level()).Begin().Under(s.session.Prelude())
		return s.inTransaction(ctx, kind, sql)
	case kind == sqltext.BeginReadOnly:
		s.tx = s.node.DB(s.name, s.options.level()).BeginReadOnly()
		return nil
	case kind == sqltext.BeginImmediate:
		s.tx = s.node.DB(s.name, s.options.level()).BeginImmediate().Under(s.session.Prelude())
		return nil
	case kind.IsBegin():
		s.tx = s.node.DB(s.name, s.options.level()).Begin().Under(s.session.Prelude())
		return nil
	case kind == sqltext.Commit || kind == sqltext.Rollback:
		return failure.New(failure.Invalid, "no transaction is open; outside one, each statement commits by itself")
	case s.session.Set(sql):
		return say(s.stdout, "(set for this shell)")
	case sqltext.LeavesState(sql):
		return withHint(failure.New(failure.Invalid, "that would last for one transaction only"), "Put it after a BEGIN.")
	}
	o := s.options
	if o.queue && !sqltext.Writes(sql) {
		o = sqlOptions{withQueued: true} // whoever queues writes is probably offline
	}
	return s.runScript(ctx, s.session.Answer(sql), o)
}

// runScript runs or queues one transaction, under the session's settings.
func (s *shell) runScript(ctx context.Context, script string, o sqlOptions) error {
	statements, _ := sqltext.Split(script) // running it reports what is wrong
	if slices.ContainsFunc(statements, sqltext.Writes) {
		for _, setting := range s.session.Prelude() {
			o.prelude += setting + "; " // on the script's first line, so that an error names the right one
		}
	}
	if err := s.transact(ctx, s.node.Strand(s.name), s.name, script, o); err != nil {
		return err
	}
	// A script can end a setting. One that it begins ends with it, or a dump would leave foreign keys off.
	after := s.session
	if _, err := after.Flattened(statements); err == nil {
		s.session = s.session.Within(after)
	}
	return nil
}

func (s *shell) inTransaction(ctx context.Context, kind sqltext.Kind, sql string) error {
	tx := s.tx
	switch kind {
	case sqltext.Rollback:
		s.tx = nil
		_, err := s.await(ctx, func(ctx context.Context) (client.Reply, error) { return client.Reply{}, tx.Rollback(ctx) })
		if failure.BeginAgain(err) { // if the node didn't hear, it drops the transaction by itself
			return err
		}
		return say(s.stdout, "(rolled back)")
	case sqltext.Commit:
		s.tx = nil
		key := keyOr("")
		tx.SetKey(key)
		reply, err := s.await(ctx, func(ctx context.Context) (client.Reply, error) { return tx.Commit(ctx) })
		hint := fmt.Sprintf(`Before you repeat it, POST {"key": %q} to the node's /v1/strands/%s/withdraw. `+
			"That gives its position if it committed, and otherwise makes sure that it never does.", key, url.PathEscape(s.name))
		err = s.settle(ctx, s.name, err, hint, func(ctx context.Context, strand *client.Strand) (err error) {
			reply.Position, err = strand.Withdraw(ctx, key)
			return err
		})
		if err != nil {
			return err
		}
		return say(s.stdout, "(committed at %s)", describeStamp(reply.Stamp))
	}
	ctx, cancel := unhurried(ctx)
	defer cancel()
	reply, err := s.await(ctx, func(ctx context.Context) (client.Reply, error) { return tx.Exec(ctx, sql) })
	if err != nil {
		return err
	}
	s.session.Observe(sql)
	result := reply.Results[0]
	var columns []string
	for _, column := range result.Columns {
		columns = append(columns, column.Name)
	}
	return showRows(s.stdout, columns, result.Rows, result.RowsAffected, "not yet committed")
}

// abandon rolls back the transaction that was left open.
func (s *shell) abandon(ctx context.Context) {
	if s.tx != nil {
		_ = s.inTransaction(ctx, sqltext.Rollback, "") // nobody is left to act on what it saw
	}
}

// await is [app.whileNodeLives] for a request of the open transaction.
func (s *shell) await(ctx context.Context, request func(context.Context) (client.Reply, error)) (reply client.Reply, err error) {
	err = s.whileNodeLives(ctx, s.node.Strand(s.name), func(ctx context.Context, _ *client.Strand) (err error) {
		reply, err = request(ctx)
		return err
	})
	return reply, err
}

func (s *shell) hasTransaction() bool { return s.tx != nil || s.unbegun != nil }
