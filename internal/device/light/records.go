package light

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
)

// seedKey is where the seed of the device's key is. The membership and the outbox have the same keys as on a full device.
var seedKey = []byte{'k'}

// secretsKey is where the network's secrets are.
var secretsKey = []byte{'n'}

// Secrets implements [link.Keeper].
func (r receiver) Secrets() []byte {
	secrets, _ := r.records.Get(secretsKey) // without them the device makes a handshake
	return secrets
}

// KeepSecrets implements [link.Keeper].
func (r receiver) KeepSecrets(secrets []byte) error {
	return r.records.Attend(context.Background(), func(func() error) error {
		batch := r.records.NewBatch()
		batch.Set(secretsKey, secrets)
		return batch.Commit(true)
	})
}

// loadKey returns the device's key, which it makes and saves the first time.
func loadKey(records kv.Store) (ed25519.PrivateKey, error) {
	seed, err := records.Get(seedKey)
	if err == nil && seed == nil {
		seed = make([]byte, ed25519.SeedSize)
		rand.Read(seed)
		batch := records.NewBatch()
		batch.Set(seedKey, seed)
		err = batch.Commit(true)
	}
	if err != nil {
		return nil, fmt.Errorf("load the device's key: %w", err)
	}
	if len(seed) != ed25519.SeedSize {
		return nil, errors.New("the device's key is damaged")
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

func memberships() (from, to []byte) {
	return []byte{member.MembershipPrefix}, []byte{member.MembershipPrefix + 1}
}

// loadMembership returns a nil membership if there is none.
func loadMembership(records kv.Store) (id ids.Strand, m *wire.Membership, _ error) {
	var damaged error
	from, to := memberships()
	err := records.Scan(from, to, func(key, value []byte) bool {
		m = new(wire.Membership)
		copy(id[:], key[1:])
		damaged = wire.Unmarshal(value, m)
		return false
	})
	if err := errors.Join(err, damaged); err != nil {
		return id, nil, fmt.Errorf("load the device's membership: %w", err)
	}
	return id, m, nil
}

// replaceMembership leaves the device with that one alone, or with none if it is nil.
func replaceMembership(records kv.Store, id ids.Strand, m *wire.Membership) error {
	batch := records.NewBatch()
	batch.DeleteRange(memberships())
	if m != nil {
		batch.Set(member.MembershipKey(id), wire.Marshal(m))
		if err := outbox.NoteNoKeys(records, batch, id); err != nil {
			return err
		}
	}
	return batch.Commit(true)
}
