// Package cli is the strandline command. Apart from relay, node, dev and demo, which run things, each subcommand is
// a thin client of the running node's HTTP API.
package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

// release is set by the release script.
var release string

// app is one run of the program: its streams, and the flags that every command takes.
type app struct {
	// silence, unless 0, replaces how long a node may leave a ping unanswered.
	silence        time.Duration
	stdin          io.Reader
	stdout, stderr io.Writer

	data string
	json bool

	// started is set once the command line has been understood. An error before then is wrong usage.
	started bool
	// answered is set once --json's one object has been printed.
	answered bool
}

// Main runs the command in os.Args, and returns its exit status.
func Main() int {
	a := &app{stdin: os.Stdin, stdout: os.Stdout, stderr: os.Stderr}
	args := protectComments(os.Args[1:])
	root := a.rootCommand()
	root.SetArgs(args)
	cmd, err := root.ExecuteC()
	if err == nil {
		return exitDone
	}
	if errors.Is(err, errUnhealthy) {
		return exitFailed
	}
	if !a.started {
		// Parsing may have stopped short of the flag.
		a.json = a.json || slices.Contains(args, "--json")
		err = usageError{err}
	}
	return a.fail(cmd, err)
}

// protectComments keeps SQL that opens with a "-- comment" from being taken for a flag.
func protectComments(args []string) []string {
	args = slices.Clone(args)
	for i, arg := range args {
		if name, _, _ := strings.Cut(arg, "="); strings.HasPrefix(name, "--") && strings.ContainsFunc(name, unicode.IsSpace) {
			args[i] = " " + arg
		}
	}
	return args
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "strandline",
		Short: "Share a SQL database between people's own devices, with no central service",
		Long: `Strandline shares a SQL database, called a strand, between people's own devices.

New here? "strandline demo" shows it working. To start for real, keep "strandline node"
running, and use "create" or "join" in another terminal.`,
		Version:           version(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: refuseEmptyFlags,
	}
	root.PersistentFlags().StringVar(&a.data, "data", "", "use the data folder `DIR` (default $STRANDLINE_DATA, or your user's)")
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print one JSON object, for programs")
	must(root.MarkPersistentFlagDirname("data"))

	cobra.EnableCommandSorting = false
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Running", a.nodeCommand(), a.guestsCommand(), a.poolCommand(), a.relayCommand(), a.devCommand(), a.demoCommand())
	group("Strands", a.createCommand(), a.joinCommand(), a.strandsCommand(), a.relaysCommand(), a.hostsCommand(),
		a.copyCommand(), a.leaveCommand(), a.deleteCommand(), a.forgetCommand())
	group("Data", a.sqlCommand(), a.watchCommand(), a.outboxCommand(), a.keyLifetimeCommand(), a.forgetKeysCommand(), a.exportCommand(), a.restoreCommand(), a.backupCommand())
	group("History", a.historyCommand(), a.logCommand(), a.undoCommand())
	group("Schema", a.migrateCommand(), a.signCommand(), a.migrationKeyCommand())
	group("Members", a.inviteCommand(), a.invitationsCommand(), a.revokeCommand(), a.membersCommand(), a.grantCommand(), a.roleCommand(),
		a.removeCommand(), a.renameCommand(), a.eraseCommand(), a.nameDeviceCommand(), a.recoveryKeyCommand(), a.strandAddressCommand())
	group("Health", a.statusCommand(), a.doctorCommand(), a.slowCommand(), a.vouchCommand(), a.recoverCommand(), a.historiesCommand(), a.chooseCommand())
	return root
}

// run adapts a command's body to cobra. Its context ends at the first interrupt, and a second one ends the program.
func (a *app) run(body func(ctx context.Context, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		a.started = true
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		context.AfterFunc(ctx, stop)
		return body(ctx, args)
	}
}

// arguments checks them, and says what is wrong in the words of the command's usage line.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		names := strings.Fields(cmd.Use)[1:]
		switch {
		case len(args) < least:
			return fmt.Errorf("missing %s", strings.Join(names[len(args):least], " and "))
		case len(args) > most:
			return fmt.Errorf("unexpected argument %q; text with spaces needs quotes around it", args[most])
		}
		for i, arg := range args {
			// These name nothing, and in a URL they would lead to some other request. An unset variable gives the first.
			if name := strings.Trim(names[i], "[]"); slices.Contains([]string{"", ".", ".."}, clean(arg)) && name != "SQL" && name != "LINK" {
				return fmt.Errorf("%s can't be %q", name, arg)
			}
		}
		return nil
	}
}

// dataDir returns the folder that holds a node's key, strands and API token.
func (a *app) dataDir() (string, error) {
	if dir := a.chosenDir(); dir != "" {
		return filepath.Abs(dir)
	}
	base, err := userDataDir()
	if err != nil {
		return "", withHint(err, "Name a data folder with --data DIR.")
	}
	return filepath.Join(base, "strandline"), nil
}

func (a *app) chosenDir() string { return cmp.Or(a.data, os.Getenv("STRANDLINE_DATA")) }

// userDataDir avoids Windows's roaming profile, since a data folder belongs to one device.
func userDataDir() (string, error) {
	switch runtime.GOOS {
	case "windows":
		return os.UserCacheDir() // %LocalAppData%
	case "darwin":
		return os.UserConfigDir() // ~/Library/Application Support
	}
	if dir := os.Getenv("XDG_DATA_HOME"); filepath.IsAbs(dir) {
		return dir, nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "share"), err
}

// object is a JSON object to print.
type object = map[string]any

// answer prints a command's result: the value for --json, and otherwise whatever forPeople prints.
func (a *app) answer(value any, forPeople func() error) error {
	if !a.json {
		return forPeople()
	}
	a.answered = true
	out := json.NewEncoder(a.stdout)
	out.SetEscapeHTML(false)
	return out.Encode(value)
}

// tell is answer for a result that people read as a sentence.
func (a *app) tell(value any, format string, args ...any) error {
	outliveReader()
	return unprinted(a.answer(value, func() error { return say(a.stdout, format, args...) }), "the command succeeded")
}

// outliveReader makes a closed pipe an error for [unprinted]. It would otherwise end the program without a word.
func outliveReader() { signal.Ignore(syscall.SIGPIPE) }

// unprinted keeps a failure to print a result from being taken for a failure of what was done, and that from being repeated.
func unprinted(err error, done string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s, but its result could not be printed: %w", done, err)
}

// say prints a line. Only the format is trusted: it may break lines, but the strings that fill it are made safe.
func say(w io.Writer, format string, args ...any) error {
	for i, arg := range args {
		if text, ok := arg.(string); ok {
			args[i] = screen.Safe(text)
		}
	}
	_, err := fmt.Fprintf(w, format+"\n", args...)
	return err
}

// note tells people something beside the result, where it stays out of pipes.
func (a *app) note(format string, args ...any) {
	if !a.json {
		_ = say(a.stderr, format, args...) // there is nowhere to report a failure of standard error
	}
}

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return cmp.Or(info.Main.Version, "(devel)")
	}
	return release
}

// must stops the program on a mistake in the definition of a command.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
