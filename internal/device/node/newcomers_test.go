package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/strands/strand"
)

// missedNewcomer has an admin sleep while a member joins and commits, and then loses the only voter.
func (w *world) missedNewcomer(before func(voter *device) *device, after func()) (admin, newcomer *device) {
	voter := w.foundWith(1)[0]
	admin = w.admit(voter, w.newNode(), "admin")
	w.kill(admin)
	if before != nil {
		voter = before(voter)
	}
	newcomer = w.admit(voter, w.newNode(), "write")
	newcomer.mustExec(increment)
	newcomer.wantCount(strand.Fresh, 2)
	w.kill(voter)
	time.Sleep(time.Hour)
	if after != nil {
		after()
	}
	w.restartWith(admin)
	return admin, newcomer
}

func (d *device) recoverTrustingNobody(lost ...ids.Device) error {
	_, err := d.strand().RecoverWith(d.Context(), strand.RecoverOptions{Lost: lost, Forfeit: lost, Trusts: func(ids.Device) bool { return false }})
	return err
}

func TestARecoveryFindsAnIdleNewcomer(t *testing.T) {
	cases := map[string]func(w *world) (admin, newcomer *device){
		"an hour later": func(w *world) (_, _ *device) { return w.missedNewcomer(nil, nil) },
		"a week later": func(w *world) (_, _ *device) {
			return w.missedNewcomer(nil, func() { time.Sleep(7 * 24 * time.Hour) })
		},
		"after a removal": func(w *world) (_, _ *device) {
			return w.missedNewcomer(func(voter *device) *device {
				voter.remove(w.admit(voter, w.newNode(), "write"))
				return voter
			}, nil)
		},
		"after a change of voters": func(w *world) (_, _ *device) { return w.missedNewcomer(w.handOver, nil) },
	}
	for name, setUp := range cases {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				admin, newcomer := setUp(w)
				if err := admin.recoverTrustingNobody(); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "--trust "+newcomer.id.String()) {
					w.Fatal("the recovery gave", err)
				}
				admin.mustRecover()
				admin.wantCount(strand.Fresh, 2)
			})
		})
	}
}

func TestARecoveryGoesOnWithoutANewcomerThatIsGivenUp(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		admin, newcomer := w.missedNewcomer(nil, nil)
		if admin.recoverTrustingNobody() == nil {
			w.Fatal("the recovery did not stop")
		}
		w.must(admin.recoverTrustingNobody(newcomer.id))
		admin.wantCount(strand.Fresh, 1)
	})
}

func TestARecoveryKeyFindsAnIdleNewcomer(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		key := voter.recoveryKey()
		member := w.admit(voter, w.newNode(), "write")
		w.kill(member)
		newcomer := w.admit(voter, w.newNode(), "write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 2)
		w.kill(voter)
		w.restartWith(member)
		_, err := member.recoverWith(key)
		w.must(err)
		member.wantCount(strand.Fresh, 2)
	})
}

func TestARestoredOnlyVoterFindsAnIdleNewcomer(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		admin := w.admit(voter, w.newNode(), "admin")
		w.kill(admin)
		w.kill(w.admit(voter, w.newNode(), "write"))
		old := voter.snapshot()
		newcomer := w.admit(voter, w.newNode(), "write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 2)
		time.Sleep(time.Hour)
		w.kill(voter)
		voter.fs = old
		voter.copyFolder()
		w.restartWith(voter)
		time.Sleep(time.Minute)
		w.kill(voter)
		w.restartWith(admin)
		admin.mustRecover()
		admin.wantCount(strand.Fresh, 2)
	})
}

func TestAnOnlyVoterThatRecoversFromItsOldDiskFindsAnIdleNewcomer(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		w.kill(w.admit(voter, w.newNode(), "write"))
		old := voter.snapshot()
		newcomer := w.admit(voter, w.newNode(), "write")
		newcomer.mustExec(increment)
		newcomer.wantCount(strand.Fresh, 2)
		time.Sleep(time.Hour)
		w.kill(voter)
		voter.fs = old
		voter.copyFolder()
		w.restartWith(voter)
		voter.mustRecover()
		voter.wantCount(strand.Fresh, 2)
	})
}
