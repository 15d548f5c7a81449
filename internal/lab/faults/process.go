package faults

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/netlab"
)

// Most faults last up to this long: enough for an election, and for a client to be refused.
const longestFault = 6 * time.Second

var kill = (*devnet.Process).Kill

func (f *fault) stayDown() error {
	f.wait(0, longestFault/2)
	return nil
}

func (f *fault) kill() error { return f.takeDown(f.ctx, f.claimNode(), kill, f.stayDown) }
func (f *fault) restart() error {
	return f.takeDown(f.ctx, f.claimNode(), (*devnet.Process).Stop, f.stayDown)
}
func (f *fault) killRelay() error { return f.takeDown(f.ctx, f.claim(devnet.Relay), kill, f.stayDown) }

func (f *fault) cutPower() error {
	m := f.claimNode()
	return f.takeDown(f.ctx, m, kill, func() error { return f.losePower(m) })
}

func (f *fault) pause() error {
	return f.holdStill(f.claim(devnet.Storage, devnet.Device, devnet.Relay), func() { f.wait(0, longestFault) })
}

func (f *fault) holdStill(m *machine, meanwhile func()) error {
	if !m.process.Running() {
		meanwhile() // its crash has been reported
		return nil
	}
	defer f.suffer(f.name, m.node, check.Stalled)()
	err := m.process.Pause()
	meanwhile()
	return errors.Join(err, m.process.Resume())
}

func (f *fault) jumpClock() error {
	m := f.aim(devnet.Storage, devnet.Device)
	jump := oneOf(f.random, time.Second, 45*time.Second, 20*time.Minute, 72*time.Hour)
	if f.random.IntN(2) == 0 {
		jump = -jump
	}
	f.note("%s by %v", m.name, jump)
	defer f.suffer(f.name, m.node, check.WrongClock)()
	file := clockFile(m.process.Data)
	if err := os.WriteFile(file, []byte(jump.String()), 0o600); err != nil {
		return err
	}
	f.wait(time.Second, 2*longestFault)
	err := os.Remove(file)
	sleep(f.ctx, time.Second) // until the node has noticed
	return err
}

// lull stops all users while other faults go on, since an idle strand stops its timers and lets go of its files.
func (f *fault) lull() error {
	length := oneOf(f.random, 3*time.Second, 3*time.Second, 6*time.Second, 18*time.Second)
	f.note("%v", length)
	f.quietUntil.Store(int64(f.now() + length))
	sleep(f.ctx, length)
	return nil
}

// stampede makes most transactions conflict while other faults go on, so that devices send them in chains.
func (f *fault) stampede() error {
	length := between(f.random, longestFault, 3*longestFault)
	f.note("%v", length)
	f.stampedeUntil.Store(int64(f.now() + length))
	sleep(f.ctx, length)
	return nil
}

// blackout cuts the power to every node at once.
func (f *fault) blackout() error {
	nodes := f.lasting(devnet.Storage, devnet.Device)
	var dead sync.WaitGroup
	dead.Add(len(nodes))
	return each(nodes, func(m *machine) error {
		return f.takeDown(f.ctx, m, kill, func() error {
			dead.Done()
			dead.Wait()
			return f.losePower(m)
		})
	})
}

// loseMajority takes most voters away, and watches the other nodes before and after one of them loses power.
func (f *fault) loseMajority() error {
	voters := f.lasting(devnet.Storage)
	f.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	lost := voters[:(len(voters)+1)/2]
	watched := slices.Concat(voters[len(lost):], f.lasting(devnet.Device))
	way, restarted := f.wayToLose(), oneOf(f.random, watched...)
	f.note("%d voters are %s, from %s on; %s restarts", len(lost), way, lost[0].name, restarted.name)
	if way == "cut off" {
		watched = append(watched, lost...)
	}

	var gone sync.WaitGroup
	gone.Add(len(lost))
	over := make(chan struct{})
	var watchErr error
	go func() {
		defer close(over)
		gone.Wait()
		watchErr = f.watchOutage(watched, restarted)
	}()
	stayAway := func() {
		gone.Done()
		<-over
	}
	err := each(lost, func(m *machine) error { return f.keepAway(m, way, stayAway) })
	return errors.Join(err, watchErr)
}

func (f *fault) wayToLose() string {
	if f.bed == nil {
		return oneOf(f.random, "killed", "paused")
	}
	return oneOf(f.random, "killed", "paused", "cut off")
}

func (f *fault) keepAway(m *machine, way string, meanwhile func()) error {
	switch way {
	case "killed":
		return f.takeDown(f.ctx, m, kill, func() error { meanwhile(); return nil })
	case "stopped":
		return f.takeDown(f.ctx, m, (*devnet.Process).Stop, func() error { meanwhile(); return nil })
	case "paused":
		return f.holdStill(m, meanwhile)
	default:
		f.bed.Host(m.process).Cut(netlab.Both)
		meanwhile()
		f.bed.Host(m.process).Cut(0)
		return nil
	}
}

// outlast keeps a voter and a relay away until every other node has committed and read. Other faults end by themselves,
// and so would hide a node that merely waits for the lost ones to return.
func (f *fault) outlast() (err error) {
	voter, way := f.claim(devnet.Storage), f.wayToLose()
	demandProgress := func() {
		others := slices.DeleteFunc(f.nodes(), func(n *node) bool { return n == voter.node })
		f.awaitWork(voter.name+" is "+way, others...)
	}
	if f.options.Relays < 2 {
		return f.keepAway(voter, way, demandProgress)
	}
	lost := f.keepAway(f.claim(devnet.Relay), f.wayToLose(), func() { err = f.keepAway(voter, way, demandProgress) })
	return errors.Join(lost, err)
}

// calm does nothing, once every node works. Elsewhere some fault can always explain a refusal, which would hide a node
// that works only now and then.
func (f *fault) calm() error {
	f.awaitVoters()
	f.awaitWork("nothing is wrong", f.nodes()...)
	sleep(f.ctx, check.ResumeLimit)
	var ends []func()
	for _, n := range f.nodes() {
		ends = append(ends, f.suffer(f.name, n, check.Calm))
	}
	sleep(f.ctx, longestFault)
	for _, end := range ends {
		end()
	}
	return nil
}

// awaitWork waits until each node has committed, if it may, and made a fresh read.
func (f *fault) awaitWork(while string, nodes ...*node) {
	_ = each(nodes, func(n *node) error {
		u := f.newUser(n)
		f.await(f.ctx, check.Converges, n.name+" to work while "+while, func(context.Context) error {
			return errors.Join(failureOf(u.useMajority()), failureOf(u.freshRead()))
		})
		return nil
	})
}

func (f *fault) watchOutage(watched []*machine, restarted *machine) error {
	// Every user has made a request after the period of doubt, and has had the time to be refused.
	const window = 2*check.RefusalLimit + time.Second
	sleep(f.ctx, pollInterval) // for signals and packets in flight
	for _, p := range f.phones {
		defer f.suffer(f.name, p.node, check.NoMajority)()
	}
	return each(watched, func(m *machine) error {
		if m == restarted {
			err := f.takeDown(f.ctx, m, kill, func() error {
				if f.bed == nil {
					return f.loseMemory(m)
				}
				return f.losePower(m)
			})
			if err != nil {
				return err
			}
		}
		defer f.suffer(f.name, m.node, check.NoMajority)()
		sleep(f.ctx, window)
		return nil
	})
}
