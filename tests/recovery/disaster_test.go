package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/device/node"
	"github.com/strandline/strandline/tests/internal/testkit"
)

func (w *islands) warns(s *strandline.Strand, of string) {
	w.Helper()
	if warnings := fmt.Sprint(must(s.Status(w.Context())).Warnings); !strings.Contains(warnings, of) {
		w.Errorf("nothing tells of %q in %s", of, warnings)
	}
}

func (w *islands) fails(err, code error, saying string) {
	w.Helper()
	if !errors.Is(err, code) || !strings.Contains(err.Error(), saying) {
		w.Fatalf("got %v, want %v saying %q", err, code, saying)
	}
}

// lose ends the storage, and leaves everyone else in reach.
func (c *club) lose() {
	time.Sleep(time.Minute)
	c.succeeds(c.serverNode.Close())
	time.Sleep(10 * time.Minute)
	c.apart.Clear()
}

func (c *club) recoverOn(n *strandline.Node, o strandline.RecoverFromOptions) (strandline.Recovery, error) {
	return n.RecoverFrom(c.Context(), "club", c.export, o)
}

func withKey(key string, lost ...string) strandline.RecoverFromOptions {
	o := confirming(lost...)
	o.RecoveryKey = key
	return o
}

// keepsOut demands that a device which follows the recovery commits nothing.
func (c *club) keepsOut(n *strandline.Node, address string) {
	c.Helper()
	c.apart.Clear()
	n.Resume()
	_, _ = n.Join(c.Context(), address, strandline.JoinOptions{NoWait: true})
	if _, err := must(n.Strand("club")).Exec(c.Context(), pay); err == nil {
		c.Fatal("a removed device has committed")
	}
}

func TestAnAdminWithNoCopyRecoversFromABackup(t *testing.T) {
	for _, joinsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("in the backup: ", joinsFirst), func(t *testing.T) {
			inClub(t, func(c *club) {
				c.apart.Clear()
				handset := c.open(nil)
				if !joinsFirst {
					c.backUp()
				}
				link := must(c.admin.Invite(c.Context(), strandline.InviteOptions{Device: true})).Link
				admin := must(handset.Join(c.Context(), link, strandline.JoinOptions{NoCopy: true}))
				c.succeeds(c.laptop.Close())
				c.phone.Suspend()
				queue := func() string { return must(admin.Queue(c.Context(), testkit.Statements(pay))) }
				writes := []string{must(admin.Await(c.Context(), queue())).ID}
				if joinsFirst {
					c.backUp()
				}
				writes = append(writes, must(admin.Await(c.Context(), queue())).ID)
				c.lose()
				c.cutOff(c.phone)
				writes = append(writes, queue())
				r := must(c.recoverOn(handset, confirming("founder")))
				time.Sleep(time.Minute)
				for _, id := range writes {
					if w := must(admin.Await(c.Context(), id)); w.State != strandline.Committed || !r.FromBackup {
						c.Errorf("after %+v, a write is %+v", r, w)
					}
				}
				c.apart.Clear()
				c.phone.Resume()
				if strings.Contains(r.Warning, "--overrule") == joinsFirst {
					c.Error("it warns:", r.Warning)
				}
				must(c.phone.Join(c.Context(), r.Address, strandline.JoinOptions{Overrule: !joinsFirst}))
				c.pays("eggs")
				c.shows(admin, payments, "[[4]]")
				must(admin.Backup(c.Context(), c.export, strandline.Stale()))
			})
		})
	}
}

func TestANewDeviceRecoversWithAKeyAndABackup(t *testing.T) {
	inClub(t, func(c *club) {
		c.succeeds(c.laptop.Close())
		key, founder, first := must(c.server.NewRecoveryKey(c.Context())).Key, c.server.Member(), c.pays("eggs")
		c.backUp()
		lost := c.ends(c.queue(), strandline.Committed)
		c.lose()
		c.cutOff(c.phone)
		fresh := c.open(nil)
		c.fails(errOf(c.recoverOn(fresh, confirming("founder"))), strandline.ErrNotFound, "recovery key")
		c.fails(errOf(c.recoverOn(fresh, withKey(c.ben.DraftRecoveryKey(), "founder"))), strandline.ErrForbidden, "admin")
		if len(fresh.Strands()) > 0 {
			c.Fatal("a refused recovery has left the strand")
		}
		r := must(c.recoverOn(fresh, withKey(key, "founder")))
		admin := must(fresh.Strand("club"))
		if admin.Member() != founder || r.KeyUnused {
			c.Errorf("it is %s, after %+v", admin.Member(), r)
		}
		c.apart.Clear()
		c.follow(r.Address)
		c.ends(lost, strandline.Committed)
		c.repeats("eggs", first)
		c.shows(admin, payments, "[[2]]")
		c.shows(admin, "SELECT id FROM strand_devices WHERE removed_at NOT NULL", "[["+c.serverNode.Device()+"]]")
		c.fails(errOf(c.open(nil).Join(c.Context(), r.Address, strandline.JoinOptions{RecoveryKey: key})), strandline.ErrInviteUsed, "")
		c.succeeds(admin.AddHost(c.Context(), c.open(&node.HostQuota{Bytes: 1 << 30}).HostAddress()))
		must(admin.NewRecoveryKey(c.Context()))
	})
}

func TestAKeyOnAMembersDeviceRecoversFromABackupAndStaysUnused(t *testing.T) {
	inClub(t, func(c *club) {
		c.succeeds(c.laptop.Close())
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.phone.Suspend()
		c.cutOff(c.phone)
		must(c.server.Exec(c.Context(), pay))
		c.backUp()
		c.lose()
		c.phone.Resume()
		c.fails(errOf(c.recoverOn(c.phone, confirming("founder"))), strandline.ErrForbidden, "admin")
		r := must(c.recoverOn(c.phone, withKey(key, "founder")))
		if !r.KeyUnused {
			c.Errorf("it gave %+v", r)
		}
		c.shows(must(c.open(nil).Join(c.Context(), r.Address, strandline.JoinOptions{RecoveryKey: key})), payments, "[[1]]")
	})
}

func TestNothingIsLostOfAReplicaThatIsNewerThanTheBackup(t *testing.T) {
	for _, where := range []string{"its own", "an admin's", "a member's", "storage"} {
		for _, isNew := range []bool{false, where != "its own"} {
			t.Run(fmt.Sprint(where, ", on a new device: ", isNew), func(t *testing.T) {
				inClub(t, func(c *club) {
					c.phone.Suspend()
					o, survivor, holder := confirming("founder"), c.laptop, c.open(nil)
					if key := must(c.server.NewRecoveryKey(c.Context())).Key; isNew {
						o.RecoveryKey, survivor = key, c.open(nil)
						c.succeeds(c.laptop.Close())
					}
					newer := c.admin
					if can := map[string]string{"an admin's": "admin", "a member's": "write", "storage": "storage"}[where]; can != "" {
						newer = c.admit(c.server, holder, can, strandline.JoinOptions{})
					} else {
						c.apart.Clear()
					}
					time.Sleep(time.Minute)
					c.backUp()
					must(c.server.Exec(c.Context(), pay))
					c.shows(newer, payments, "[[1]]")
					c.lose()
					c.cutOff(c.phone)
					if where == "a member's" {
						c.fails(errOf(c.recoverOn(survivor, o)), strandline.ErrInvalid, "--trust "+holder.Device())
						o.Trust = []string{holder.Device()}
					}
					if r := must(c.recoverOn(survivor, o)); r.FromBackup {
						c.Errorf("it gave %+v", r)
					}
					c.shows(must(survivor.Strand("club")), payments, "[[1]]")
				})
			})
		}
	}
}

func TestAKeyThatALaterCopyHasEndedRecoversNothingUnasked(t *testing.T) {
	inClub(t, func(c *club) {
		c.apart.Clear()
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		must(c.server.NewRecoveryKey(c.Context()))
		c.shows(c.admin, payments, "[[0]]")
		c.lose()
		c.fails(errOf(c.recoverOn(c.open(nil), withKey(key, "founder"))), strandline.ErrForbidden, "--lost "+c.laptop.Device())
	})
}

func TestAWorkingStrandIsNotRecoveredFromABackup(t *testing.T) {
	inClub(t, func(c *club) {
		c.apart.Clear()
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		c.backUp()
		c.pays("eggs")
		fresh := c.open(nil)
		for n, o := range map[*strandline.Node]strandline.RecoverFromOptions{c.laptop: confirming(), c.serverNode: confirming(), fresh: withKey(key)} {
			o.Overrule = true
			c.fails(errOf(c.recoverOn(n, o)), strandline.ErrInvalid, "needs no recovery")
		}
		time.Sleep(time.Minute)
		c.pays("milk")
		c.shows(c.server, "SELECT count(*) FROM strand_devices WHERE removed_at IS NULL", "[[3]]")
		must(fresh.Join(c.Context(), must(c.server.Address()), strandline.JoinOptions{RecoveryKey: key}))
	})
}

func TestAnOldBackupLetsNoRemovedDeviceBackInUnasked(t *testing.T) {
	for _, knower := range []string{"the admin", "a copy that is given up", "an outline", "its own outline"} {
		t.Run(knower, func(t *testing.T) {
			inClubWith(t, false, func(c *club) {
				stolen, survivor, o := c.open(nil), c.laptop, confirming("founder")
				thief := c.admit(c.server, stolen, "admin", strandline.JoinOptions{})
				witness := c.ben
				switch knower {
				case "an outline":
					c.succeeds(c.ben.DropCopy(c.Context()))
				case "its own outline":
					survivor = c.open(nil)
					c.succeeds(c.laptop.Close())
					witness = c.admit(c.server, survivor, "admin", strandline.JoinOptions{NoCopy: true})
				case "a copy that is given up":
					o.Lost = append(o.Lost, c.phone.Device())
				}
				c.backUp()
				must(c.server.Exec(c.Context(), pay))
				c.shows(thief, payments, "[[1]]") // so that its copy is the latest of an admin's
				c.cutOff(stolen)
				stolen.Suspend()
				must(c.server.Remove(c.Context(), thief.Member()))
				time.Sleep(time.Hour)
				must(witness.Query(c.Context(), strandline.SQL("SELECT 1")))
				must(witness.Status(c.Context()))
				c.lose()
				if knower == "the admin" || knower == "its own outline" {
					c.succeeds(c.phone.Close())
				}
				if knower == "the admin" {
					o.ConfirmMembers = false
					c.fails(errOf(c.recoverOn(survivor, o)), strandline.ErrInvalid, stolen.Device()[:8])
					o.ConfirmMembers, o.Remove = true, []string{thief.Member()}
				} else {
					stolen.Resume()
					c.fails(errOf(c.recoverOn(survivor, o)), strandline.ErrInvalid, "--lost "+stolen.Device())
					o.Lost = append(o.Lost, stolen.Device())
				}
				stolen.Resume()
				r := must(c.recoverOn(survivor, o))
				if !r.FromBackup || knower != "the admin" && !strings.Contains(r.Warning, "stay out: "+stolen.Device()[:8]) {
					c.Errorf("it gave %+v", r)
				}
				c.keepsOut(stolen, r.Address)
				c.shows(must(survivor.Strand("club")), payments, "[[0]]")
			})
		})
	}
}

func TestARecoveryFromABackupEndsItsInvitationsAndKeys(t *testing.T) {
	inClub(t, func(c *club) {
		c.apart.Clear()
		c.admit(c.server, c.open(nil), "storage", strandline.JoinOptions{})
		time.Sleep(time.Minute)
		key := must(c.server.NewRecoveryKey(c.Context())).Key
		link := must(c.admin.Invite(c.Context(), strandline.InviteOptions{Can: "admin"})).Link
		c.backUp()
		c.lose()
		address := must(c.recoverOn(c.laptop, confirming("founder"))).Address
		c.fails(errOf(c.open(nil).Join(c.Context(), address, strandline.JoinOptions{RecoveryKey: key})), strandline.ErrInviteInvalid, "cancelled")
		c.fails(errOf(c.open(nil).Join(c.Context(), link, strandline.JoinOptions{})), strandline.ErrInviteInvalid, "")
		c.shows(c.admin, "SELECT count(*) FROM strand_invitations WHERE state = 'open'", "[[0]]")
	})
}

func TestOnlyAdminsAndStorageMakeBackups(t *testing.T) {
	inClubWith(t, false, func(c *club) {
		c.fails(errOf(c.ben.Backup(c.Context(), c.export)), strandline.ErrForbidden, "admin")
		host := c.open(&node.HostQuota{Bytes: 1 << 30})
		c.succeeds(c.server.AddHost(c.Context(), host.HostAddress()))
		time.Sleep(time.Minute)
		position := c.pays("eggs")
		if stamp := must(must(host.Strand(c.server.ID())).Backup(c.Context(), c.export)); stamp.Position != position {
			c.Errorf("it is at %d, after %d", stamp.Position, position)
		}
		if b := must(strandline.ReadBackup(c.Context(), c.export)); b.Position != position || b.Strand != c.server.ID() || len(b.Members) != 4 {
			c.Errorf("it holds %+v", b)
		}
		if mode := must(os.Stat(c.export)).Mode(); mode != 0o600 {
			c.Error("its mode is", mode)
		}
		c.fails(errOf(c.server.Export(c.Context(), c.export)), strandline.ErrInvalid, "not a SQLite database")
		c.fails(errOf(c.server.Backup(c.Context(), c.script("precious"))), strandline.ErrInvalid, "not a backup")
	})
}

func TestABadBackupChangesNothing(t *testing.T) {
	inClubWith(t, false, func(c *club) {
		read := func(write func(path string) (strandline.Stamp, error)) []byte {
			defer os.Remove(c.export)
			must(write(c.export))
			return must(os.ReadFile(c.export))
		}
		c.pays("eggs")
		other := must(c.serverNode.Create(c.Context(), "other", strandline.CreateOptions{}))
		good := read(func(path string) (strandline.Stamp, error) { return c.server.Backup(c.Context(), path) })
		flipped := func(at int) []byte { return slices.Concat(good[:at], []byte{good[at] ^ 2}, good[at+1:]) }
		type bad struct {
			file   []byte
			saying string
		}
		files := []bad{
			{read(func(path string) (strandline.Stamp, error) { return other.Backup(c.Context(), path) }), "another strand"},
			{read(func(path string) (strandline.Stamp, error) { return c.server.Export(c.Context(), path) }), "is an export"},
			{nil, "empty"}, {[]byte("\x1f\x8b\x08"), "compressed"}, {flipped(24), "upgrade"},
			{slices.Concat([]byte("\xef\xbb\xbf"), good), "for text"},
			{bytes.ReplaceAll(good, []byte("\n"), []byte("\r\n")), "for text"}, {bytes.ReplaceAll(good, []byte("\r\n"), []byte("\n")), "for text"},
			{slices.Concat(good, []byte("\n")), "damaged"}, {slices.Concat(good, good), "damaged"},
			{slices.Concat(good[:len(good)/2], make([]byte, len(good)-len(good)/2)), "damaged"},
		}
		for _, at := range []int{5, 22, 27, 60, 4096, len(good) / 2, len(good) - 33, len(good) - 32, len(good) - 1} {
			files = append(files, bad{good[:at], "cut short"})
		}
		for at := 0; at < len(good); at += 1 + at/20 {
			files = append(files, bad{flipped(at), ""})
		}
		c.lose()
		before := must(c.admin.Status(c.Context()))
		for _, f := range append(files, bad{flipped(len(good) - 1), "damaged"}) {
			c.succeeds(os.WriteFile(c.export, f.file, 0o600))
			_, err := c.recoverOn(c.laptop, confirming("founder", c.phone.Device()))
			if !errors.Is(err, strandline.ErrInvalid) && !errors.Is(err, strandline.ErrUpgradeRequired) || !strings.Contains(err.Error(), f.saying) {
				c.Fatalf("a file of %d bytes gave %v, want %q", len(f.file), err, f.saying)
			}
		}
		if after := must(c.admin.Status(c.Context())); after.Position != before.Position || !slices.Equal(after.Storage, before.Storage) {
			c.Errorf("the status was %+v, and is %+v", before, after)
		}
		c.succeeds(os.WriteFile(c.export, good, 0o600))
		must(c.recoverOn(c.laptop, confirming("founder")))
		c.shows(c.admin, payments, "[[1]]")
	})
}

func TestAnEmptiedAdminIsToldToGiveAnIDAndCanUseNamesWithABackup(t *testing.T) {
	onIslands(t, func(w *islands) {
		disk, emptied, phone := vfs.NewMem(), vfs.NewMem(), w.open(nil)
		c := &club{islands: w, serverNode: w.openOn(disk, nil), export: filepath.Join(w.TempDir(), "nightly")}
		c.server = must(c.serverNode.Create(w.Context(), "club", strandline.CreateOptions{}))
		must(c.server.Exec(w.Context(), "CREATE TABLE payments(payer)"))
		ben := w.admit(c.server, phone, "write", strandline.JoinOptions{As: "ben"})
		c.backUp()
		must(ben.Exec(w.Context(), pay))
		w.shows(ben, payments, "[[1]]")
		c.lose()
		w.succeeds(errors.Join(emptied.MkdirAll("/data", 0o700), vfs.CopyAcrossFS(disk, "/data/device.key", emptied, "/data/device.key")))
		admin := w.openOn(emptied, nil)
		w.fails(errOf(ben.Exec(w.Context(), pay)), strandline.ErrNoQuorum, "") // which brings the admin its ticket
		time.Sleep(time.Minute)
		o := confirming()
		o.Trust = []string{"ben"}
		w.fails(errOf(must(admin.Strand("club")).RecoverWith(w.Context(), o.RecoverOptions)), strandline.ErrInvalid, "whole id")
		must(c.recoverOn(admin, o))
		w.shows(must(admin.Strand("club")), payments, "[[1]]")
	})
}

func TestABackupReplacesADamagedCopy(t *testing.T) {
	inClubWith(t, false, func(c *club) {
		c.pays("eggs")
		c.backUp()
		c.succeeds(c.phone.Close())
		c.lose()
		must(node.Unwrap(c.laptop).Strand("club")).Repair()
		must(c.recoverOn(c.laptop, confirming("founder")))
		c.shows(c.admin, payments, "[[1]]")
	})
}
