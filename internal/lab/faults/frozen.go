package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// recoverAndChoose has an admin recover without voters that hold more, and that come back. Their history must freeze.
// The admin then chooses either while nodes fail, and every commit of the chosen one must be there. That one is under load throughout,
// and writes that are queued on the frozen one must reach it too. Each history is judged by itself.
func (f *fault) recoverAndChoose() error {
	return f.aside(cast{voters: 3, devices: 2}, func(f *fault) error {
		devices := f.lasting(devnet.Device)
		admin, founder, follower := f.admin(), devices[1], devices[2]
		if !f.grant(founder, "admin") {
			return nil
		}
		split, err := f.split(founder, follower, func() {})
		if err != nil || split == nil {
			return err
		}
		var recovered *check.Record
		if f.recoverWithout(founder, split.others) && f.follow(f.session, founder, follower) {
			recovered = f.useAndAudit(f.session)
		}
		kept, chooser := f.random.IntN(2), &check.Chooser{Report: f.breach}
		if kept == 0 && f.random.IntN(2) == 0 { // the old history will need the voter that this one removes
			lost, _ := ids.ParseDevice(oneOf(f.random, split.voters...).device) // the node printed it
			chooser.Removed = lost.Short()
			f.await(f.ctx, check.Converges, "the removal of a lost voter", func(ctx context.Context) error {
				_, err := founder.strand.Remove(ctx, lost.String())
				return err
			})
		}
		if err := split.endOutage(); err != nil || f.stopped() {
			return err
		}

		sides, records := [][]*machine{split.others, {founder, follower}}, []*check.Record{split.old, recovered}
		f.Rewind(records[kept])
		f.setAside(founder, follower)
		f.keep(sides[kept]...)
		var thaws []func()
		for _, m := range split.others {
			thaws = append(thaws, f.suffer(f.name, m.node, check.Frozen))
		}
		f.loadLightly(f.session)
		f.keep(sides[1-kept]...)
		if err := f.amid(func() {
			f.awaitWarning(admin, "strand is frozen")
			for _, m := range split.others {
				f.newUser(m.node).queue()
			}
			f.wait(time.Second, 3*time.Second)
			f.choose(oneOf(f.random, admin, founder), chooser, records, kept)
			for _, m := range sides[1-kept] {
				f.awaitReport(m, lastTransfer(records[1-kept]))
			}
		}); err != nil || f.stopped() {
			return err
		}
		for _, thaw := range thaws {
			thaw()
		}
		for _, n := range f.nodes() {
			n.stopLoad()
		}
		f.useAndAudit(f.session)
		return nil
	})
}

// choose has an admin compare the histories, and keep the old one (0) or the recovered one (1).
func (f *fault) choose(admin *machine, chooser *check.Chooser, records []*check.Record, kept int) {
	var histories []strandline.History
	compared := f.await(f.ctx, check.Converges, admin.name+" to see what each history alone holds", func(ctx context.Context) (err error) {
		histories, err = admin.strand.Histories(ctx)
		if len(histories) != 2 || !lists(histories[0].Report, lastTransfer(records[0])) || !lists(histories[1].Report, lastTransfer(records[1])) {
			return errors.Join(err, fmt.Errorf("it is shown %+v", histories))
		}
		return nil
	})
	if compared {
		f.note("%s chooses %s, and is to be asked about %q", admin.name, histories[kept].Name, chooser.Removed)
		f.await(f.ctx, check.Converges, "the choice", func(ctx context.Context) error {
			return chooser.Try(func(readmit bool) error {
				return admin.strand.Choose(ctx, histories[kept].Name, strandline.ChooseOptions{Readmit: readmit})
			})
		})
	}
}
