package faults

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/strandline/strandline/internal/interfaces/api/client"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// outlastCleanReboots is outlastKills for clean reboots, after which the voters need nobody.
func (f *fault) outlastCleanReboots() error {
	return f.withoutAVoter(func(others []*machine) error {
		return each(others, func(m *machine) error {
			return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error { return f.loseMemory(m) })
		})
	})
}

// outlastStuckReboots is outlastCleanReboots with a query that never ends on each voter, which must leave it time to seal.
func (f *fault) outlastStuckReboots() error {
	return f.withoutAVoter(func(others []*machine) error {
		return each(others, func(m *machine) error {
			var stuck sync.WaitGroup
			defer stuck.Wait()
			stuck.Go(func() {
				_, _ = m.client.DB(f.strand, client.Stale).Exec(f.ctx, `SELECT count(*) FROM generate_series(1, 1e15)`)
			})
			sleep(f.ctx, pollInterval)
			return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error { return f.loseMemory(m) })
		})
	})
}

// rollBackToSeal takes a voter back to a clean stop, past commits that only it and some witnesses hold.
func (f *fault) rollBackToSeal() error {
	return f.useSealTwice(func(m *machine, commit, meet func() error) error {
		save, goBack := f.snapshots(m)
		err := f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error { return errors.Join(save(), f.backUpRelays(), f.mayReboot(m)) })
		if err != nil {
			return err
		}
		return errors.Join(commit(), f.takeDown(f.ctx, m, kill, func() error { return errors.Join(goBack(), f.loseMemory(m), meet()) }))
	})
}

// cloneSealed has a clone of a stopped voter spend its seal, and commit. The original then starts, on a machine that has not rebooted.
func (f *fault) cloneSealed() error {
	return f.useSealTwice(func(m *machine, commit, meet func() error) error {
		return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error {
			image := m.process.Data + imageSuffix
			if err := errors.Join(f.backUpRelays(), f.volume(m).copyBlocks(image)); err != nil {
				return err
			}
			twin, err := f.add(f.ctx, devnet.Device, image)
			if err != nil {
				return err
			}
			return errors.Join(commit(), f.retire(twin), meet())
		})
	})
}

// useSealTwice has a voter start twice from one clean stop. The first start must commit, which the laggards don't hear of.
// The second meets only them, and relays that have gone back to that stop, but for one that the seal names. That one may
// be dead, and then no mark can tell either.
func (f *fault) useSealTwice(story func(m *machine, commit, meet func() error) error) error {
	f.awaitVoters()
	m := f.claim(devnet.Storage)
	others := f.votersBut(m)
	laggards, witnesses := others[:len(others)/2], others[len(others)/2:]
	defer f.suffer(f.name, m.node, check.DiskLost)()
	before, err := os.ReadFile(m.process.Log)
	if err != nil {
		return err
	}
	away := []func() error{f.putAway(laggards)}
	commit := func() error {
		f.awaitCommit(f.admin().node)
		f.wait(0, longestFault)
		return nil
	}
	meet := func() error {
		relays := f.lasting(devnet.Relay)
		named, err := sealedAt(m, len(before), relays)
		if err != nil {
			return err
		}
		bringLaggards, honest := away[0], oneOf(f.random, named...)
		if away = []func() error{f.putAway(witnesses)}; f.random.IntN(3) > 0 {
			f.note("%s dies", honest.name)
			away = append(away, f.putAway([]*machine{honest}))
		}
		f.note("every relay but %s goes back", honest.name)
		return errors.Join(each(slices.DeleteFunc(relays, func(r *machine) bool { return r == honest }), func(r *machine) error {
			return f.takeDown(f.ctx, r, kill, func() error { return overwrite(r) })
		}), bringLaggards())
	}
	err = story(m, commit, meet)
	f.wait(longestFault, 2*longestFault)
	for _, bringBack := range slices.Backward(away) {
		err = errors.Join(err, bringBack())
	}
	f.awaitVoters()
	return err
}

func (f *fault) backUpRelays() error { return each(f.lasting(devnet.Relay), f.backUp) }

// sealedAt returns the relays that a node's seal names, as its log has them after an offset.
func sealedAt(m *machine, since int, relays []*machine) (named []*machine, _ error) {
	log, err := os.ReadFile(m.process.Log)
	if err != nil {
		return nil, err
	}
	_, rest, _ := strings.Cut(string(log[since:]), "this stop has left a seal")
	line, _, _ := strings.Cut(rest, "\n")
	for _, r := range relays {
		if strings.Contains(line, relayaddr.HostPorts([]string{r.process.Address})[0]) {
			named = append(named, r)
		}
	}
	if named == nil {
		return nil, errors.New(m.name + " has left no seal")
	}
	return named, nil
}
