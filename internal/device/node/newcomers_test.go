package node_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/replication/backup"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// lastCommitBy has a device join and commit, and then loses the only voter. The count is then 2.
func (w *world) lastCommitBy(newcomer, voter *device) *device {
	w.admit(voter, newcomer, "write").mustExec(increment)
	newcomer.wantCount(strand.Fresh, 2)
	time.Sleep(time.Minute) // so that it has nothing left to do
	w.kill(voter)
	return newcomer
}

// withOldDisk has the voter run once more after a newcomer's commit, from a disk that is older than its admission.
func (w *world) withOldDisk(voter *device, prepare func()) (newcomer *device) {
	old := voter.snapshot()
	newcomer = w.lastCommitBy(w.newNode(), voter)
	voter.fs = old
	prepare()
	w.restartWith(voter)
	time.Sleep(time.Minute)
	w.kill(voter)
	return newcomer
}

func (d *device) recoverTrustingNobody(lost ...ids.Device) error {
	_, err := d.strand().RecoverWith(d.Context(), strand.RecoverOptions{Lost: lost, Forfeit: lost, Trusts: func(ids.Device) bool { return false }})
	return err
}

// recoversFrom demands that a recovery stops for a word on the newcomer's copy, and then keeps its commit.
func (d *device) recoversFrom(newcomer *device) {
	d.Helper()
	if err := d.recoverTrustingNobody(); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "--trust "+newcomer.id.String()) {
		d.Fatal("the recovery gave", err)
	}
	d.mustRecover()
	d.wantCount(strand.Fresh, 2)
}

func TestARecoveryFindsAnIdleNewcomer(t *testing.T) {
	for name, whileAsleep := range map[string]func(w *world, voter *device) (newcomer *device){
		"at once": func(w *world, voter *device) *device { return w.lastCommitBy(w.newNode(), voter) },
		"after its relay's restart": func(w *world, voter *device) *device {
			newcomer := w.lastCommitBy(w.newNode(), voter)
			w.relays[0].kill()
			w.relays[0].revive()
			time.Sleep(2 * time.Minute)
			return newcomer
		},
		"though its relay returns only during the recovery": func(w *world, voter *device) *device {
			newcomer := w.lastCommitBy(w.newNode(), voter)
			w.relays[0].kill()
			time.AfterFunc(15*time.Second, w.relays[0].revive)
			return newcomer
		},
		"after a removal": func(w *world, voter *device) *device {
			voter.remove(w.admit(voter, w.newNode(), "write"))
			return w.lastCommitBy(w.newNode(), voter)
		},
		"after two changes of voters": func(w *world, voter *device) *device {
			return w.lastCommitBy(w.newNode(), w.handOver(w.handOver(voter)))
		},
		"among sleepers": func(w *world, voter *device) *device {
			for range 15 { // which fill a page
				w.kill(w.admit(voter, w.newNode(), "write"))
			}
			return w.lastCommitBy(w.newNode(), voter)
		},
		"after the voter has run from an old folder": func(w *world, voter *device) *device { return w.withOldDisk(voter, voter.copyFolder) },
		"after the voter has run from an old disk":   func(w *world, voter *device) *device { return w.withOldDisk(voter, func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voter := w.foundWith(1)[0]
				admin := w.admit(voter, w.newNode(), "admin")
				w.kill(admin)
				newcomer := whileAsleep(w, voter)
				w.restartWith(admin)
				admin.recoversFrom(newcomer)
			})
		})
	}
}

// stopsForAList demands that a recovery changes nothing until the voter is given up.
func (d *device) stopsForAList(voter *device) {
	d.Helper()
	_, err := d.strand().Recover(d.Context())
	if !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "lacks the list") || !strings.Contains(err.Error(), "--lost "+voter.id.String()) {
		d.Fatal("the recovery gave", err)
	}
}

func TestARecoveryStopsIfAWipedRelayHasNoList(t *testing.T) {
	for name, isWiped := range map[string]bool{"wiped": true, "whole": false} {
		t.Run(name, func(t *testing.T) {
			runWorld(t, 1, func(w *world) {
				voter, relay := w.foundWith(1)[0], w.relays[0]
				admin := w.admit(voter, w.newNode(), "admin")
				w.kill(admin)
				w.lastCommitBy(w.newNode(), voter)
				if relay.kill(); isWiped {
					w.must(os.Remove(filepath.Join(relay.dir, "marks")))
				}
				relay.revive()
				var lost []ids.Device
				if w.restartWith(admin); isWiped {
					admin.stopsForAList(voter)
					lost = append(lost, voter.id)
				}
				if recovery, err := admin.strand().Recover(w.Context(), lost...); err != nil || !slices.Equal(recovery.Unlisted, lost) {
					w.Errorf("the recovery gave %+v, %v", recovery, err)
				}
			})
		})
	}
}

func TestARecoveryStopsWhileTheOnlyRelayWithTheLatestListIsDown(t *testing.T) {
	runWorld(t, 2, func(w *world) {
		voter := w.foundWith(1)[0]
		w.list(voter, w.relays[1], nil)
		admin := w.admit(voter, w.newNode(), "admin")
		time.Sleep(time.Minute)
		w.kill(admin)
		w.relays[0].kill()
		newcomer := w.lastCommitBy(w.newNode(), voter)
		w.relays[1].kill()
		w.relays[0].revive()
		w.restartWith(admin)
		admin.stopsForAList(voter)
		w.relays[1].revive()
		time.Sleep(2 * time.Minute)
		admin.recoversFrom(newcomer)
	})
}

func TestARecoveryFindsADeviceThatHasReturnedSinceItsRemoval(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		admin, member := w.admit(voter, w.newNode(), "admin"), w.admit(voter, w.newNode(), "write")
		voter.remove(member)
		admin.wantCount(strand.Fresh, 1)
		w.kill(admin)
		member.awaitRemoval()
		member.name = "again"
		w.lastCommitBy(member, voter)
		w.restartWith(admin)
		admin.recoversFrom(member)
	})
}

func TestARecoveryGoesOnWithoutANewcomerThatIsGivenUp(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		admin := w.admit(voter, w.newNode(), "admin")
		w.kill(admin)
		newcomer := w.lastCommitBy(w.newNode(), voter)
		w.restartWith(admin)
		if admin.recoverTrustingNobody() == nil {
			w.Fatal("the recovery did not stop")
		}
		w.must(admin.recoverTrustingNobody(newcomer.id))
		admin.wantCount(strand.Fresh, 1)
	})
}

// The second stranger stands for one that a thief would list afresh after each refusal.
func TestAStorageDeviceThatIsBeingRemovedStopsARecoveryOnlyOnce(t *testing.T) {
	for name, isTrusted := range map[string]bool{"the other is trusted": true, "it is not": false} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "backup")
			runWorld(t, 1, func(w *world) {
				voter := w.foundWith(1)[0]
				admin := w.admit(voter, w.newNode(), "admin")
				reading, err := admin.strand().ReadForBackup(w.Context(), strand.Fresh)
				w.must(err)
				w.must(backup.Save(w.Context(), path, func(to io.Writer) error { return admin.strand().WriteBackup(w.Context(), reading, to) }))
				reading.Release()
				w.kill(admin)
				first := w.admit(voter, w.newNode(), "write")
				second := w.lastCommitBy(w.newNode(), voter)
				w.restartWith(admin)
				file, err := backup.Open(w.Context(), path, admin.node.Pool(), level.Latest)
				w.must(err)
				defer file.Close()
				thief, err := file.State.Roster.Find(voter.id.String())
				w.must(err)
				try := func(trusts bool, lost ...ids.Device) (strand.Recovery, error) {
					return admin.strand().RecoverWith(w.Context(), strand.RecoverOptions{
						Backup: &recovery.Backup{File: file, Remove: []roster.Target{thief}}, Lost: lost, Forfeit: lost,
						Trusts: func(d ids.Device) bool { return trusts && d == second.id },
					})
				}
				if _, err := try(false); !errors.Is(err, failure.Invalid) || !strings.Contains(err.Error(), "--lost "+second.id.String()) {
					w.Fatal("the first try gave", err)
				}
				if result, err := try(isTrusted, first.id); err != nil || !isTrusted && !slices.Equal(result.Unlisted, []ids.Device{voter.id}) {
					w.Fatalf("the second gave %+v, %v", result, err)
				}
				admin.wantCount(strand.Fresh, map[bool]int64{true: 2, false: 1}[isTrusted])
			})
		})
	}
}

func TestASleepingNewcomerIsNamedAndSavesItsCommits(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		admin := w.admit(voter, w.newNode(), "admin")
		w.kill(admin)
		newcomer := w.lastCommitBy(w.newNode(), voter)
		w.kill(newcomer)
		w.restartWith(admin)
		recovery, err := admin.strand().Recover(w.Context())
		if w.must(err); !slices.Contains(recovery.Missed, newcomer.id.Short()) {
			w.Fatal("the recovery names only", recovery.Missed)
		}
		w.restartWith(newcomer)
		newcomer.wantCount(strand.Stale, 2)
		w.admit(admin, newcomer, "write")
		w.eventually("a report", func() bool { return newcomer.warnsOf("lists each row") })
	})
}

func TestARecoveryKeyFindsAnIdleNewcomerThoughARemovalWasMissed(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		key, member := voter.recoveryKey(), w.admit(voter, w.newNode(), "write")
		w.kill(member)
		voter.remove(w.admit(voter, w.newNode(), "write"))
		w.lastCommitBy(w.newNode(), voter)
		w.restartWith(member)
		_, err := member.recoverWith(key)
		w.must(err)
		member.wantCount(strand.Fresh, 2)
	})
}

func TestAnOnlyVoterThatRecoversFromItsOldDiskFindsAnIdleNewcomer(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		w.kill(w.admit(voter, w.newNode(), "write"))
		old := voter.snapshot()
		newcomer := w.lastCommitBy(w.newNode(), voter)
		voter.fs = old
		voter.copyFolder()
		w.restartWith(voter)
		voter.recoversFrom(newcomer)
	})
}

// A power cut would leave either disk, and the recovery could then be repeated.
func TestARecoveryFromABackupStopsIfItsDiskHasGoneBackAndItsRelayIsWiped(t *testing.T) {
	for name, isEmptied := range map[string]bool{"to the start of its history": false, "to an empty replica": true} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "backup")
			runWorld(t, 1, func(w *world) {
				voter, relay := w.foundWith(1)[0], w.relays[0]
				admin := w.admit(voter, w.newNode(), "admin")
				reading, err := admin.strand().ReadForBackup(w.Context(), strand.Fresh)
				w.must(err)
				w.must(backup.Save(w.Context(), path, func(to io.Writer) error { return admin.strand().WriteBackup(w.Context(), reading, to) }))
				reading.Release()
				w.kill(voter)
				try := func(lost ...ids.Device) error {
					file, err := backup.Open(w.Context(), path, admin.node.Pool(), level.Latest)
					w.must(err)
					defer file.Close()
					_, err = admin.strand().RecoverWith(w.Context(), strand.RecoverOptions{
						Backup: &recovery.Backup{File: file, Overrule: true}, Lost: append(lost, voter.id), Trusts: func(ids.Device) bool { return true },
					})
					return err
				}
				w.must(try())
				old := admin.snapshot()
				w.lastCommitBy(w.newNode(), admin)
				relay.kill()
				w.must(os.Remove(filepath.Join(relay.dir, "marks")))
				relay.revive()
				admin.fs = old
				if admin.copyFolder(); isEmptied {
					w.must(admin.fs.RemoveAll("/data/pages"))
				}
				w.restartWith(admin)
				if err := try(); !errors.Is(err, failure.NoQuorum) || !strings.Contains(err.Error(), "--lost "+admin.id.String()) {
					w.Fatal("the recovery gave", err)
				}
				w.must(try(admin.id))
			})
		})
	}
}

// deviceKey restarts the device, to see its key.
func (w *world) deviceKey(d *device) (key ed25519.PrivateKey) {
	d.stop()
	connect := w.connecting(d)
	d.adapt = func(c *node.Config) {
		connect(c)
		inner := c.Connect
		c.Connect = func(k ed25519.PrivateKey, h link.Handler) (link.Network, error) { key = k; return inner(k, h) }
	}
	d.start()
	return key
}

func TestOnlyThoseWhoMayRecoverCanReadWhoHasCopies(t *testing.T) {
	runWorld(t, 1, func(w *world) {
		voter := w.foundWith(1)[0]
		admin, member := w.admit(voter, w.newNode(), "admin"), w.admit(voter, w.newNode(), "write")
		id := voter.strand().ID()
		listed := func(by *device) int {
			key := w.deviceKey(by)
			time.Sleep(time.Second)
			copies, _, err := discovery.ReadCopies(w.Context(), by.node.Network(), id, addressesOf(w.relays[0])[0], voter.id, key)
			w.must(err)
			return len(copies)
		}
		if byAdmin, byMember := listed(admin), listed(member); byAdmin != 2 || byMember != 0 {
			w.Errorf("the admin reads %d, and the member %d", byAdmin, byMember)
		}
		voter.remove(admin)
		w.admit(voter, w.newNode(), "write")
		if n := listed(admin); n != 0 {
			w.Errorf("a removed admin reads %d", n)
		}
	})
}
