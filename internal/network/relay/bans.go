package relay

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/secretfile"
)

// bansFolder has a file named after each banned key. So commands need no lock, and no way into the running relay.
const bansFolder = "banned"

// Ban keeps a device from the relay with that folder. One that is running notices within a few seconds.
func Ban(dir string, device ids.Device) error {
	if err := checkFolder(dir); err != nil {
		return err
	}
	// A relay often runs as its own user, and must be able to list a folder that root has made.
	folder := filepath.Join(dir, bansFolder)
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	if err := os.Chmod(folder, 0o755); err != nil { // whatever the umask
		return err
	}
	return secretfile.Write(filepath.Join(folder, device.String()), time.Now().UTC().Format(time.RFC3339))
}

// Unban reverses [Ban].
func Unban(dir string, device ids.Device) error {
	banned, err := Banned(dir)
	if err != nil {
		return err
	}
	if !slices.Contains(banned, device) {
		return fmt.Errorf("device %s is not banned", device)
	}
	return os.Remove(filepath.Join(dir, bansFolder, device.String()))
}

// Banned lists the devices that [Ban] has named.
func Banned(dir string) (devices []ids.Device, err error) {
	entries, err := os.ReadDir(filepath.Join(dir, bansFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, checkFolder(dir)
	}
	for _, entry := range entries {
		if device, err := ids.ParseDevice(entry.Name()); err == nil {
			devices = append(devices, device)
		}
	}
	return devices, err
}

// bans is a running relay's copy of the list.
type bans struct {
	dir     string
	devices atomic.Pointer[map[ids.Device]bool]
}

// load keeps the old list if it can't read the new.
func (b *bans) load() error {
	banned, err := Banned(b.dir)
	if err != nil {
		return err
	}
	devices := map[ids.Device]bool{}
	for _, device := range banned {
		devices[device] = true
	}
	b.devices.Store(&devices)
	return nil
}

func (b *bans) has(device ids.Device) bool { return (*b.devices.Load())[device] }
