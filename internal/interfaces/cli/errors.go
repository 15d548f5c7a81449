package cli

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/trust/roster"
)

// The exit statuses.
const (
	exitDone   = 0
	exitFailed = 1
	exitUsage  = 2
)

// Codes that only the command line gives.
//
//nolint:errname // they are named as package failure's are
const (
	codeUsage       failure.Code = "usage"
	codeInterrupted failure.Code = "interrupted"
	codeNoNode      failure.Code = "no_node"
)

// usageError is a mistake on the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// hintedError carries a next step that fits better than the one for its code.
type hintedError struct {
	error
	hint string
}

func (e hintedError) Unwrap() error { return e.error }

func withHint(err error, hint string) error { return hintedError{err, hint} }

// hints gives the usual next step after each kind of failure. NAME stands for the strand.
// Only a transaction's own failures may say that nothing was changed: a command may have committed its earlier steps.
var hints = map[failure.Code]string{
	failure.Conflict:        "Nothing was changed. Run the transaction again.",
	failure.SnapshotExpired: "Nothing was changed. Run the transaction again, and keep it open for less time.",
	failure.Forbidden:       "See who may do what with `strandline members NAME`. An admin can change that with `strandline grant`.",
	failure.Removed:         "Your copy stays readable with `strandline sql NAME --stale`. To come back, ask a member for a new invitation.",
	failure.NoQuorum:        "`strandline doctor` explains why, and whether `strandline sql NAME` can meanwhile read with --stale, and write with --queue.",
	failure.UnknownOutcome:  "Don't repeat it: it may have committed. `strandline outbox NAME` shows the outcome once it is known.",
	failure.CatchingUp:      "`strandline status NAME` shows the progress. If a majority answers, `strandline sql NAME --remote` can read meanwhile.",
	failure.InviteUsed:      "A link admits one device. Ask for a new one.",
	failure.InviteExpired:   "Ask for a new link.",
	failure.InviteInvalid:   "Check that the whole link was copied, or ask for a new one.",
	failure.TooLarge:        "Do the work in smaller parts.",
	failure.Overloaded:      "Try again in a moment.",
	failure.UpgradeRequired: "`strandline doctor` names the devices to upgrade. Queued writes wait until then.",
	failure.DiskFull:        "Writes work again by themselves once there is room.",
}

// problem is a failure as it is reported.
type problem struct {
	Code        failure.Code `json:"code"`
	Message     string       `json:"message"`
	ID          string       `json:"id,omitempty"`
	Statement   int          `json:"statement,omitempty"`
	Hint        string       `json:"hint,omitempty"`
	RecoveryKey string       `json:"recovery_key,omitempty"`
}

// explainSilence says what it means that the node gave no answer. Every command's error passes through it.
func explainSilence(err error) error {
	lost, isLost := errors.AsType[*client.LostError](err)
	switch {
	case isLost && lost.MayHaveChanged:
		return uncertain(err)
	case errors.Is(err, context.Canceled):
		return err
	case isLost || errors.Is(err, client.ErrNoNode):
		return failure.New(codeNoNode, "no answer came from the node, which may have stopped: %v", err)
	}
	return err
}

func describe(err error, strand string) problem {
	err = explainSilence(err)
	f := failure.From(err)
	p := problem{Code: f.Code, Message: err.Error(), ID: f.ID, Statement: f.Statement, Hint: hints[f.Code], RecoveryKey: f.RecoveryKey}
	if f.Code == failure.Internal && errors.Is(err, context.Canceled) {
		p.Code, p.Message = codeInterrupted, "interrupted"
	}
	if strings.HasPrefix(f.Message, roster.ErrDeleted.Error()) {
		p.Hint = "Your copy stays readable with `strandline sql NAME --stale`, until `strandline forget NAME`."
	}
	if f.Code == failure.UnknownOutcome && f.ID == "" { // the outbox knows nothing of it, and the message says what to do
		p.Hint = ""
	}
	if strand != "" {
		p.Hint = strings.ReplaceAll(p.Hint, "NAME", shellWord(strand))
	}
	if hinted, ok := errors.AsType[hintedError](err); ok { // which may hold a user's text, so nothing in it is replaced
		p.Hint = hinted.hint
	}
	return p
}

var plainWord = regexp.MustCompile(`^[\w./:-]+$`)

// shellWord quotes text so that a shell passes it on unchanged.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// fail reports the error that ended a command, and returns the exit status.
func (a *app) fail(cmd *cobra.Command, err error) int {
	strand := ""
	if all, _ := cmd.Flags().GetBool("all"); strings.Contains(cmd.Use, "NAME") && !all { // which takes the name's place
		strand = cmd.Flags().Arg(0)
	}
	p, status := describe(err, strand), exitFailed
	if _, ok := errors.AsType[usageError](err); ok {
		p.Code, status = codeUsage, exitUsage
		p.Hint = fmt.Sprintf("See `%s --help`.", cmd.CommandPath())
		if cmd.HasParent() {
			p.Hint = "Usage: " + cmd.UseLine() + "\n" + p.Hint
		}
	}
	if !a.json || a.answered || a.answer(object{"error": p}, nil) != nil {
		a.complain(p)
	}
	return status
}

// complain shows a problem to people.
func (a *app) complain(p problem) {
	message := strings.ReplaceAll(strings.TrimSpace(p.Message), "\t", "  ")
	switch p.Code {
	case codeUsage, codeInterrupted, codeNoNode, failure.Internal, failure.Invalid, failure.NotFound:
	default:
		message += " (" + strings.TrimSpace(string(p.Code)+" "+p.ID) + ")"
	}
	fmt.Fprintln(a.stderr, screen.SafeLines(strings.TrimSpace("Error: "+message+"\n"+p.Hint)))
}
