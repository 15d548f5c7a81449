package pools_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/trust/invite"
)

// admit makes a machine a member of one of the admin's strands.
func (m *machine) admit(to *machine, name, can string) *strandline.Strand {
	ctx := m.world.Context()
	link := must(must(m.Strand(name)).Invite(ctx, strandline.InviteOptions{Can: can})).Link
	return must(to.Join(ctx, link, strandline.JoinOptions{As: "ben"}))
}

func (m *machine) returnWith(key string, want error) string {
	m.world.Helper()
	strands, err := m.JoinAll(m.world.Context(), m.world.address, strandline.JoinOptions{RecoveryKey: key})
	m.world.is(err, want)
	var outcomes []string
	for _, s := range strands {
		outcomes = append(outcomes, fmt.Sprint(s.Strand, ":", s.Code))
	}
	return strings.Join(outcomes, " ")
}

func (w *world) same(got, want any) {
	w.Helper()
	if got != want {
		w.Fatalf("got %v, want %v", got, want)
	}
}

func TestOneKeyBringsAMemberBackToAllItsStrands(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		ctx, admin, lost := w.Context(), w.found(4), w.newMachine(nil)
		admin.start()
		members := []string{admin.admit(lost, "s0", "write").Member()}
		key := must(lost.NewRecoveryKey(ctx)).Key
		lost.stop()
		lost.start()
		members = append(members, admin.admit(lost, "s1", "select:t,update:t").Member())
		members = append(members, admin.admit(lost, "s2", "write").Member())
		own := must(lost.Create(ctx, "s9", strandline.CreateOptions{Pool: w.address}))
		must(own.Exec(ctx, "CREATE TABLE t AS SELECT 1 AS n"))
		members = append(members, own.Member())
		w.same(len(must(must(admin.Strand("s2")).RemoveWith(ctx, lost.id, strandline.RemoveOptions{})).RecoveryKeys), 1)
		next := w.newMachine(nil)
		must(next.Join(ctx, must(must(admin.Strand("s0")).Invite(ctx, strandline.InviteOptions{For: "ben"})).Link, strandline.JoinOptions{}))
		admin.stop()
		time.Sleep(3 * time.Minute) // the hosts fold their guests

		next.returnWith(strandline.DraftRecoveryKey(), strandline.ErrNotFound)
		for range 2 {
			w.same(next.returnWith(key, nil), "s0: s1: s2: s9:")
		}
		next.pay()
		for i, s := range next.Strands() {
			w.same(s.Member(), members[i])
			w.is(errOf(must(lost.Strand(s.Name())).Exec(ctx, "UPDATE t SET n = 0")), strandline.ErrRemoved)
			status := must(s.Status(ctx))
			w.same(status.Confined, s.Name() == "s1")
			w.same(strings.Contains(fmt.Sprint(status.Warnings), "lost one"), false)
		}
		w.same(w.newMachine(nil).returnWith(key, strandline.ErrInviteUsed), "s0:invite_used s1:invite_used s2:invite_used s9:invite_used")
	})
}

func TestAReturnSaysWhereTheKeyHasEndedAndWhatIsStillToDo(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, lost := w.Context(), w.found(4), w.newMachine(nil)
		admin.start()
		earlier := must(lost.NewRecoveryKey(ctx)).Key
		for _, name := range w.strands {
			admin.admit(lost, name, "write")
		}
		key := must(lost.NewRecoveryKey(ctx)).Key
		must(must(admin.Strand("s0")).RemoveWith(ctx, lost.id, strandline.RemoveOptions{RevokeKeys: true}))
		must(must(admin.Strand("s1")).Remove(ctx, "ben"))
		lost.stop()
		next := w.newMachine(nil)
		next.returnWith(earlier, strandline.ErrNotFound)

		// Each try is given up a little later than the last.
		for patience := 20 * time.Millisecond; ; patience += 10 * time.Millisecond {
			brief, cancel := context.WithTimeout(ctx, patience)
			_, err := next.JoinAll(brief, w.address, strandline.JoinOptions{RecoveryKey: key})
			if cancel(); err == nil {
				break
			} else if strings.Contains(err.Error(), "still to do") {
				w.is(err, strandline.ErrUnknownOutcome)
				next.stop()
				next.start()
				break
			}
		}
		w.same(next.returnWith(key, nil), "s0:invite_invalid s1:invite_invalid s2: s3:")
		w.same(len(next.Strands()), 2)
		next.pay()
	})
}

func TestAReturnThatTwoHostsMissSaysThatThereMayBeMore(t *testing.T) {
	inPool(t, unnamed(5), func(w *world) {
		admin, lost, next := w.found(1), w.newMachine(nil), w.newMachine(nil)
		admin.start()
		admin.admit(lost, "s0", "write")
		key := must(lost.NewRecoveryKey(w.Context())).Key
		time.Sleep(time.Minute)
		away := w.holders("s0")[:2]
		for _, m := range away {
			m.stop()
		}
		time.Sleep(20 * time.Second)
		_, err := next.JoinAll(w.Context(), w.address, strandline.JoinOptions{RecoveryKey: key})
		w.is(err, strandline.ErrUnknownOutcome)
		w.same(strings.Contains(err.Error(), "may be more") && strings.Contains(err.Error(), "s0: still to do"), true)
		for _, m := range away {
			m.start()
		}
		time.Sleep(time.Minute)
		w.same(next.returnWith(key, nil), "s0:")
	})
}

func TestHostsNameNoStrandWithoutProofAndNoAddressOnceAKeyHasEnded(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, lost, asker := w.Context(), w.found(1), w.newMachine(nil), node.Unwrap(w.newMachine(nil).Node)
		admin.start()
		admin.admit(lost, "s0", "write")
		key := privateHalf(must(lost.NewRecoveryKey(ctx)).Key)
		pool := must(asker.FindPool(ctx, w.address))
		w.same(must(asker.FindStrands(ctx, pool, key))[0].GetAddress() != "", true)

		onlyPublic := append(make([]byte, 32), key[32:]...) // which is all that the lost device holds
		found, err := asker.FindStrands(ctx, pool, onlyPublic)
		w.is(err, strandline.ErrNoQuorum)
		w.same(len(found), 0)

		must(must(admin.Strand("s0")).Remove(ctx, "ben"))
		time.Sleep(time.Second)
		w.same(must(asker.FindStrands(ctx, pool, key))[0].GetAddress(), "")
	})
}

func TestAKeyForAllRecoversNothingAndEndsWithARecoveryFromABackup(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, ben, path := w.Context(), w.found(1), w.newMachine(nil), filepath.Join(w.TempDir(), "nightly")
		admin.start()
		s, bens := must(admin.Strand("s0")), admin.admit(ben, "s0", "write")
		key := must(admin.NewRecoveryKey(ctx)).Key
		must(s.Backup(ctx, path))
		for _, m := range w.hosts {
			m.stop()
		}
		w.is(errOf(bens.RecoverWithKey(ctx, key)), strandline.ErrForbidden)
		o := strandline.RecoverFromOptions{ConfirmMembers: true, RecoverOptions: strandline.RecoverOptions{RecoveryKey: key}}
		w.is(errOf(w.newMachine(nil).RecoverFrom(ctx, "s0", path, o)), strandline.ErrForbidden)

		o.RecoveryKey = ""
		address := must(admin.RecoverFrom(ctx, "s0", path, o)).Address
		time.Sleep(time.Minute)
		w.is(errOf(w.newMachine(nil).Join(ctx, address, strandline.JoinOptions{RecoveryKey: key})), strandline.ErrInviteInvalid)
		w.same(strings.Contains(fmt.Sprint(must(must(admin.Strand("s0")).Status(ctx)).Warnings), "key has ended"), true)
	})
}

func TestAKeyThatIsMadeOfflineReachesTheStrandLaterAndReplacesAVoter(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, admin, lost := w.Context(), w.found(1), w.newMachine(nil)
		admin.start()
		s := admin.admit(lost, "s0", "write,storage")
		time.Sleep(time.Minute)
		mend := lost.cutOff()
		key := must(lost.NewRecoveryKey(ctx))
		w.same(key.Strands[0].Done, false)
		w.same(strings.Contains(fmt.Sprint(must(s.Status(ctx)).Warnings), "doesn't work in this strand yet"), true)
		mend()
		time.Sleep(2 * time.Minute)

		next := w.newMachine(nil)
		w.same(next.returnWith(key.Key, nil), "s0:")
		if _, err := s.Exec(ctx, "UPDATE t SET n = 0"); err == nil {
			w.Fatal("the lost device has committed")
		}
		time.Sleep(time.Minute)
		next.pay()
		voters := strings.Join(must(must(next.Strand("s0")).Status(ctx)).Storage, " ")
		w.same(strings.Contains(voters, next.id) && !strings.Contains(voters, lost.id), true)
		w.is(errOf(s.Exec(ctx, "UPDATE t SET n = 0")), strandline.ErrRemoved)
	})
}

func privateHalf(key string) ed25519.PrivateKey {
	return must(must(invite.ParseRecoveryKey(key)).Private(ids.Strand{}))
}

func TestAReturnDoesNotFollowARemovedAdminsRecovery(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		ctx, admin, lost, eve, next := w.Context(), w.found(1), w.newMachine(nil), w.newMachine(nil), w.newMachine(nil)
		admin.start()
		s := must(admin.Strand("s0"))
		admin.admit(lost, "s0", "write")
		key := must(lost.NewRecoveryKey(ctx)).Key
		must(eve.Join(ctx, must(s.Invite(ctx, strandline.InviteOptions{Can: "admin"})).Link, strandline.JoinOptions{As: "eve"}))
		time.Sleep(time.Minute)
		lost.stop()
		holders := w.holders("s0")
		spare := w.hosts[slices.IndexFunc(w.hosts, func(m *machine) bool { return !slices.Contains(holders, m) })]

		// Eve hears nothing of her removal, recovers the strand, and has the pool's fourth host store that.
		eve.stop()
		must(s.Remove(ctx, "eve"))
		admin.stop()
		for _, m := range holders {
			m.stop()
		}
		eve.start()
		eves := must(eve.Strand("s0"))
		_, err := eves.Recover(ctx)
		w.is(err, strandline.ErrNoQuorum) // the hosts' lists of copies are no longer hers to read
		must(eves.Recover(ctx, holders[0].id, holders[1].id, holders[2].id))
		w.is(eves.AddHost(ctx, spare.HostAddress()), nil)
		for _, m := range holders {
			m.start()
		}
		admin.start()
		time.Sleep(2 * time.Minute)
		admin.pay()

		w.same(next.returnWith(key, strandline.ErrUnknownOutcome), "s0:conflict")
		w.same(len(next.Strands()), 0)
		must(next.Join(ctx, must(must(admin.Strand("s0")).Address()), strandline.JoinOptions{RecoveryKey: key}))
		next.pay()
	})
}
