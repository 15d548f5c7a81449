package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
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
	if err := f.takeDown(f.ctx, m, kill, func() error { return errors.Join(f.volume(m).restoreBlocks(), f.mayReboot(m)) }); err != nil {
		return err
	}
	sleep(f.ctx, 2*time.Second) // until it has been told, it believes that it votes
	f.awaitWhole(f.ctx, m)
	return nil
}

// rollBackUnwitnessed rolls a voter back past commits that only it and some witnesses hold. It then meets a majority
// that knows nothing of them, while the witnesses are down.
func (f *fault) rollBackUnwitnessed() error {
	f.awaitVoters()
	m := f.claim(devnet.Storage)
	others := f.votersBut(m)
	laggards, witnesses := others[:len(others)/2], others[len(others)/2:]
	save, goBack := f.snapshots(m)
	if err := f.backUpRelays(); err != nil {
		return err
	}
	bringLaggards := f.putAway(laggards) // first, so that they hear nothing that the snapshot lacks
	if err := f.takeDown(f.ctx, m, kill, save); err != nil || !f.awaitWhole(f.ctx, m) {
		return errors.Join(err, bringLaggards())
	}
	f.awaitCommit(f.admin().node)
	f.wait(0, longestFault)
	defer f.suffer(f.name, m.node, check.DiskLost)()
	var reveal func() error
	err := f.takeDown(f.ctx, m, kill, func() error {
		reveal = f.conceal(witnesses)
		return errors.Join(goBack(), f.mayReboot(m), bringLaggards())
	})
	return errors.Join(err, reveal())
}

// snapshots picks a way to take a node's disk back while it is down: by its files, or beneath its file system.
func (f *fault) snapshots(m *machine) (save, goBack func() error) {
	if !f.options.Unprivileged && f.random.IntN(2) == 0 {
		f.note("%s will go back beneath its file system", m.name)
		return f.volume(m).saveBlocks, f.volume(m).restoreBlocks
	}
	return func() error { return copyAfresh(m) }, func() error { return errors.Join(overwrite(m), f.flush(m)) }
}

// rollBackOnlyVoter takes an only voter back past all that it did while the relays were dead. No mark can accuse it,
// so none of that may have been acknowledged.
func (f *fault) rollBackOnlyVoter() error {
	return f.aside(cast{devices: 1}, func(side *fault) error {
		m := side.admin()
		side.loadLightly(side.session)
		side.wait(time.Second, longestFault/2)
		var ends []func()
		for _, n := range side.nodes() {
			ends = append(ends, side.suffer(f.name, n, check.Down)) // it may read, and yet be refused a write
		}
		bringRelays := f.putAway(f.lasting(devnet.Relay))
		var err error
		paused := side.holdStill(m, func() { err = copyAfresh(m) })
		side.wait(longestFault, 2*longestFault)
		ends = append(ends, side.suffer(f.name, m.node, check.DiskLost))
		err = errors.Join(err, paused, side.takeDown(f.ctx, m, kill, func() error {
			return errors.Join(overwrite(m), side.flush(m), side.loseMemory(m))
		}), bringRelays())
		side.awaitWork("its relays are back", side.nodes()...)
		for _, end := range ends {
			end()
		}
		side.auditHistory(side.session)
		f.awaitVoters()
		return err
	})
}

// cloneUnwitnessed has a clone commit with some witnesses, while its original stands still. The original, whose machine
// can find nothing amiss, then meets a majority that knows nothing of those commits, while the witnesses are down.
func (f *fault) cloneUnwitnessed() error {
	f.awaitVoters()
	original := f.claim(devnet.Storage)
	others, image := f.votersBut(original), original.process.Data+imageSuffix
	laggards, witnesses := others[:len(others)/2], others[len(others)/2:]
	defer f.suffer(f.name, original.node, check.DiskLost)() // its device has gone on without it
	reveal := func() error { return nil }
	standIn := func() error {
		if err := errors.Join(f.backUpRelays(), f.volume(original).copyBlocks(image)); err != nil {
			return err
		}
		twin, err := f.add(f.ctx, devnet.Device, image)
		if err != nil {
			return err
		}
		f.await(f.ctx, check.Converges, twin.name+" to vote", func(ctx context.Context) error {
			status, err := twin.strand.Status(ctx)
			if err == nil && !slices.Contains(status.Storage, twin.device) {
				return fmt.Errorf("it warns: %v", status.Warnings)
			}
			return err
		})
		bringLaggards := f.putAway(laggards)
		f.awaitCommit(f.admin().node)
		err = f.retire(twin)
		reveal = f.conceal(witnesses)
		return errors.Join(err, bringLaggards())
	}
	var err error
	paused := f.holdStill(original, func() { err = standIn() })
	if f.random.IntN(2) == 0 {
		err = errors.Join(err, f.takeDown(f.ctx, original, kill, func() error { return nil }))
	}
	return errors.Join(paused, err, reveal())
}

// conceal kills the voters that know of some commits. The relays, whose marks do too, may be killed with them, and may go
// back to their backups. reveal brings the relays back, gives the others time to go wrong, and then brings the voters back.
func (f *fault) conceal(witnesses []*machine) (reveal func() error) {
	relays, fate := f.lasting(devnet.Relay), oneOf(f.random, "stay", "die", "go back", "go back")
	f.note("the relays %s", fate)
	if fate == "stay" {
		relays = nil
	}
	bringWitnesses, bringRelays := f.putAway(witnesses), f.putAway(relays)
	return func() (err error) {
		switch fate {
		case "die":
			f.wait(0, longestFault) // so that they return only after the voter has looked for them
		case "go back":
			err = each(relays, overwrite)
		}
		err = errors.Join(err, bringRelays())
		f.wait(longestFault, 2*longestFault)
		err = errors.Join(err, bringWitnesses())
		f.awaitVoters()
		return err
	}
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
