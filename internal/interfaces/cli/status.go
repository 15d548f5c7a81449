package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
	"github.com/strandline/strandline/internal/network/link"
)

func (a *app) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use: "status [NAME]", Short: "Show the state of the node, or of one strand",
		Args: arguments(0, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			if len(args) == 0 {
				status, err := node.Status(ctx)
				if err != nil {
					return err
				}
				return a.answer(status, func() error { return a.showNode(status, node.URL()) })
			}
			s := node.Strand(args[0])
			status, err := s.Status(ctx)
			if err != nil {
				return err
			}
			status.Storage = list(status.Storage)
			return a.answer(status, func() error {
				members, _ := s.Members(ctx, client.Stale) // a device that is still copying has no names to show
				return a.showStrand(status, members)
			})
		}),
	}
}

func (a *app) showNode(status strandline.NodeStatus, url string) error {
	var table screen.Table
	table.Add("device", status.Device)
	table.Add("api", url)
	table.Add("level", fmt.Sprint(status.Level))
	addRelays(&table, status.Relays)
	if err := table.Write(a.stdout); err != nil {
		return err
	}
	if status.HostAddress != "" { // outside the table, so that it stays on one line for copying
		_ = say(a.stdout, "host    %s", status.HostAddress)
	}
	fmt.Fprintln(a.stdout)
	if err := a.showStrands(status.Strands); err != nil {
		return err
	}
	for _, warning := range status.Warnings {
		a.note("Warning: %s", warning)
	}
	for _, s := range status.Strands {
		for _, warning := range s.Warnings {
			a.note("Warning about %s: %s", s.Strand, warning)
		}
	}
	return nil
}

func (a *app) showStrand(s strandline.Status, members []strandline.Member) error {
	owners := map[string]string{}
	for _, m := range members {
		for _, d := range m.Devices {
			owners[d.ID] = m.Name + when(d.Name != "", "/"+d.Name)
		}
	}
	var table screen.Table
	table.Add("strand", s.Strand+" ("+s.ID+")")
	table.Add("state", state(s))
	if s.CatchUp != nil {
		table.Add("copying", bar(*s.CatchUp))
	}
	if s.Migration != nil {
		table.Add("migration", describeMigration(*s.Migration))
	}
	if len(s.Kept) > 0 {
		table.Add("keeps", strings.Join(s.Kept, ", "))
	}
	table.Add("position", fmt.Sprint(s.Position))
	table.Add("level", fmt.Sprint(s.Level))
	table.Add("size", humanize.Bytes(uint64(s.Bytes)))
	table.Add("you", fmt.Sprintf("%s on device %s", cmp.Or(owners[s.Device], short(s.Member)), short(s.Device)))
	if s.Can != "" { // which is not known until the copy has arrived
		table.Add("you can", s.Can)
	}
	if s.Queued > 0 {
		table.Add("outbox", screen.Count(s.Queued, "queued write"))
	}
	for i, device := range s.Storage {
		route := "this device"
		if device != s.Device {
			route = describePath(s.Paths[device]) + describePeer(s.Paths[device])
		}
		table.Add(when(i == 0, "storage"), strings.TrimSpace(short(device)+" "+owners[device])+when(device == s.Leader, ", the leader")+": "+route)
	}
	addRelays(&table, s.Relays)
	if err := table.Write(a.stdout); err != nil {
		return err
	}
	for _, warning := range s.Warnings {
		if err := say(a.stdout, "Warning: %s", warning); err != nil {
			return err
		}
	}
	return nil
}

func describePeer(p strandline.Path) string {
	return when(p.Level != 0, fmt.Sprintf("; level %d", p.Level)) + when(!p.LastHeard.IsZero(), "; last heard "+humanize.Time(p.LastHeard))
}

func describePath(p strandline.Path) string {
	switch {
	case p.Kind == link.Direct:
		return "direct" + roundTrip(p.RoundTrip)
	case p.Kind == link.Relayed:
		return "through " + cmp.Or(relayName(p.Via), "a relay") + roundTrip(p.RoundTrip)
	case p.Kind == link.Forwarded:
		return fmt.Sprintf("through the voter %.8s%s", p.Via, roundTrip(p.RoundTrip))
	case p.Problem != "":
		return "not reached: " + p.Problem
	default:
		return "no connection open"
	}
}

func addRelays(table *screen.Table, relays []strandline.RelayState) {
	for i, r := range relays {
		standing := cmp.Or(r.Problem, "spare")
		if r.Reserved {
			standing = "reachable here" + roundTrip(r.RoundTrip)
		}
		table.Add(when(i == 0, "relays"), relayName(r.Address)+": "+standing)
	}
}

// relayName is the HOST:PORT that a relay's address starts with.
func relayName(address string) string {
	name, _, _ := strings.Cut(address, "/")
	return name
}

func roundTrip(d time.Duration) string {
	return when(d > 0, fmt.Sprintf(", %d ms", max(d.Milliseconds(), 1)))
}

func state(s strandline.Status) string {
	return strings.ReplaceAll(string(s.State), "_", " ") + when(s.NoCopy, ", no copy") + when(s.Confined, ", confined") + when(s.Deleted, ", deleted by an admin")
}

// errUnhealthy sets the exit status alone, since the findings have said it all.
var errUnhealthy = errors.New("the doctor found a problem")

func (a *app) doctorCommand() *cobra.Command {
	return &cobra.Command{
		Use: "doctor [NAME]", Short: "Explain why a strand can't be reached, and what to do",
		Long: "Explains why a strand can't be reached, and what to do. The exit status is 1 if it finds a problem, and 0 for warnings alone.",
		Args: arguments(0, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withNode(func(ctx context.Context, node *client.Client, args []string) error {
			findings, err := examine(ctx, node, args)
			if err != nil {
				return err
			}
			healthy := !slices.ContainsFunc(findings, func(f strandline.Finding) bool { return f.Severity == strandline.Problem })
			err = a.answer(object{"healthy": healthy, "findings": list(findings)}, func() error { return a.showFindings(findings) })
			if err == nil && !healthy {
				return errUnhealthy
			}
			return err
		}),
	}
}

// examine returns the findings about the strand that args names, or else about all of them.
func examine(ctx context.Context, node *client.Client, args []string) ([]strandline.Finding, error) {
	if len(args) == 0 {
		return node.Doctor(ctx)
	}
	return node.Strand(args[0]).Doctor(ctx)
}

func (a *app) showFindings(findings []strandline.Finding) error {
	if len(findings) == 0 {
		return say(a.stdout, "Nothing is wrong.")
	}
	for _, f := range findings {
		format := "%-8s %s%s" + when(f.Advice != "", "\n         ") + "%s"
		strands := f.Strand + when(len(f.Strands) > 1, fmt.Sprintf(" and %d others", len(f.Strands)-1))
		if err := say(a.stdout, format, string(f.Severity), when(f.Strand != "", strands+": "), f.Summary, f.Advice); err != nil {
			return err
		}
	}
	return nil
}

const recoverWarning = `Recover only when most of the strand's storage devices are gone for good.
Commits that only they held will be lost, and this device will be the strand's only storage.
Every other member must then join again, with the address that this prints.`

func (a *app) recoverCommand() *cobra.Command {
	var (
		from string
		o    strandline.RecoverFromOptions
	)
	cmd := &cobra.Command{
		Use: "recover NAME", Short: "As an admin, continue a strand whose storage majority is lost", Long: recoverWarning,
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if from == "" && (cmd.Flags().Changed("from") || len(o.Remove) > 0 || o.Overrule) {
				return usagef("--from needs a backup's FILE, and --remove and --overrule need --from")
			}
			return nil
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			ask := func() error { return a.confirm(ctx, o.ConfirmMembers, recoverWarning) }
			run := func() (strandline.Recovery, error) { return s.RecoverWith(ctx, o.RecoverOptions) }
			if from != "" {
				ask = func() error { return a.confirmMembers(ctx, from, &o) }
				run = func() (strandline.Recovery, error) { return s.RecoverFrom(ctx, from, o) }
			}
			if err := ask(); err != nil {
				return err
			}
			if err := a.fromInput(ctx, &o.RecoveryKey); err != nil {
				return err
			}
			progress := screen.NewProgress(a.stderr)
			if !a.json {
				progress.Show("Asking the other devices what they hold. A silent storage device is given 75 s...")
			}
			r, err := run()
			if progress.Clear(); errors.Is(err, strandline.ErrNoQuorum) {
				return withHint(err, "`strandline doctor` shows which storage devices can be reached.")
			} else if err != nil {
				return err
			}
			if r.KeyUnused {
				defer a.note("The key is still unused. The admin runs `strandline join ADDRESS --recovery-key KEY` on their new device, with that address.")
			}
			return a.tell(r, "Recovered %[1]s from position %[2]d. It continues at %[3]d.\n%[4]s\n"+
				"Add storage again with `strandline grant %[1]s DEVICE storage` or `strandline hosts %[1]s add ADDR`.\n"+
				"Have each member run this, on each device:\n\nstrandline join %[5]s",
				args[0], r.Adopted, r.Position, r.Warning, cmp.Or(r.Address, "ADDRESS"))
		}),
	}
	cmd.Flags().BoolVarP(&o.ConfirmMembers, "yes", "y", false, "don't ask first; with --from, this confirms the backup's members")
	cmd.Flags().StringVar(&from, "from", "", "go on from a backup's `FILE`, unless a device in reach holds more")
	cmd.Flags().StringArrayVar(&o.Remove, "remove", nil, "with --from: keep out `WHO`, a member or device removed since the backup; may be repeated")
	cmd.Flags().BoolVar(&o.Overrule, "overrule", false, "with --from: give up the commits that the strand has made without the backup's")
	cmd.Flags().StringArrayVar(&o.Lost, "lost", nil, "go on without `WHO`, a device that is gone for good, and without members that only it knew; may be repeated")
	cmd.Flags().StringArrayVar(&o.Trust, "trust", nil, "take the copy of `WHO`, who has no storage and could have altered it; may be repeated")
	cmd.Flags().StringVar(&o.RecoveryKey, "recovery-key", "", "act on an admin's `KEY`, on a device that is no admin's, or with --from on a new one; - reads it from standard input")
	return cmd
}
