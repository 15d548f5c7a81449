package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/trust/witness"
)

// loseMemory makes a node's next start one after a reboot, and not after a kill. The node must be down.
func (f *fault) loseMemory(m *machine) error {
	f.firstReboot.CompareAndSwap(nil, new(time.Now()))
	own, err := os.Stat(m.process.Data)
	if err != nil {
		return err
	}
	witness.EraseSlates(func(folder string) bool {
		other, err := os.Stat(folder)
		return err == nil && os.SameFile(own, other)
	})
	return nil
}

// losePower drops the memory, and whatever the disk had not synced. The node must be down.
func (f *fault) losePower(m *machine) error {
	return errors.Join(f.volume(m).losePower(), f.loseMemory(m))
}

// mayReboot loses the memory half the time.
func (f *fault) mayReboot(m *machine) error {
	if f.random.IntN(2) == 0 {
		return nil
	}
	f.note("%s reboots", m.name)
	return f.loseMemory(m)
}

func (f *fault) reboot() error {
	m := f.claimNode()
	return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error { return errors.Join(f.loseMemory(m), f.stayDown()) })
}

// outlastKills kills every voter, and keeps one away until all other nodes have worked without it.
func (f *fault) outlastKills() error {
	return f.withoutAVoter(func(others []*machine) error { return f.putAway(others)() })
}

// outlastReboots is outlastKills for reboots, after which the voters need their operators' word.
func (f *fault) outlastReboots() error {
	return f.withoutAVoter(func(others []*machine) error {
		return each(others, func(m *machine) error {
			if err := f.takeDown(f.ctx, m, kill, func() error { return f.loseMemory(m) }); err != nil {
				return err
			}
			f.await(f.ctx, check.Converges, m.name+" to take its operator's word", func(ctx context.Context) error {
				result, err := m.client.Vouch(ctx)
				if len(result.Refused) > 0 {
					return fmt.Errorf("it refuses: %v", result.Refused)
				}
				return err
			})
			return nil
		})
	})
}

// vouchWhileAway plays the operator of any voter that says that it waits for one which stays away until a commit.
// That is truthful only in the disk lane, where no other disk can be an old one.
func (f *fault) vouchWhileAway(away *machine) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	awaited, _ := ids.ParseDevice(away.device) // the node printed it
	waits := func(warning string) bool { return strings.Contains(warning, "waits for "+awaited.Short()+" to") }
	var operator sync.WaitGroup
	operator.Go(func() {
		for task.Sleep(ctx, longestFault) {
			_ = each(f.lasting(devnet.Storage), func(m *machine) error { // one that is down is asked next time
				status, err := m.strand.Status(ctx)
				if slices.ContainsFunc(status.Warnings, waits) {
					f.note("%s is vouched for", m.name)
					_, err = m.strand.Vouch(ctx)
				}
				return err
			})
		}
	})
	return func() { cancel(); operator.Wait() }
}

// withoutAVoter kills one of a whole set of voters, strikes the others, and demands that every other node works.
func (f *fault) withoutAVoter(strike func(others []*machine) error) error {
	f.awaitVoters()
	dead := f.claim(devnet.Storage)
	bringBack := f.putAway([]*machine{dead})
	err := strike(f.votersBut(dead))
	f.awaitWork(dead.name+" is dead", slices.DeleteFunc(f.nodes(), func(n *node) bool { return n == dead.node })...)
	return errors.Join(err, bringBack())
}

// votersBut returns the other voters, in any order.
func (f *fault) votersBut(m *machine) []*machine {
	others := slices.DeleteFunc(f.lasting(devnet.Storage), func(v *machine) bool { return v == m })
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}
