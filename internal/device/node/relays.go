package node

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/strands/relaylist"
)

const (
	// maxMending bounds the strands that are woken at once to commit a replacement.
	maxMending = 16
)

// inUse keeps those of some relays that know the node's address already.
func (n *Node) inUse(relays []string) []string {
	used := n.device.Network.Relays(ids.Strand{})
	return slices.DeleteFunc(slices.Clone(relays), func(text string) bool {
		a, err := relayaddr.ParseAddress(text)
		return err != nil || !slices.ContainsFunc(used, func(r link.RelayState) bool { return r.Address == a.Public() })
	})
}

// mendRelays has the node's strands follow a relay that has named a successor or changed its pass,
// so that their admins needn't each act.
func (n *Node) mendRelays() {
	var offered map[string]string
	var due time.Time
	for rounds := 0; task.Sleep(n.ctx, task.OnGrid(timing.Sweep/2, timing.Sweep)) && n.device.Awake(n.ctx) == nil; {
		replacements := map[string]string{}
		for _, r := range n.device.Network.Relays(ids.Strand{}) {
			if r.Replacement != "" {
				replacements[r.Address] = r.Replacement
			}
		}
		if !maps.Equal(replacements, offered) {
			offered, rounds, due = replacements, 0, time.Time{}
		}
		if len(replacements) == 0 || time.Now().Before(due) {
			continue
		}
		survey := relaylist.NewSurvey(n.ctx, n.device.Network.CheckRelay)
		var mending errgroup.Group
		mending.SetLimit(maxMending)
		for _, s := range n.Strands() {
			mending.Go(func() (err error) {
				task.Report(n.device.PanicsOf(s.ID()), func() { err = s.MendRelays(n.ctx, survey) })
				return err
			})
		}
		if err := mending.Wait(); err != nil && n.ctx.Err() == nil {
			n.device.Logger.Warn("a strand can't follow its relay yet", "error", err)
		}
		survey.Close()
		rounds++
		// While the same replacements stay on offer, the strands are gone through less and less often.
		due = time.Now().Add(task.Backoff(rounds, timing.Sweep, timing.Rarely))
	}
}
