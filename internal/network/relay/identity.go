package relay

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

const (
	secretPrefix = "strandline-1:"
	keyFile      = "relay.key"
)

// checkFolder keeps a command that was given the wrong folder from seeming to work.
func checkFolder(dir string) error {
	_, err := os.Stat(filepath.Join(dir, keyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no relay has run in %s; give the same --data as the relay has", filepath.Dir(dir))
	}
	return err
}

// loadIdentity reads the relay's key and pass, and makes whichever is missing.
// They are separate files so that an operator can change the pass by deleting one.
func loadIdentity(dir string) (ed25519.PrivateKey, relayaddr.Pass, error) {
	if dir == "" {
		return nil, relayaddr.Pass{}, errors.New("a relay needs a folder for its key")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, relayaddr.Pass{}, err
	}
	seed, err := loadSecret(filepath.Join(dir, keyFile), ed25519.SeedSize)
	if err != nil {
		return nil, relayaddr.Pass{}, err
	}
	pass, err := loadSecret(filepath.Join(dir, "relay.pass"), len(relayaddr.Pass{}))
	if err != nil {
		return nil, relayaddr.Pass{}, err
	}
	return ed25519.NewKeyFromSeed(seed), relayaddr.Pass(pass), nil
}

func loadSecret(path string, size int) ([]byte, error) {
	secretfile.Narrow(path)
	text, err := secretfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		secret := make([]byte, size)
		rand.Read(secret)
		return secret, secretfile.Write(path, secretPrefix+ids.Encoding.EncodeToString(secret))
	}
	if err != nil {
		return nil, err
	}
	encoded, ok := strings.CutPrefix(strings.TrimSpace(string(text)), secretPrefix)
	secret, err := ids.Encoding.DecodeString(encoded)
	if !ok || err != nil || len(secret) != size {
		return nil, fmt.Errorf("%s is damaged; restore it, or delete it and hand out the relay's new address", path)
	}
	return secret, nil
}
