package recovery_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
)

func TestAMembersCopyIsAdoptedOnlyOnAnAdminsWord(t *testing.T) {
	for name, c := range map[string]struct {
		// ahead are the capabilities of two members who hold a payment that the admin lacks.
		ahead       [2]string
		trust, lost []int
		// byMember has the lost named by their members.
		byMember bool
		// payments is empty if the recovery must be refused.
		payments string
	}{
		"no word":           {ahead: [2]string{"write", "read"}},
		"one is given up":   {ahead: [2]string{"write", "read"}, lost: []int{0}},
		"both are":          {ahead: [2]string{"write", "read"}, lost: []int{0, 1}, payments: "[[0]]"},
		"their members are": {ahead: [2]string{"write", "read"}, lost: []int{0, 1}, byMember: true},
		"one is trusted":    {ahead: [2]string{"write", "read"}, trust: []int{1}, payments: "[[1]]"},
		"an admin is also":  {ahead: [2]string{"write", "admin"}, payments: "[[1]]"},
	} {
		t.Run(name, func(t *testing.T) {
			onIslands(t, func(w *islands) {
				ctx, server, laptop, phones := w.Context(), w.open(nil), w.open(nil), []*strandline.Node{w.open(nil), w.open(nil)}
				club := must(server.Create(ctx, "club", strandline.CreateOptions{}))
				must(club.Exec(ctx, "CREATE TABLE payments(payer)"))
				for i, phone := range phones {
					w.admit(club, phone, c.ahead[i], strandline.JoinOptions{})
				}
				admin := w.admit(club, laptop, "admin", strandline.JoinOptions{})
				w.cutOff(laptop)
				must(club.Exec(ctx, pay))
				var o strandline.RecoverOptions
				for _, phone := range phones {
					w.shows(must(phone.Strand("club")), payments, "[[1]]")
				}
				for _, i := range c.trust {
					o.Trust = append(o.Trust, phones[i].Device())
				}
				o.Lost = []string{"founder"}
				for _, i := range c.lost {
					who := phones[i].Device()
					if c.byMember {
						who = must(phones[i].Strand("club")).Member()
					}
					o.Lost = append(o.Lost, who)
				}
				w.succeeds(server.Close())
				time.Sleep(10 * time.Minute)
				w.apart.Clear()
				_, err := admin.RecoverWith(ctx, o)
				if c.payments != "" {
					w.succeeds(err)
					w.shows(admin, payments, c.payments)
					return
				}
				if !errors.Is(err, strandline.ErrInvalid) || !strings.Contains(err.Error(), "--trust ") || !strings.Contains(err.Error(), "--lost "+phones[1].Device()) {
					w.Fatal("the recovery gave", err)
				}
				if kept := must(admin.Query(ctx, strandline.SQL(payments), strandline.Stale())).Rows[0][0]; kept != int64(0) {
					w.Error("the refused recovery has copied", kept, "payments")
				}
			})
		})
	}
}
