package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// spared names the files that no fault touches: without its key a node is another device, and without its token not ours.
var spared = []string{"device.key", jsonapi.TokenFile}

// onEveryVoter strikes all voters at once, each with random choices of its own.
func (f *fault) onEveryVoter(strike func(*fault, *machine) error) error {
	voters, own := f.lasting(devnet.Storage), map[*machine]*fault{}
	for _, m := range voters {
		own[m] = &fault{cluster: f.cluster, ctx: f.ctx, name: f.name, random: f.branch()}
	}
	err := each(voters, func(m *machine) error { return strike(own[m], m) })
	f.awaitVoters()
	return err
}

func (f *fault) hangDisk() error       { return f.hang(f.claimNode()) }
func (f *fault) hangVoterDisks() error { return f.onEveryVoter((*fault).hang) }

func (f *fault) hang(m *machine) error {
	defer f.suffer(f.name, m.node, check.Stalled)()
	if err := f.volume(m).freeze(); err != nil {
		return err
	}
	f.wait(time.Second, 2*longestFault)
	return f.volume(m).thaw()
}

func (f *fault) fillDisk() error       { return f.fill(f.claimNode()) }
func (f *fault) fillVoterDisks() error { return f.onEveryVoter((*fault).fill) }

// fill takes the free space, and goes on taking what the node frees. Half the time the node restarts meanwhile.
func (f *fault) fill(m *machine) error {
	defer f.suffer(f.name, m.node, check.DiskFull)()
	spare := oneOf[int64](f.random, 0, 0, 1<<20, 32<<20)
	for range 1 + f.random.IntN(4) {
		if err := f.volume(m).fill(spare); err != nil {
			return err
		}
		f.wait(time.Second/2, 2*time.Second)
	}
	if f.random.IntN(2) == 0 {
		f.note("%s restarts", m.name)
		if err := f.takeDown(f.ctx, m, kill, f.stayDown); err != nil {
			return err
		}
		f.wait(time.Second/2, 2*time.Second)
	}
	return f.volume(m).unfill()
}

func backupOf(m *machine) string { return m.process.Data + ".backup" }

// backUp copies a node's folder as a snapshot of its file system would, with writes queued and in flight.
func (f *fault) backUp(m *machine) (err error) {
	paused := f.holdStill(m, func() {
		time.Sleep(pollInterval) // for system calls under way
		err = copyAfresh(m)
	})
	return errors.Join(paused, err)
}

func copyAfresh(m *machine) error {
	m.backedUp = time.Now()
	return errors.Join(os.RemoveAll(backupOf(m)), copyFolder(backupOf(m), m.process.Data))
}

// restoreDisk goes back to a copy that is seconds old, or to the one that the node's last turn left, minutes ago.
func (f *fault) restoreDisk() error {
	m := f.claimNode()
	if _, err := os.Stat(backupOf(m)); err != nil || f.random.IntN(2) == 0 {
		if err := f.backUp(m); err != nil {
			return err
		}
		f.wait(time.Second, longestFault/2)
	}
	if m.backedUp.Before(f.recoveredAt) { // that disk lacks its user's consent to the recovery
		others := slices.DeleteFunc(f.lasting(devnet.Storage), func(other *machine) bool { return other == m })
		return f.harmDiskAnd(m, restore, func() { f.follow(f.session, others[0], m) })
	}
	return f.harmDisk(m, restore)
}

// emptyDisk strikes only voters once the strand has been recovered. Another device would then need a new link.
func (f *fault) emptyDisk() error {
	if !f.recoveredAt.IsZero() {
		return f.harmDisk(f.claim(devnet.Storage), empty)
	}
	return f.harmDisk(f.claimNode(), empty)
}

// damageDisk ends by restoring the disk, as damage that is still unnoticed would outlast the fault.
func (f *fault) damageDisk() error {
	m := f.claimNode()
	if err := f.backUp(m); err != nil {
		return err
	}
	defer f.suffer(f.name, m.node, check.DiskLost)()
	if err := f.harmDisk(m, f.damage); err != nil || f.breached.Load() {
		return err
	}
	f.wait(time.Second, longestFault)
	if !f.awaitWhole(f.ctx, m) {
		return nil
	}
	return f.harmDisk(m, restore)
}

// harmDisk changes a node's folder while it is down, and waits for it to mend. Half the time it is killed on the way.
func (f *fault) harmDisk(m *machine, harm func(*machine) error) error {
	return f.harmDiskAnd(m, harm, func() {})
}

// harmDiskAnd is harmDisk with a step that the node's user takes once it runs again.
func (f *fault) harmDiskAnd(m *machine, harm func(*machine) error, step func()) error {
	defer f.suffer(f.name, m.node, check.DiskLost)()
	if err := f.takeDown(f.ctx, m, kill, func() error { return errors.Join(harm(m), f.flush(m), f.mayReboot(m)) }); err != nil {
		return err
	}
	if f.random.IntN(2) == 0 {
		f.wait(0, 2*time.Second)
		f.note("%s is killed while it mends", m.name)
		if err := f.takeDown(f.ctx, m, kill, func() error { return nil }); err != nil {
			return err
		}
	}
	var user sync.WaitGroup
	user.Go(step) // within the time that the node has to be whole
	f.awaitWhole(f.ctx, m)
	user.Wait()
	return nil
}

// flush keeps a later power cut from undoing part of what was done to a disk.
func (f *fault) flush(m *machine) error {
	if f.options.Unprivileged {
		return nil
	}
	return command("sync", "-f", m.process.Data)
}

// clone runs a copy of a node beside it, under the same key, and loads both.
func (f *fault) clone() error {
	original := f.claimNode()
	if err := f.backUp(original); err != nil {
		return err
	}
	return f.runTwin(original, backupOf(original))
}

// imageSuffix ends the name of a copy of a whole disk.
const imageSuffix = ".blocks"

func (f *fault) cloneVoterDisk() error { return f.cloneBlocks(f.claim(devnet.Storage)) }

// cloneBlocks is clone as a virtual machine's copy does it, so that nothing on the disk tells the two apart.
func (f *fault) cloneBlocks(original *machine) error {
	image := original.process.Data + imageSuffix
	var err error
	if paused := f.holdStill(original, func() { err = f.volume(original).copyBlocks(image) }); errors.Join(paused, err) != nil {
		return errors.Join(paused, err)
	}
	f.wait(0, oneOf(f.random, time.Millisecond, longestFault))
	return f.runTwin(original, image)
}

// cloneOnlyVoter gives a twin to a voter that has no other to outvote it. Each would be a majority by itself.
func (f *fault) cloneOnlyVoter() error {
	return f.aside(cast{devices: 2}, func(f *fault) (err error) {
		f.loadLightly(f.session)
		for round := 0; round < 2 && err == nil && !f.stopped(); round++ {
			f.wait(time.Second, longestFault/2)
			err = f.cloneBlocks(f.admin())
		}
		f.auditHistory(f.session)
		return err
	})
}

func (f *fault) runTwin(original *machine, copied string) error {
	twin, err := f.add(f.ctx, devnet.Device, copied)
	if err != nil {
		return err
	}
	twin.rights = original.rights
	f.note("%s is its twin", twin.name)
	end := f.suffer(f.name, twin.node, check.DiskLost)
	f.load(twin.node, f.options.ratePerNode())
	f.wait(2*time.Second, longestFault)
	err = f.retire(twin)
	end()
	f.awaitWhole(f.ctx, original)
	return err
}

func empty(m *machine) error {
	entries, err := os.ReadDir(m.process.Data)
	for _, entry := range entries {
		if !slices.Contains(spared, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(m.process.Data, entry.Name())))
		}
	}
	return err
}

// restore replaces every file, as unpacking an archive does.
func restore(m *machine) error {
	err := empty(m)
	for _, name := range spared {
		err = errors.Join(err, os.Remove(filepath.Join(m.process.Data, name)))
	}
	return errors.Join(err, copyFolder(m.process.Data, backupOf(m)))
}

// damage flips bits in, shortens or deletes a few of a node's files.
func (f *fault) damage(m *machine) error {
	files, err := filesIn(m.process.Data)
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(files, func(path string) bool { return slices.Contains(spared, filepath.Base(path)) })
	for _, i := range f.random.Perm(len(files))[:min(len(files), 1+f.random.IntN(3))] {
		way := oneOf(f.random, "flip", "flip", "shorten", "delete")
		f.note("%s %s", way, files[i])
		if err := f.damageFile(files[i], way); err != nil {
			return err
		}
	}
	return nil
}

func (f *fault) damageFile(path, way string) error {
	content, err := os.ReadFile(path)
	switch {
	case err != nil:
		return err
	case way == "delete":
		return os.Remove(path)
	case way == "shorten":
		return os.Truncate(path, f.random.Int64N(int64(len(content))))
	}
	for range 1 + f.random.IntN(16) {
		content[f.random.IntN(len(content))] ^= 1 << f.random.IntN(8)
	}
	return os.WriteFile(path, content, 0o600)
}

// filesIn lists the files under dir that hold anything.
func filesIn(dir string) (files []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			files = append(files, path)
		}
		return err
	})
	return files, err
}

// copyFolder uses cp, which keeps modes and times as a backup tool would.
func copyFolder(to, from string) error { return command("cp", "-Rp", from+"/.", to) }

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}
