package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const volumeBytes = 2 << 30

// Requests of ext4, from linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze   = 0xc0045877
	ioctlThaw     = 0xc0045878
	ioctlShutdown = 0x8004587d
	noLogFlush    = 2
)

// volume is a file system that one node has to itself, so that it can fill up, hang and lose power. It needs root.
type volume struct{ image, dir string }

func newVolume(dir string) (*volume, error) {
	v := &volume{image: dir + ".img", dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(v.image, nil, 0o600), os.Truncate(v.image, volumeBytes)); err != nil {
		return nil, err
	}
	// With no reserve for root, full means full.
	if err := command("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init", v.image); err != nil {
		return nil, err
	}
	if err := v.mount(); err != nil {
		return nil, err
	}
	return v, errors.Join(os.Remove(filepath.Join(dir, "lost+found")), os.Chmod(dir, 0o700))
}

// mountCopy makes a volume of an image that copyBlocks wrote.
func mountCopy(dir, image string) (*volume, error) {
	v := &volume{image: dir + ".img", dir: dir}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.Rename(image, v.image)); err != nil {
		return nil, err
	}
	return v, v.mount()
}

// copyBlocks copies the whole device while it is in use.
func (v *volume) copyBlocks(to string) error {
	if err := v.freeze(); err != nil {
		return err
	}
	return errors.Join(command("cp", "--sparse=always", v.image, to), v.thaw())
}

func (v *volume) mount() error {
	return command("mount", "-o", "loop,discard,noinit_itable", v.image, v.dir)
}

func (v *volume) close() error {
	_ = v.thaw() // fails unless it was frozen
	return errors.Join(unix.Unmount(v.dir, unix.MNT_DETACH), os.Remove(v.image))
}

// losePower drops whatever was not synced. The node must be down.
func (v *volume) losePower() error {
	if err := v.ioctl(ioctlShutdown, noLogFlush); err != nil {
		return err
	}
	if err := v.offline(func() error { return nil }); err != nil {
		return err
	}
	// If anything has held on to the dead file system, that comes back as it was.
	probe, err := os.CreateTemp(v.dir, "probe")
	if errors.Is(err, unix.EIO) {
		return fmt.Errorf("%w; does something else hold the volume?", err)
	} else if err != nil {
		return nil //nolint:nilerr // a full disk is another fault's doing
	}
	return errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// saveBlocks and restoreBlocks copy the whole device, as a virtual machine's snapshot does. Files keep their identities,
// so nothing on the disk shows that it has gone back. The node must be down.
func (v *volume) saveBlocks() error {
	return v.offline(func() error { return command("cp", "--sparse=always", v.image, v.image+".saved") })
}

func (v *volume) restoreBlocks() error {
	return v.offline(func() error { return os.Rename(v.image+".saved", v.image) })
}

func (v *volume) offline(meanwhile func() error) error {
	// A child that another goroutine is starting holds our descriptors until it execs.
	err := unix.Unmount(v.dir, 0)
	for try := 0; errors.Is(err, unix.EBUSY) && try < 50; try++ {
		time.Sleep(20 * time.Millisecond)
		err = unix.Unmount(v.dir, 0)
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", v.dir, err)
	}
	// Any mount namespace that was made meanwhile has a copy of the mount, which would keep the file system as it is.
	// Removing the mount point ends those too.
	return errors.Join(os.Remove(v.dir), os.Mkdir(v.dir, 0o700), meanwhile(), v.mount())
}

// freeze blocks every write until thaw.
func (v *volume) freeze() error { return v.ioctl(ioctlFreeze, 0) }
func (v *volume) thaw() error   { return v.ioctl(ioctlThaw, 0) }

// fill takes all the free space but spare bytes. Calling it again takes what the node has freed since.
func (v *volume) fill(spare int64) error {
	f, err := os.OpenFile(v.filler(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	var space unix.Statfs_t
	info, err := f.Stat()
	if err := errors.Join(err, unix.Statfs(v.dir, &space)); err != nil {
		return err
	}
	free := int64(space.Bavail)*int64(space.Bsize) - spare //nolint:unconvert // Bsize is narrower on 32-bit systems
	if free <= 0 {
		return nil
	}
	if err := unix.Fallocate(int(f.Fd()), 0, info.Size(), free); !errors.Is(err, unix.ENOSPC) {
		return err
	}
	return nil
}

// unfill syncs, or the next power cut could bring the filler back and leave the disk full for good.
// It syncs only the folder: the whole file system would include what the node has failed to sync.
func (v *volume) unfill() error {
	return errors.Join(os.Remove(v.filler()), command("sync", v.dir))
}

func (v *volume) filler() string { return filepath.Join(v.dir, "filler") }

func (v *volume) ioctl(request uint, argument int) error {
	dir, err := os.Open(v.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return os.NewSyscallError("ioctl", unix.IoctlSetPointerInt(int(dir.Fd()), request, argument))
}
