package strandline_test

import (
	"slices"
	"testing"

	"github.com/strandline/strandline"
)

func TestATransactionThatLosesItsCopyBeginsAgain(t *testing.T) {
	const note = "INSERT INTO notes(body) VALUES ('x')"
	n := newNetwork(t)
	ada := n.join("ada", "write")
	reading, written := must(ada.Begin(n.ctx)), must(ada.Begin(n.ctx))
	must(reading.Query(firstBalance))
	must(written.Exec(note))
	attempts := 0
	n.is(errOf(ada.Update(n.ctx, func(tx *strandline.Tx) error {
		if attempts++; attempts == 1 {
			n.is(ada.DropCopy(n.ctx), nil)
		}
		return errOf(tx.Exec(note))
	})), nil)
	n.is(errOf(reading.Exec(note)), strandline.ErrSnapshotExpired)
	n.is(errOf(reading.Commit(n.ctx)), strandline.ErrSnapshotExpired)
	n.is(errOf(written.Commit(n.ctx)), strandline.ErrSnapshotExpired)
	n.shows(ada, "SELECT count(*) FROM notes", "[[1]]")
}

func TestACallBeginsAgainWheneverTheCopyIsDropped(t *testing.T) {
	const read, write = "SELECT n FROM flag", "UPDATE flag SET n = n + 1"
	for _, steps := range [][]string{{"", read}, {read, "", read}, {read, ""}, {"", write}, {write, "", read}, {write, ""}} {
		onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
			fn := func(tx *strandline.Tx) (err error) {
				for _, step := range steps {
					if step == "" {
						must(0, device.DropCopy(b.Context()))
					} else if _, err = tx.Exec(step); err != nil {
						return err
					}
				}
				return nil
			}
			if !slices.Contains(steps, write) {
				if _, err := device.View(b.Context(), fn); err != nil {
					b.Errorf("View of %q: %v", steps, err)
				}
				must(0, device.FetchCopy())
				must(0, device.WaitReady(b.Context(), nil))
			}
			if _, err := device.Update(b.Context(), fn); err != nil {
				b.Errorf("Update of %q: %v", steps, err)
			}
		})
	}
}

// A statement that the drop cuts short returns the error without ending its transaction, so only the function hands it on.
func TestAViewBeginsAgainIfOnlyItsFunctionReportsTheDrop(t *testing.T) {
	onePayer(t, func(b *busyStrand, device, _ *strandline.Strand) {
		dropped := false
		must(device.View(b.Context(), func(tx *strandline.Tx) error {
			if dropped {
				return errOf(tx.Query("SELECT n FROM flag"))
			}
			dropped = true
			must(0, device.DropCopy(b.Context()))
			return strandline.ErrSnapshotExpired
		}))
	})
}
