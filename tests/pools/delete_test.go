package pools_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/lab/packetnet"
	"github.com/strandline/strandline/tests/internal/testkit"
)

const secret = "what the neighbours owe"

// circle has an admin make a strand that holds the secret.
func (w *world) circle() (admin *machine, s *strandline.Strand) {
	time.Sleep(time.Minute) // a host may seem slow by its first report
	admin = w.found(1)
	admin.start()
	s = must(admin.Strand("s0"))
	must(s.Exec(w.Context(), "CREATE TABLE owed AS SELECT '"+secret+"' AS what"))
	return admin, s
}

func (w *world) awaitErasure() {
	w.Helper()
	w.within(5*time.Minute, "every host that runs erases it", func() bool { return len(w.holders("s0")) == 0 })
}

func (w *world) isDeleted(err error) {
	w.Helper()
	if w.is(err, strandline.ErrRemoved); !strings.Contains(err.Error(), "deleted the strand") {
		w.Fatalf("the reason is %v", err)
	}
}

func (w *world) queue(s *strandline.Strand, opts ...strandline.Option) string {
	return must(s.Queue(w.Context(), testkit.Statements("UPDATE t SET n = n + 1"), opts...))
}

func (w *world) await(s *strandline.Strand, id string) strandline.Write {
	ctx, cancel := context.WithTimeout(w.Context(), 5*time.Minute)
	defer cancel()
	return must(s.Await(ctx, id))
}

// deafen has a machine send, but hear nothing.
func (m *machine) deafen() (mend func()) {
	w := m.world
	w.packets.SetFilter(func(from, to netip.AddrPort, b []byte) bool { return to.Addr() != m.ip && w.passes(from, to, b) })
	return func() { w.packets.SetFilter(w.passes) }
}

func TestADeletedStrandLeavesItsHostsAndStaysWithItsMembers(t *testing.T) {
	inPool(t, unnamed(4), func(w *world) {
		ctx := w.Context()
		admin, s := w.circle()
		ben := w.newMachine(nil)
		bens, link := admin.admit(ben, "s0", "write"), must(s.Invite(ctx, strandline.InviteOptions{})).Link
		key, hosts := must(ben.NewRecoveryKey(ctx)).Key, w.holders("s0")
		w.is(bens.Delete(ctx), strandline.ErrForbidden)
		w.asKeeper(func(*strandline.Pool) { w.is(must(w.keeper.Strand("commons")).Delete(ctx), strandline.ErrInvalid) })

		for range 2 {
			w.is(s.Delete(ctx), nil)
		}
		w.awaitErasure()
		for _, m := range hosts {
			w.same(len(must(m.config.FS.List("/data/pages"))), 1)
			_, used := node.Unwrap(m.Node).Host().HostUsage()
			w.same(used.Strands, 1)
		}
		for _, m := range []*machine{admin, ben} {
			s := must(m.Strand("s0"))
			w.isDeleted(errOf(s.Exec(ctx, "UPDATE t SET n = 0")))
			w.isDeleted(errOf(s.Query(ctx, strandline.SQL("SELECT * FROM t"))))
			w.isDeleted(reasonOf(w.await(s, w.queue(s))))
			w.same(must(s.Status(ctx)).Deleted, true)
			w.same(must(s.Query(ctx, strandline.SQL("SELECT what FROM owed"), strandline.Stale())).Rows[0][0], secret)
			w.is(m.Forget("s0"), nil)
		}
		w.isDeleted(errOf(w.newMachine(nil).Join(ctx, link, strandline.JoinOptions{})))
		w.newMachine(nil).returnWith(key, strandline.ErrNotFound)
	})
}

func TestAPhoneThatSleptThroughADeletionIsToldWhatBecameOfEachWrite(t *testing.T) {
	for _, can := range []string{"write", "select:t,update:t"} {
		t.Run(can, func(t *testing.T) {
			inPool(t, unnamed(6), func(w *world) {
				ctx := w.Context()
				admin, s := w.circle()
				phone := w.newMachine(nil)
				own := admin.admit(phone, "s0", can)
				update := testkit.Statements("UPDATE t SET n = n + 1")
				first := must(own.Batch(ctx, update, strandline.Key("rent"))).Position

				// These commit, and the phone never hears of it.
				mend := phone.deafen()
				unheard := w.queue(own)
				_, err := own.Batch(ctx, update)
				w.is(err, strandline.ErrUnknownOutcome)
				direct := failure.From(err).ID
				w.within(time.Minute, "both commit", func() bool { return must(s.Query(ctx, strandline.SQL("SELECT n FROM t"))).Rows[0][0] == int64(4) })
				back := phone.cutOff()
				mend()
				repeat, fresh, keyed := w.queue(own, strandline.Key("rent")), w.queue(own), w.queue(own, strandline.Key("wages"))
				phone.stop()

				// None of the voters that it knows is among the last.
				for _, m := range w.holders("s0") {
					must(s.RemoveHost(ctx, m.id))
					w.within(5*time.Minute, "the host is replaced", func() bool {
						return errOf(m.Strand("s0")) != nil && w.whole() && !slices.Contains(must(s.Status(ctx)).Storage, admin.id) // which stands in meanwhile
					})
				}
				last := w.holders("s0")
				w.is(s.Delete(ctx), nil)
				w.awaitErasure()
				admin.stop()
				for _, m := range last {
					m.stop()
				}
				last[0].start()
				time.Sleep(time.Minute)
				back()
				phone.start()
				own = must(phone.Strand("s0"))
				for _, id := range []string{unheard, direct, repeat} {
					w.same(w.await(own, id).State, strandline.Committed)
				}
				w.same(w.await(own, repeat).Position, first)
				for _, id := range []string{fresh, keyed} {
					w.same(w.await(own, id).State, strandline.Rejected)
					w.isDeleted(reasonOf(w.await(own, id)))
				}
				w.is(phone.Forget("s0"), nil)
			})
		})
	}
}

func TestAHostThatMissedADeletionErasesTheStrandOnceItIsBack(t *testing.T) {
	for _, how := range []string{"stopped", "cut off", "restored"} {
		t.Run(how, func(t *testing.T) {
			inPool(t, unnamed(3), func(w *world) {
				admin, s := w.circle()
				away := w.hosts[0]
				back, backup := away.start, vfs.NewMem()
				switch how {
				case "cut off":
					back = away.cutOff()
				case "stopped":
					away.stop()
				default:
					away.stop()
					must(vfs.Clone(away.config.FS, backup, "/data", "/data"))
					away.start()
					back = func() { away.stop(); away.config.FS = backup; away.start() }
				}
				w.within(time.Minute, "it is deleted", func() bool { return s.Delete(w.Context()) == nil })
				admin.stop()
				w.awaitErasure()
				for _, m := range w.hosts[1:] {
					m.stop()
					m.start()
				}
				time.Sleep(10 * time.Minute)
				back()
				w.same(len(w.holders("s0")), 1)
				w.awaitErasure()
			})
		})
	}
}

// Every write that races with the deletion ends as what it really became.
func TestWritesThatRaceWithADeletionGetTrueVerdicts(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx := w.Context()
		admin, s := w.circle()
		must(s.Exec(ctx, "CREATE TABLE paid(id TEXT)"))
		must(s.Grant(ctx, admin.id, "admin,storage")) // so that its copy has every commit
		var payers sync.WaitGroup
		var committed sync.Map
		for p := range 6 {
			phone := w.newMachine(nil)
			own := must(phone.Join(ctx, must(s.Invite(ctx, strandline.InviteOptions{})).Link, strandline.JoinOptions{NoCopy: p%2 == 0}))
			w.packets.SetLink(phone.ip.String(), packetnet.Link{Delay: time.Duration(1+p*p*8) * time.Millisecond, Loss: 0.1})
			payers.Go(func() {
				for i, err := 0, error(nil); !errors.Is(err, strandline.ErrRemoved); i++ {
					id, ticket := fmt.Sprint(p, "-", i), ""
					pay := []strandline.Statement{strandline.SQL("INSERT INTO paid VALUES (?)", id)}
					if i%2 == 0 {
						ticket = must(own.Queue(ctx, pay))
					} else if _, err = own.Batch(ctx, pay); errors.Is(err, strandline.ErrUnknownOutcome) {
						ticket = failure.From(err).ID
					}
					if ticket != "" {
						err = reasonOf(w.await(own, ticket))
					}
					if err == nil {
						committed.Store(id, true)
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		w.is(s.Delete(ctx), nil)
		payers.Wait()
		rows := must(s.Query(ctx, strandline.SQL("SELECT id FROM paid"), strandline.Stale())).Rows
		for _, row := range rows {
			if _, told := committed.LoadAndDelete(row[0]); !told {
				w.Errorf("%s has committed, and was called rejected or ran twice", row[0])
			}
		}
		for id := range committed.Range {
			w.Errorf("%s was said to have committed", id)
		}
		w.awaitErasure()
		w.is(admin.Forget("s0"), nil)
	})
}

func TestAStrandOnItsMembersOwnDevicesCanBeDeleted(t *testing.T) {
	for voters := 1; voters <= 3; voters++ {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			inPool(t, nil, func(w *world) {
				ctx, admin, phone := w.Context(), w.newMachine(nil), w.newMachine(nil)
				s, stores := must(admin.Create(ctx, "s0", strandline.CreateOptions{})), []*machine{admin}
				must(s.Exec(ctx, "CREATE TABLE t AS SELECT 1 AS n"))
				for len(stores) < voters {
					stores = append(stores, w.newMachine(nil))
					must(stores[len(stores)-1].Join(ctx, must(s.Invite(ctx, strandline.InviteOptions{Can: "read,storage"})).Link, strandline.JoinOptions{}))
				}
				own := admin.admit(phone, "s0", "write")
				back := phone.cutOff()
				id, mend := w.queue(own), func() {}
				if voters == 3 { // no pool has it ask afterwards, so it must be told
					w.within(time.Minute, "all vote", func() bool { return len(must(s.Status(ctx)).Storage) == 3 })
					time.Sleep(time.Minute)
					mend = stores[2].cutOff()
				}
				w.is(s.Delete(ctx), nil)
				w.is(admin.Forget("s0"), nil)
				time.Sleep(10 * time.Minute)
				mend()
				time.Sleep(3 * time.Minute)
				for _, m := range stores[1:] {
					kept := must(m.Strand("s0"))
					w.same(must(node.Unwrap(m.Node).Strand("s0")).Deleted(), true) // its status would ask the voters
					w.same(must(kept.Query(ctx, strandline.SQL("SELECT n FROM t"), strandline.Stale())).Rows[0][0], int64(1))
				}
				back()
				w.isDeleted(reasonOf(w.await(own, id)))
			})
		})
	}
}

// A recovery from a state that holds the deletion would end at once.
func TestADeletionSpoilsNoBackup(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, host, dir := w.Context(), w.hosts[0], w.TempDir()
		admin, s := w.circle()
		o := strandline.RecoverFromOptions{ConfirmMembers: true}
		o.RecoveryKey = must(s.NewRecoveryKey(ctx)).Key
		_, files := host.backUpGuests(dir)

		w.hosts[1].stop() // which the others wait for
		w.is(s.Delete(ctx), nil)
		time.Sleep(time.Second)
		copied, _ := host.backUpGuests(dir)
		w.same(copied, "")
		w.isDeleted(errOf(must(host.Strand("s0")).Backup(ctx, files[0], strandline.Stale())))

		for _, m := range append(w.running(), admin) {
			m.stop()
		}
		time.Sleep(10 * time.Minute)
		next := w.newMachine(nil)
		must(next.RecoverFrom(ctx, "s0", files[0], o))
		host.start()
		time.Sleep(time.Minute)
		w.same(must(must(next.Strand("s0")).Query(ctx, strandline.SQL("SELECT what FROM owed"))).Rows[0][0], secret)
	})
}

func TestAPhoneThatSleptThroughARecoveryIsToldOfTheDeletionAfterIt(t *testing.T) {
	inPool(t, unnamed(3), func(w *world) {
		ctx, phone := w.Context(), w.newMachine(nil)
		admin, s := w.circle()
		admin.admit(phone, "s0", "write")
		phone.stop()
		time.Sleep(time.Minute)
		must(s.Query(ctx, strandline.SQL("SELECT 1"))) // so that the recovery lacks nothing
		for _, m := range w.hosts {
			m.stop()
		}
		must(s.Recover(ctx, w.hosts[0].id, w.hosts[1].id, w.hosts[2].id))
		w.is(s.Delete(ctx), nil)

		phone.start()
		own := must(phone.Strand("s0"))
		id := w.queue(own)
		time.Sleep(5 * time.Minute)
		if _, err := own.Exec(ctx, "UPDATE t SET n = 0"); !errors.Is(err, strandline.ErrNoQuorum) || !strings.Contains(err.Error(), "has recovered the strand") {
			w.Fatal("before its user has taken the recovery for an admin's, the phone gets", err)
		}
		w.isDeleted(errOf(phone.Join(ctx, must(s.Address()), strandline.JoinOptions{NoWait: true})))
		w.isDeleted(reasonOf(w.await(own, id)))
		if !must(own.Status(ctx)).Deleted {
			w.Error("its status doesn't say so")
		}
	})
}

func reasonOf(w strandline.Write) error {
	if w.State == strandline.Committed {
		return nil
	}
	return failure.New(w.Code, "%s", w.Reason)
}
