package members_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func TestALostDeviceThatKeepsWritingCommitsAndSeesNothingOnceItsKeyIsUsed(t *testing.T) {
	n := testkit.NewNetwork(t)
	must(n.Root.Exec(n.Ctx, "CREATE TABLE writes(writer, after)"))
	lost := n.Join("ben", "write")
	key := must(lost.NewRecoveryKey(n.Ctx))
	write := fmt.Sprintf("INSERT INTO writes SELECT strand_device(), count(*) > 1 FROM strand_devices WHERE member = '%s'", lost.Member())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for err := error(nil); !errors.Is(err, strandline.ErrRemoved) && n.Ctx.Err() == nil; {
				_, _ = n.Root.Exec(n.Ctx, write) // only load
				_, err = lost.Exec(n.Ctx, write)
			}
		})
	}
	next := must(n.Open(strandline.Config{}).Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key}))
	writers.Wait()
	must(next.Exec(n.Ctx, write))
	n.Shows(n.Root, fmt.Sprintf("SELECT count(*) FROM writes WHERE after AND writer = '%s'", lost.Node.Device()), "[[0]]")
	n.Shows(lost, "SELECT count(*) FROM writes WHERE after", "[[0]]", strandline.Stale())
}

// Programs from before there were such keys call Remove to shut a thief out.
func TestARemovalThatCannotOfferToRevokeAKeyEndsIt(t *testing.T) {
	n := testkit.NewNetwork(t)
	stolen := n.Join("ben", "read")
	key := must(stolen.NewRecoveryKey(n.Ctx))
	must(n.Root.Remove(n.Ctx, stolen.Node.Device()))
	_, err := n.Open(strandline.Config{}).Node.Join(n.Ctx, key.Address, strandline.JoinOptions{RecoveryKey: key.Key})
	n.Is(err, strandline.ErrInviteInvalid)
}
