package store

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

const keyFile = "device.key"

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
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w: %s is not an Ed25519 key; restore it from a backup, or use an empty folder and join again",
		ErrDamaged, keyFile)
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
