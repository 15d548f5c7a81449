package witness

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A slate's file holds the note, and then the path of the data folder.
const (
	slatePrefix = "strandline-slate2-"
	noteSize    = 40
	// sharedMemory is where slates are kept, unless the service manager has a folder for the node.
	sharedMemory = "/dev/shm"
)

type fileSlate struct{ *os.File }

var sweepOnce sync.Once

// OpenSlate locks a device's slate, which is a file on a file system that is memory alone.
func OpenSlate(key ed25519.PrivateKey, folder string) (Slate, error) {
	sweepOnce.Do(SweepSlates)
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return nil, err
	}
	// No other user can guess the name and take it first, and a file that some tool has carried over a reboot has another.
	name := sha256.Sum256(fmt.Appendf(nil, "strandline slate %x %s", key.Seed(), boot))
	dir := slateDir()
	if err := checkInMemory(dir); err != nil {
		return nil, err
	}
	s, err := openOwn(filepath.Join(dir, fmt.Sprintf("%s%x", slatePrefix, name[:16])), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := s.take(folder); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func slateDir() string {
	dir, _, _ := strings.Cut(cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), sharedMemory), ":") // systemd lists several so
	return dir
}

func checkInMemory(dir string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if kind := uint32(system.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not in memory", dir)
	}
	return nil
}

// openOwn opens a file that no other user can have written.
func openOwn(path string, flags int) (fileSlate, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return fileSlate{}, err
	}
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return fileSlate{}, errors.Join(err, file.Close())
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&(unix.S_IFMT|0o022) != unix.S_IFREG {
		return fileSlate{}, errors.Join(fmt.Errorf("%s is not this user's alone", path), file.Close())
	}
	return fileSlate{file}, nil
}

func (s fileSlate) lock() error { return unix.Flock(int(s.Fd()), unix.LOCK_EX|unix.LOCK_NB) }

// take locks the file and names its folder. That allocates its page, so no later write lacks room.
func (s fileSlate) take(folder string) error {
	if err := s.lock(); err != nil {
		return fmt.Errorf("another copy of this device is running on this machine: %w", err)
	}
	if _, err := s.WriteAt([]byte(folder), noteSize); err != nil {
		return err
	}
	return s.Truncate(noteSize + int64(len(folder)))
}

func (s fileSlate) Read() (n Note, err error) {
	err = binary.Read(io.NewSectionReader(s, 0, noteSize), binary.LittleEndian, &n)
	return n, err
}

func (s fileSlate) Write(n Note) error {
	text := make([]byte, 0, noteSize)
	for _, field := range [...]uint64{n.Token, n.Next, n.Folder, n.Synced.Batches, uint64(n.Synced.Log)} {
		text = binary.LittleEndian.AppendUint64(text, field)
	}
	_, err := s.WriteAt(text, 0)
	return err
}

// SweepSlates deletes this user's slates whose data folders are gone. Each process does that before it opens its first.
func SweepSlates() {
	EraseSlates(func(folder string) bool {
		_, err := os.Stat(folder)
		return errors.Is(err, fs.ErrNotExist)
	})
}

// EraseSlates deletes this user's idle slates for the data folders that pick chooses, as a reboot would.
// That is always safe: a start that finds no slate proves nothing.
func EraseSlates(pick func(folder string) bool) {
	paths, _ := filepath.Glob(filepath.Join(slateDir(), slatePrefix+"*")) // the pattern is well formed
	for _, path := range paths {
		s, err := openOwn(path, 0)
		if err != nil {
			continue // it is another user's, or has just gone
		}
		folder, err := io.ReadAll(io.NewSectionReader(s, noteSize, unix.PathMax))
		if err == nil && len(folder) > 0 && pick(string(folder)) && s.lock() == nil {
			_ = os.Remove(path) // it takes up one page, until the next try or the next boot
		}
		_ = s.Close() // nothing was written
	}
}
