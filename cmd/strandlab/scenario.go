package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

const programHelp = "the strandline program (default: $STRANDLINE, one beside this program, or a new build)"

// runError is a failure of a run, as opposed to wrong usage.
type runError struct{ error }

var errViolations = runError{errors.New("the run found violations")}

// result is a scenario's last line. A struct becomes one by embedding rig.Verdict.
type result interface{ Breaches() []string }

// scenario makes a command with the flags, working folder, last line and exit status that all scenarios share.
// run logs its progress with package log.
func scenario[R result](name, short string, run func(context.Context, rig.Env) (R, error)) *cobra.Command {
	var o rig.Options
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	cmd.Flags().Uint64Var(&o.Seed, "seed", 1, "decides the data, the arrivals and the faults")
	cmd.Flags().StringVar(&o.Program, "program", "", programHelp)
	cmd.Flags().StringVar(&o.Parent, "dir", "", "where to make the run's folder (default: the temporary folder)")
	cmd.Flags().BoolVar(&o.Keep, "keep", false, "keep the run's data and logs")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		env, err := rig.Prepare(cmd.Context(), name, o)
		if err != nil {
			return runError{err}
		}
		r, err := run(cmd.Context(), env)
		env.Finish(err != nil || len(r.Breaches()) > 0)
		if err != nil {
			return runError{err}
		}
		return report(r)
	}
	return cmd
}

func report(r result) error {
	for _, breach := range r.Breaches() {
		log.Print("VIOLATION: ", breach)
	}
	if err := json.NewEncoder(os.Stdout).Encode(r); err != nil {
		return runError{fmt.Errorf("print the result: %w", err)}
	}
	if len(r.Breaches()) > 0 {
		return errViolations
	}
	return nil
}

// isolate moves a scenario that embeds devices into a namespace of its own, by starting this program again.
// It finds the strandline program first, since building that may need the network.
func isolate(cmd *cobra.Command, _ []string) error {
	program, err := rig.FindProgram(cmd.Context(), cmd.Flag("program").Value.String())
	if err == nil {
		err = errors.Join(os.Setenv("STRANDLINE", program), netlab.Isolate())
	}
	if err != nil {
		return runError{err}
	}
	return nil
}

// positive refuses a command line in which one of the named flags is zero or negative.
func positive(flags ...string) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.NoArgs, func(cmd *cobra.Command, _ []string) error {
		for _, name := range flags {
			for value := range strings.SplitSeq(strings.Trim(cmd.Flag(name).Value.String(), "[]"), ",") {
				if value == "" || value == "0" || value == "0s" || value[0] == '-' {
					return fmt.Errorf("--%s must be above zero", name)
				}
			}
		}
		return nil
	})
}
