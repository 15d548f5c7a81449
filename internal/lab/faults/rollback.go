package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/devnet"
	"github.com/strandline/strandline/internal/lab/check"
)

// rollBack takes a voter's disk back by some seconds, beneath its file system, while the other voters are running.
func (f *fault) rollBack() error {
	m := f.claim(devnet.Storage)
	if err := f.takeDown(f.ctx, m, kill, f.volume(m).saveBlocks); err != nil || !f.awaitWhole(f.ctx, m) {
		return err
	}
	f.wait(2*time.Second, longestFault)
	defer f.suffer(f.name, m.node, check.DiskLost)()
	if err := f.takeDown(f.ctx, m, kill, f.volume(m).restoreBlocks); err != nil {
		return err
	}
	sleep(f.ctx, 2*time.Second) // until it has been told, it believes that it votes
	f.awaitWhole(f.ctx, m)
	return nil
}

// rollBackUnwitnessed rolls a voter back past commits that only it and some witnesses hold. It then meets a majority
// that knows nothing of them, while the witnesses are down. Only evidence from outside the voters can stop a fork.
func (f *fault) rollBackUnwitnessed() error {
	m := f.claim(devnet.Storage)
	others := slices.DeleteFunc(f.lasting(devnet.Storage), func(v *machine) bool { return v == m })
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	laggards, witnesses := others[:len(others)/2], others[len(others)/2:]
	save, goBack := func() error { return copyAfresh(m) }, func() error { return errors.Join(overwrite(m), f.flush(m)) }
	if !f.options.Unprivileged && f.random.IntN(2) == 0 {
		save, goBack = f.volume(m).saveBlocks, f.volume(m).restoreBlocks
	}
	bringLaggards := f.putAway(laggards) // first, so that they hear nothing that the snapshot lacks
	if err := f.takeDown(f.ctx, m, kill, save); err != nil || !f.awaitWhole(f.ctx, m) {
		return errors.Join(err, bringLaggards())
	}
	f.awaitCommit(f.admin().node)
	sleep(f.ctx, check.MarkAge)
	defer f.suffer(f.name, m.node, check.DiskLost)()
	// Half the time the relays die too, and return only after the voter has looked for them.
	relays := oneOf(f.random, nil, f.lasting(devnet.Relay))
	var bringWitnesses, bringRelays func() error
	err := f.takeDown(f.ctx, m, kill, func() error {
		bringWitnesses, bringRelays = f.putAway(witnesses), f.putAway(relays)
		return errors.Join(goBack(), bringLaggards())
	})
	if f.note("%d relays are down", len(relays)); relays != nil {
		f.wait(0, longestFault)
	}
	err = errors.Join(err, bringRelays())
	f.wait(longestFault, 2*longestFault)
	err = errors.Join(err, bringWitnesses())
	f.awaitVoters()
	return err
}

// putAway kills machines, and keeps them down until bringBack is called.
func (f *fault) putAway(machines []*machine) (bringBack func() error) {
	return f.putAwayAs("killed", machines)
}

func (f *fault) putAwayAs(way string, machines []*machine) (bringBack func() error) {
	var gone sync.WaitGroup
	gone.Add(len(machines))
	wanted, back := make(chan struct{}), make(chan error)
	go func() {
		back <- each(machines, func(m *machine) error {
			return f.keepAway(m, way, func() { gone.Done(); <-wanted })
		})
	}()
	gone.Wait()
	return func() error { close(wanted); return <-back }
}

// overwrite puts a backup's contents back in place, so that every file that is still there keeps its identity.
func overwrite(m *machine) error {
	twin := func(path, from, to string) string { return filepath.Join(to, path[len(from):]) }
	err := filepath.WalkDir(m.process.Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if _, err := os.Stat(twin(path, m.process.Data, backupOf(m))); err != nil {
			return os.Remove(path)
		}
		return nil
	})
	return errors.Join(err, filepath.WalkDir(backupOf(m), func(path string, entry fs.DirEntry, err error) error {
		target := twin(path, backupOf(m), m.process.Data)
		if err != nil || entry.IsDir() {
			return errors.Join(err, os.MkdirAll(target, 0o700))
		}
		old, err := os.ReadFile(path)
		if present, missing := os.ReadFile(target); err != nil || missing == nil && bytes.Equal(old, present) {
			return err
		}
		return os.WriteFile(target, old, 0o600)
	}))
}
