package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/strandline/strandline"
)

// guestFilter chooses which guests are listed, and in what order.
type guestFilter struct {
	degraded   bool
	creator    string
	largerThan byteCount
	sort       string
}

var guestOrders = map[string]func(a, b strandline.Guest) int{
	"name":    func(a, b strandline.Guest) int { return cmp.Compare(a.Strand, b.Strand) },
	"size":    func(a, b strandline.Guest) int { return cmp.Compare(b.Bytes, a.Bytes) },
	"creator": func(a, b strandline.Guest) int { return cmp.Compare(a.Creator, b.Creator) },
}

func (f *guestFilter) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.degraded, "degraded", false, "list only those that lack a voter, or can't be opened")
	flags.StringVar(&f.creator, "creator", "", "list only those whose creator's id starts with `ID`")
	flags.Var(&f.largerThan, "larger-than", "list only those over this size, as in 100MB")
	flags.StringVar(&f.sort, "sort", "name", "sort by `COLUMN`: name, size or creator")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if guestOrders[f.sort] == nil {
			return usagef("--sort takes name, size or creator, not %q", f.sort)
		}
		return nil
	}
}

func (f *guestFilter) apply(guests []strandline.Guest) []strandline.Guest {
	slices.SortStableFunc(guests, guestOrders[f.sort])
	return slices.DeleteFunc(guests, func(g strandline.Guest) bool {
		return f.degraded && !g.Degraded || !strings.HasPrefix(g.Creator, clean(f.creator)) || f.largerThan > 0 && g.Bytes <= int64(f.largerThan)
	})
}
