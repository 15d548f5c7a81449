package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

const capsHelp = `CAPS is a comma-separated list of:
  read           query the strand
  write          change any table; implies read
  insert:TABLE   only insert into that table or view; likewise update:TABLE and delete:TABLE
  select:VIEW    query that view or table; without read, the member sees nothing else, and keeps no copy
  select:VIEW/COLUMN   the same, but only by WHERE COLUMN = ?
  schema         create, alter and drop
  invite         invite others, granting no more than one holds
  devices        add and remove one's own devices
  storage        store the strand and vote on its commits; belongs to one device
  admin          all but storage, and grant, remove and recover`

const whoHelp = "WHO is a member's name or id, a device's id, or a device's name as MEMBER/DEVICE. The start of an id is enough."

// completeCaps completes the last item of a list of capabilities.
func completeCaps(_ *cobra.Command, _ []string, typed string) (choices []cobra.Completion, _ cobra.ShellCompDirective) {
	before := typed[:strings.LastIndex(typed, ",")+1]
	for _, name := range []string{"read", "write", "select:", "insert:", "update:", "delete:", "schema", "invite", "devices", "storage", "admin"} {
		choices = append(choices, before+name)
	}
	return choices, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
}

func (a *app) inviteCommand() *cobra.Command {
	o := strandline.InviteOptions{Expires: 24 * time.Hour}
	var noQR bool
	cmd := &cobra.Command{
		Use:   "invite NAME",
		Short: "Print a link, and its QR code, that admits one device",
		Long: "Prints a link that admits one device, once. Only the link goes to standard output.\n" +
			"Whoever sees it first can use it, so hand it over privately.\n\n" + capsHelp,
		Example: `  strandline invite club --name Ada --can read,insert:pay --expires 7d
  strandline invite club --device --can storage      # another device of yours, which votes
  strandline invite club --device --for Ada          # as an admin, replace Ada's lost phone`,
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			invitation, err := s.Invite(ctx, o)
			if err != nil {
				return err
			}
			if !a.json && !noQR {
				if err := screen.QR(a.stderr, forQR(invitation.Link)); err != nil {
					a.note("No QR code: %v.", err)
				}
			}
			defer a.note("\nOn the other device, run `strandline join LINK`. The link works once, until %s.\n"+
				"It grants: %s. Cancel it with `strandline revoke %s %s`.", clock(invitation.Expires), grants(invitation), args[0], invitation.ID)
			return a.tell(invitation, "%s", invitation.Link)
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Can, "can", "", "grant `CAPS`, in place of a role")
	flags.StringVar(&o.Role, "role", "", "give the new member `ROLE` (default member, which can write unless changed)")
	flags.Var((*lifetime)(&o.Expires), "expires", "let it last this long, as in 30m, 24h or 7d")
	flags.StringVar(&o.Name, "name", "", "call the new member `NEW`")
	flags.BoolVar(&o.Device, "device", false, "add a device of your own, in place of a new member")
	flags.StringVar(&o.For, "for", "", "with --device, as an admin: add it for `MEMBER`, visibly to all")
	flags.StringVar(&o.Page, "page", "", "make the link open the web page at this https `URL`")
	flags.BoolVar(&noQR, "no-qr", false, "leave out the QR code")
	cmd.MarkFlagsMutuallyExclusive("name", "device")
	cmd.MarkFlagsMutuallyExclusive("name", "for")
	must(cmd.RegisterFlagCompletionFunc("can", completeCaps))
	return cmd
}

// forQR spells a link's last part in capitals, which mean the same and take 5.5 bits each in a QR code rather than 8.
func forQR(link string) string {
	start := strings.LastIndex(link, "/") + 1
	return link[:start] + strings.ToUpper(link[start:])
}

func clock(t time.Time) string { return t.Local().Format("2006-01-02 15:04 MST") }

func grants(i strandline.Invitation) string {
	if i.For == "" {
		return i.Can
	}
	return strings.TrimSuffix("all that the member can, "+i.Can, ", ")
}

func (a *app) invitationsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "invitations NAME", Short: "List the invitations and recovery keys that are unused and unexpired",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			invitations, stale, err := freshIfAble(ctx, a, s.Invitations)
			if err != nil {
				return err
			}
			table := screen.Table{Header: []string{"id", "for", "grants", "expires"}}
			for _, i := range invitations {
				who, expires := cmp.Or(i.Name, "a new member"), clock(i.Expires)
				if i.Replaces != "" {
					who, expires = "recovery of device "+short(i.Replaces), "never"
				} else if i.For != "" {
					who = "a device of " + short(i.For)
				}
				table.Add(i.ID, who, grants(i), expires)
			}
			return a.answer(object{"invitations": list(invitations), "stale": stale}, func() error {
				return a.show(table, "No open invitations. Make one with `strandline invite "+args[0]+"`.")
			})
		}),
	}
}

func (a *app) revokeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "revoke NAME ID", Short: "Cancel an unused invitation or recovery key",
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames, invitationIDs),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			position, err := s.Revoke(ctx, clean(args[1]))
			return a.committed(position, err, "Revoked. Its link no longer works.")
		}),
	}
}

func (a *app) membersCommand() *cobra.Command {
	return &cobra.Command{
		Use: "members NAME", Short: "List a strand's members, their devices, and what they may do",
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, _ []string) error {
			members, stale, err := freshIfAble(ctx, a, s.Members)
			if err != nil {
				return err
			}
			return a.answer(object{"members": list(members), "stale": stale}, func() error {
				status, err := s.Status(ctx)
				if err != nil {
					return err
				}
				return membersTable(members, status.Device).Write(a.stdout)
			})
		}),
	}
}

// freshIfAble falls back on this device's copy, since who the members are matters most when they can't be reached.
func freshIfAble[T any](ctx context.Context, a *app, read func(context.Context, client.Level) (T, error)) (_ T, stale bool, _ error) {
	value, err := read(ctx, client.Fresh)
	if !errors.Is(err, failure.NoQuorum) && !errors.Is(err, failure.Overloaded) && !errors.Is(err, failure.UpgradeRequired) && !errors.Is(err, failure.Removed) {
		return value, false, err
	}
	value, unread := read(ctx, client.Stale)
	if errors.Is(unread, failure.Invalid) { // it keeps no copy
		return value, false, err
	}
	a.note("This list is stale: %s.", err.Error())
	return value, true, unread
}

func membersTable(members []strandline.Member, self string) *screen.Table {
	names := map[string]string{}
	for _, m := range members {
		names[m.ID] = m.Name
	}
	table := &screen.Table{Header: []string{"member", "id", "can", "device", "notes"}}
	for _, m := range members {
		if m.Removed {
			table.Add(m.Name, short(m.ID), "", "", "removed")
			continue
		}
		row := []string{m.Name, short(m.ID), m.Can + when(m.Role != "", " ("+m.Role+")")}
		if len(m.Devices) == 0 {
			table.Add(row...)
		}
		for _, d := range m.Devices {
			notes := slices.DeleteFunc([]string{
				when(d.ID == self, "this device"), when(d.Storage, "storage"), when(d.Host, "host"), when(d.Removed, "removed"), when(d.HasKey, "recovery key"),
				when(d.AddedBy != "" && d.AddedBy != m.ID, "added by "+names[d.AddedBy]),
				when(len(m.Devices) > 1, "joined "+d.Joined.Local().Format(time.DateOnly)),
			}, func(note string) bool { return note == "" })
			table.Add(append(row, strings.TrimSpace(short(d.ID)+" "+d.Name), strings.Join(notes, ", "))...)
			row = []string{"", "", ""}
		}
	}
	return table
}

func when(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

// short is enough of an id to tell it from the others, and to give as WHO.
func short(id string) string { return id[:min(len(id), 10)] }

func (a *app) grantCommand() *cobra.Command {
	var role string
	cmd := &cobra.Command{
		Use: "grant NAME WHO CAPS", Short: "Set what a member or device may do",
		Long: "Replaces what a member may do. " + whoHelp + "\n" +
			"\"storage\" alone adds storage and changes nothing else. Naming a device without it takes its storage away.\n\n" + capsHelp,
		Example: "  strandline grant club Ada write,invite\n  strandline grant club k7qm2xwd storage\n  strandline grant club Ada --role treasurer",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("role") {
				return arguments(2, 2)(cmd, args)
			}
			return arguments(3, 3)(cmd, args)
		},
		ValidArgsFunction: func(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
			if len(args) == 2 {
				return completeCaps(cmd, args, typed)
			}
			return a.completing(strandNames, memberIDs)(cmd, args, typed)
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if role != "" {
				position, err := s.GrantRole(ctx, clean(args[1]), clean(role))
				return a.committed(position, err, "%s now has the role %s.", args[1], role)
			}
			position, err := s.Grant(ctx, clean(args[1]), args[2])
			return a.committed(position, err, "Granted %s to %s.", args[2], args[1])
		}),
	}
	cmd.Flags().StringVar(&role, "role", "", "give `ROLE`, in place of CAPS")
	return cmd
}

func (a *app) renameCommand() *cobra.Command {
	return &cobra.Command{
		Use: "rename NAME WHO NEW", Short: "Change a member's name",
		Long: "Changes a member's name, and keeps their id. Only an admin may rename another member.\n" + whoHelp,
		Args: arguments(3, 3), ValidArgsFunction: a.completing(strandNames, memberIDs),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			position, err := s.Rename(ctx, clean(args[1]), args[2])
			return a.committed(position, err, "%s is now called %s.", args[1], args[2])
		}),
	}
}

func (a *app) eraseCommand() *cobra.Command {
	var agreed bool
	cmd := &cobra.Command{
		Use: "erase NAME WHO", Short: "As an admin, erase the names of a former member and its devices",
		Long: "Erases the names of a member who has left or been removed, and of its devices, or of one removed device.\n" +
			"The ids stay, as do the rows of the application's tables. " + whoHelp,
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			if err := a.confirm(ctx, agreed, "The names will be erased for good."); err != nil {
				return err
			}
			position, err := s.EraseNames(ctx, clean(args[1]))
			return a.committed(position, err, "Erased from the live data. The names stay in any kept history until that expires, in storage devices' logs\n"+
				"until newer commits push them out, and in backups, exports and former members' copies.")
		}),
	}
	yesFlag(cmd, &agreed)
	return cmd
}

func (a *app) removeCommand() *cobra.Command {
	var o strandline.RemoveOptions
	cmd := &cobra.Command{
		Use: "remove NAME WHO", Short: "Remove a member or one device",
		Long: "Removes a member with all its devices, or one device, and cancels their unused invitations.\n" +
			"A device's recovery keys outlast it, unless they can recover the strand. For a stolen one, add --revoke-keys.\n" + whoHelp,
		Args: arguments(2, 2), ValidArgsFunction: a.completing(strandNames, memberIDs),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			removal, err := s.RemoveWith(ctx, clean(args[1]), o)
			if errors.Is(err, failure.InviteUsed) {
				return withHint(err, "Nothing was changed.")
			} else if err == nil {
				err = a.tell(removal, "Removed %s, who keeps what they had but gets nothing after position %d.", args[1], removal.Position)
			}
			if removal.ReplacedBy != "" {
				a.note("A recovery key had already put the device %s in its place. Unless that is its member's own, remove it with --revoke-keys.", removal.ReplacedBy)
			}
			if err != nil || len(removal.RecoveryKeys) == 0 {
				return err
			}
			return a.offerRevocation(ctx, s, args[0], removal.RecoveryKeys)
		}),
	}
	cmd.Flags().BoolVar(&o.RevokeKeys, "revoke-keys", false, "also end the device's recovery keys, which a thief may have made")
	return cmd
}
