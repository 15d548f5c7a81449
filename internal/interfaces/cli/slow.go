package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/cli/screen"
)

func (a *app) slowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "slow NAME", Short: "List recent slow commits, and what each waited for",
		Long: `Lists the latest 32 commits that spent 100 ms or more at the leader, newest first, with the milliseconds of each wait:

  queue    for a processor, for others' transactions, and for the batch to close
  sql      running the transaction
  disk     a sync of the leader's log
  quorum   the rest of the wait for a majority: the links between storage devices, and the others' disks

A slow payment that isn't listed lost its time on its own device, or on the way. Storage devices keep the list until they restart.
An admin or a storage device sees everyone's commits, and any other member its own.`,
		Args: arguments(1, 1), ValidArgsFunction: a.completing(strandNames),
		RunE: a.withStrand(func(ctx context.Context, s *client.Strand, _ []string) error {
			commits, err := s.Slow(ctx)
			if err != nil {
				return err
			}
			return a.answer(object{"commits": list(commits)}, func() error {
				members, _ := s.Members(ctx, "") // without their names, ids will do
				return a.showSlow(commits, members)
			})
		}),
	}
}

func (a *app) showSlow(commits []strandline.SlowCommit, members []strandline.Member) error {
	table := screen.Table{Header: []string{"position", "time", "member", "total", "queue", "sql", "disk", "quorum"}}
	for _, c := range commits {
		row := []string{fmt.Sprint(c.Position), c.Time.Local().Format(time.DateTime), c.Member}
		if i := slices.IndexFunc(members, func(m strandline.Member) bool { return m.ID == c.Member && m.Name != "" }); i >= 0 {
			row[2] = members[i].Name
		}
		for _, ms := range []float64{c.TotalMs, c.QueueMs, c.SQLMs, c.DiskMs, c.QuorumMs} {
			row = append(row, fmt.Sprintf("%.1f", ms))
		}
		table.Add(row...)
	}
	return a.show(table, "No recent commit has spent 100 ms at the leader.")
}
