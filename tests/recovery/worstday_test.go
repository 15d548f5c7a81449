package recovery_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline"
)

// handset is a device whose machine can be rebooted, and whose disk can be put back.
type handset struct {
	*strandline.Node
	disk, backup *vfs.MemFS
}

func (h *handset) club() *strandline.Strand { return must(h.Strand("club")) }

// worstDay plays random orders of a recovery, restores, undos and a choice, while phones queue payments.
type worstDay struct {
	*islands
	dice           *rand.Rand
	admin          *handset
	stores, phones []*handset
	// notes has the note of each write that was queued, by its id.
	notes            map[string]string
	exports, backups []string
	hasBackups       bool
	// positions has that of each of those files.
	positions map[string]strandline.Position
	// adopted is the last position of the first history that the recovered one holds.
	adopted strandline.Position
}

func TestAQueuedWriteCountsOnceInAnyOrderOfTheWorstDay(t *testing.T) { playWorstDays(t, 0, 12, false) }

func TestAQueuedWriteCountsOnceOnTheWorstDayWithBackups(t *testing.T) { playWorstDays(t, 12, 24, true) }

func playWorstDays(t *testing.T, first, end uint64, hasBackups bool) {
	t.Helper()
	for seed := first; seed < end; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			onIslands(t, func(w *islands) {
				d := &worstDay{islands: w, dice: rand.New(rand.NewPCG(seed, 0)), hasBackups: hasBackups, notes: map[string]string{}, positions: map[string]strandline.Position{}}
				d.found()
				d.live(d.stores[0])
				d.cutOff(d.admin.Node)
				d.live(d.stores[0])
				d.recover()
				d.live(d.admin)
				if d.half() {
					d.meetOldStorage()
					d.live(d.admin)
				}
				d.audit()
			})
		})
	}
}

func (d *worstDay) half() bool { return d.dice.IntN(2) == 0 }

func (d *worstDay) newHandset() *handset {
	disk := vfs.NewCrashableMem()
	return &handset{Node: d.openOn(disk, nil), disk: disk}
}

func (d *worstDay) found() {
	var o strandline.CreateOptions
	if d.half() {
		o.KeepHistory = 24 * time.Hour
	}
	d.stores = []*handset{d.newHandset()}
	club := must(d.stores[0].Create(d.Context(), "club", o))
	must(club.Exec(d.Context(), "CREATE TABLE payments(note)"))
	join := func(can string, noCopy bool) *handset {
		h := d.newHandset()
		d.admit(club, h.Node, can, strandline.JoinOptions{NoCopy: noCopy})
		return h
	}
	if d.half() {
		d.stores = append(d.stores, join("storage", false), join("storage", false))
	}
	d.admin, d.phones = join("admin", false), []*handset{join("write", false), join("write", true), join("write", d.half())}
	time.Sleep(time.Minute)
}

func (d *worstDay) reboot(h *handset, disk *vfs.MemFS) {
	d.succeeds(h.Close())
	h.disk = disk.CrashClone(vfs.CrashCloneCfg{})
	h.Node = d.openOn(h.disk, nil)
}

// live lets an hour pass. Exports are taken from a device, and commits undone there.
func (d *worstDay) live(keeper *handset) {
	for range 12 {
		phone := d.phones[d.dice.IntN(len(d.phones))]
		switch d.dice.IntN(10) {
		case 0:
			d.Log("a phone reboots:", phone.Device())
			d.reboot(phone, phone.disk)
		case 1:
			d.Log("a phone is backed up with a write that it has yet to send:", phone.Device())
			phone.Suspend()
			d.queue(phone)
			phone.backup = phone.disk.CrashClone(vfs.CrashCloneCfg{})
			phone.Resume()
		case 2:
			if phone.backup != nil {
				d.Log("a phone is put back:", phone.Device())
				d.reboot(phone, phone.backup)
			}
		case 3:
			path := filepath.Join(d.TempDir(), "export.db")
			if stamp, err := keeper.club().Export(d.Context(), path); err == nil {
				d.Log("export", len(d.exports), "is at", stamp.Position)
				d.exports, d.positions[path] = append(d.exports, path), stamp.Position
			}
			if stamp, err := keeper.club().Backup(d.Context(), path+".backup"); err == nil {
				d.backups, d.positions[path+".backup"] = append(d.backups, path+".backup"), stamp.Position
			}
		case 4:
			if now, err := keeper.club().Query(d.Context(), strandline.SQL("SELECT 1")); err == nil {
				_, err := keeper.club().Undo(d.Context(), now.Position)
				d.Log("undoing", now.Position, "gives", err)
			}
		default:
			d.queue(phone)
		}
		time.Sleep(5 * time.Minute)
	}
}

func (d *worstDay) queue(phone *handset) {
	note := fmt.Sprint("note ", len(d.notes))
	var opts []strandline.Option
	if d.half() {
		opts = append(opts, strandline.Key(note))
	}
	id := must(phone.club().Queue(d.Context(), []strandline.Statement{strandline.SQL("INSERT INTO payments VALUES (?)", note)}, opts...))
	d.Log(phone.Device(), "queues", note, "as", id, "with keys:", len(opts))
	d.notes[id] = note
}

// mayRestore demands a refusal of just those files that hold lost commits.
func (d *worstDay) mayRestore(files []string, isLost func(file string) bool) {
	if len(files) > 0 && d.dice.IntN(3) > 0 {
		i := d.dice.IntN(len(files))
		position, err := d.admin.club().Restore(d.Context(), files[i])
		if d.Log("restoring file", i, "gives", position, err); isLost(files[i]) {
			d.fails(err, strandline.ErrInvalid, "commits that the strand lacks")
		} else {
			d.succeeds(err)
		}
	}
}

// recover goes by the manual, but leaves some phones behind.
func (d *worstDay) recover() {
	var lost []string
	for _, h := range d.stores {
		lost = append(lost, h.Device())
		d.succeeds(h.Close())
	}
	if d.half() { // the phones are in reach
		d.apart.Clear()
	}
	o := strandline.RecoverOptions{Lost: lost}
	for _, phone := range d.phones {
		o.Trust = append(o.Trust, phone.Device())
	}
	usesBackup := d.hasBackups && len(d.backups) > 0
	if !usesBackup || d.half() { // or the backup is found only afterwards
		recovery := must(d.admin.club().RecoverWith(d.Context(), o))
		d.Log("recovered from", recovery.Adopted, "at", recovery.Position)
		d.adopted = recovery.Adopted
	}
	if usesBackup {
		from := strandline.RecoverFromOptions{RecoverOptions: o, ConfirmMembers: true, Overrule: true}
		file := d.backups[d.dice.IntN(len(d.backups))]
		recovery, err := d.admin.RecoverFrom(d.Context(), "club", file, from)
		if d.Log("a backup gives", recovery.Adopted, recovery.Position, err); d.positions[file] <= d.adopted {
			d.fails(err, strandline.ErrInvalid, "holds all that the backup does")
		} else if d.adopted = recovery.Adopted; err != nil || d.adopted < d.positions[file] {
			d.Fatal("the backup is at", d.positions[file])
		}
	}
	d.mayRestore(d.exports, func(file string) bool { return d.positions[file] > d.adopted })
	d.apart.Clear()
	for _, phone := range d.phones {
		if d.half() {
			d.follow(phone)
		}
	}
}

func (d *worstDay) follow(phone *handset) {
	_, err := phone.Join(d.Context(), must(d.admin.club().Address()), strandline.JoinOptions{NoWait: true})
	d.Log(phone.Device(), "follows:", err)
}

func (d *worstDay) meetOldStorage() {
	d.cutOff(d.admin.Node)
	for _, h := range d.stores {
		h.Node = d.openOn(h.disk.CrashClone(vfs.CrashCloneCfg{}), nil)
	}
	d.Log("the old storage is back")
	d.live(d.stores[0])
	d.apart.Clear()
	time.Sleep(10 * time.Minute)
	if histories := must(d.admin.club().Histories(d.Context())); len(histories) > 0 {
		kept := d.dice.IntN(2)
		d.Log("choosing", histories[kept].Name)
		d.succeeds(d.admin.club().Choose(d.Context(), histories[kept].Name))
		time.Sleep(time.Duration(d.dice.IntN(2)) * 10 * time.Minute)
		d.mayRestore([]string{histories[1-kept].File}, func(string) bool { return histories[1-kept].Position > d.adopted })
	}
}

func (d *worstDay) audit() {
	for _, phone := range d.phones {
		d.follow(phone)
	}
	time.Sleep(time.Hour)
	times := map[string]int64{}
	for _, row := range must(d.admin.club().Query(d.Context(), strandline.SQL("SELECT note, count(*) FROM payments GROUP BY 1"))).Rows {
		if times[row[0].(string)] = row[1].(int64); row[1] != int64(1) {
			d.Error(row[0], "was paid", row[1], "times")
		}
	}
	for _, phone := range d.phones {
		must(phone.club().Exec(d.Context(), "INSERT INTO payments VALUES (NULL)"))
		d.shows(phone.club(), "SELECT count(note) FROM payments", fmt.Sprintf("[[%d]]", len(times)))
		for _, w := range must(phone.club().Outbox()) {
			note, stands := d.notes[w.ID], w.State == strandline.Committed
			if note != "" && w.State != strandline.MaybeUndone && (w.State == strandline.Queued || stands != (times[note] == 1)) {
				d.Errorf("%s was paid %d times, and is %+v", note, times[note], w)
			}
		}
	}
}
