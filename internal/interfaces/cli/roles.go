package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func (a *app) roleCommand() *cobra.Command {
	var remove bool
	cmd := &cobra.Command{
		Use: "role NAME [ROLE] [CAPS]", Aliases: []string{"roles"}, Short: "List roles, or set what everyone with a role may do",
		Long: "A role is a named set of capabilities. Setting it reaches every member and open invitation that has it.\n" +
			"\"member\" is the role that an invitation gives by default.\n\n" + capsHelp,
		Example: "  strandline role club member insert:pay,insert:requests\n  strandline role club treasurer write,invite\n" +
			"  strandline grant club Ada --role treasurer",
		Args: arguments(1, 3),
		ValidArgsFunction: func(cmd *cobra.Command, args []string, typed string) ([]cobra.Completion, cobra.ShellCompDirective) {
			if len(args) == 2 {
				return completeCaps(cmd, args, typed)
			}
			return a.completing(strandNames)(cmd, args, typed)
		},
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, args []string) error {
			switch {
			case len(args) > 1 && clean(args[1]) == "":
				return usagef("ROLE can't be empty")
			case remove && len(args) != 2:
				return usagef("--delete takes a ROLE and no CAPS")
			case remove:
				position, err := s.DeleteRole(ctx, clean(args[1]))
				return a.committed(position, err, "Deleted the role %s.", args[1])
			case len(args) == 3:
				position, err := s.SetRole(ctx, clean(args[1]), args[2])
				return a.committed(position, err, "Everyone with the role %s now has %s.", args[1], args[2])
			}
			return a.listRoles(ctx, s, args[1:])
		}),
	}
	cmd.Flags().BoolVar(&remove, "delete", false, "delete ROLE, which nobody may have")
	return cmd
}

// listRoles shows the one that is named, or else all.
func (a *app) listRoles(ctx context.Context, s *client.Strand, named []string) error {
	roles, stale, err := freshIfAble(ctx, a, s.Roles)
	if err != nil {
		return err
	}
	for _, name := range named {
		if roles = slices.DeleteFunc(roles, func(r strandline.Role) bool { return !strings.EqualFold(r.Name, clean(name)) }); len(roles) == 0 {
			return failure.New(failure.NotFound, "the strand has no role %.40q: give its CAPS to make it", name)
		}
	}
	table := screen.Table{Header: []string{"role", "can"}}
	for _, role := range roles {
		table.Add(role.Name, role.Can)
	}
	return a.answer(object{"roles": roles, "stale": stale}, func() error { return table.Write(a.stdout) })
}
