package store

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
)

const (
	keyFile = "device.key"
	// ownerFile names the device whose strands the folder holds.
	ownerFile = "device.id"
)

// loadKey reads the device's key, or makes one. A damaged or lost key is never replaced: that would change who the device is.
func loadKey(f folder) (ed25519.PrivateKey, error) {
	text, err := f.read(keyFile)
	if err != nil {
		return nil, err
	}
	if text == nil {
		if used, err := f.has(pebbleFolder); err != nil {
			return nil, err
		} else if used {
			return nil, fmt.Errorf("%w: %s is missing from a folder that has been used; put it back, or use an empty folder and join again",
				ErrDamaged, keyFile)
		}
		return createKey(f)
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok && err == nil {
			return key, checkOwner(f, key)
		}
	}
	return nil, fmt.Errorf("%w: %s is not an Ed25519 key; restore it from a backup, or use an empty folder and join again",
		ErrDamaged, keyFile)
}

// readOwner returns the zero id unless ownerFile is there and sound.
func readOwner(f folder) (ids.Device, error) {
	text, err := f.read(ownerFile)
	line, _, _ := strings.Cut(string(text), "\n")
	if string(text) != string(checksummed(line+"\n")) {
		return ids.Device{}, err
	}
	owner, _ := ids.ParseDevice(line)
	return owner, err
}

// checkOwner refuses another device's key. The folder would take that for having been copied, and give up its seats.
func checkOwner(f folder, key ed25519.PrivateKey) error {
	owner, err := readOwner(f)
	if err != nil || owner.IsZero() || owner == ids.DeviceOf(key) {
		return err
	}
	if used, err := f.has(pebbleFolder); !used {
		return err
	}
	return fmt.Errorf("%s is the key of device %s, but %s says that the folder holds the strands of device %s; put that one's key back, or use an empty folder",
		keyFile, ids.DeviceOf(key).Short(), ownerFile, owner.Short())
}

// Own ties the folder to its key, for when it holds a strand. If that fails, as on a full disk, the next run tries again.
func (s *Store) Own() {
	s.owning.Do(func() {
		self := ids.DeviceOf(s.key)
		if owner, err := readOwner(s.folder); err == nil && owner != self {
			_ = s.folder.write(ownerFile, checksummed(self.String()+"\n"))
		}
	})
}

func createKey(f folder) (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := f.write(keyFile+".new", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})); err != nil {
		return nil, err
	}
	return key, f.rename(keyFile+".new", keyFile)
}

// hasLostPart reports whether an error comes of a deletion within a data folder. One that has been moved or unmounted
// as a whole may come back, and nothing must be made in its place.
func (f folder) hasLostPart(err error) bool {
	if !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	there, _ := f.has(keyFile)
	return there
}
