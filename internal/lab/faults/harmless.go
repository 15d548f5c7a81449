package faults

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/strandline/strandline/internal/interfaces/devnet"
	"github.com/strandline/strandline/internal/lab/check"
	"github.com/strandline/strandline/internal/lab/rig"
)

// These faults destroy nothing, so the strand must outlive them even when they strike every voter at once.

func (f *fault) starveOfDescriptors() error {
	return f.withoutDescriptors([]*machine{f.claimNode()}, func() error {
		f.wait(time.Second, longestFault)
		return nil
	})
}

// starveVotersOfDescriptors strikes when the voters must open old files, to serve one that returns from far behind.
func (f *fault) starveVotersOfDescriptors() error {
	voters := f.lasting(devnet.Storage)
	f.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	f.enlarge()
	bringBack := f.putAway(voters[:1])
	for range 3 {
		f.churn()
	}
	err := f.withoutDescriptors(voters[1:], func() error {
		defer f.wait(2*time.Second, longestFault)
		return bringBack()
	})
	f.awaitVoters()
	return err
}

// withoutDescriptors lets machines open no file or socket meanwhile. What is open stays open.
func (f *fault) withoutDescriptors(machines []*machine, meanwhile func() error) (err error) {
	var lifts []func() error
	for _, m := range machines {
		if !m.process.Running() {
			continue // its crash has been reported
		}
		defer f.suffer(f.name, m.node, check.IOErrors)()
		lift, refused := rig.DenyDescriptors(m.process.PID())
		if err = errors.Join(err, refused); refused == nil {
			lifts = append(lifts, lift)
		}
	}
	err = errors.Join(err, meanwhile())
	for _, lift := range lifts {
		err = errors.Join(err, lift())
	}
	_ = each(machines, func(m *machine) error { f.awaitServing(m); return nil })
	return err
}

// touchFiles changes what the file system says of every voter's files, but not their contents, as containers and backup tools do.
func (f *fault) touchFiles() error {
	touch := oneOf(f.random,
		func(dir string) error { return command("chown", "-R", fmt.Sprint(os.Getuid()), dir) },
		func(dir string) error { return command("chmod", "-R", "u+rX", dir) },
		linkAndUnlink,
	)
	// After a crash, or without birth times, a voter can't tell this from a restore until it has heard from the others.
	voters, way := f.lasting(devnet.Storage), oneOf(f.random, "killed", "stopped")
	f.note("the voters are %s", way)
	f.awaitVoters()
	if way == "killed" || runtime.GOOS != "linux" {
		for _, m := range voters {
			defer f.suffer(f.name, m.node, check.Copying)()
		}
	}
	bringOne, bringOthers := f.putAwayAs(way, voters[:1]), f.putAwayAs(way, voters[1:])
	err := errors.Join(each(voters, func(m *machine) error { return touch(m.process.Data) }), bringOne())
	f.wait(time.Second, longestFault/2) // its stale reads have no majority to lean on
	err = errors.Join(err, bringOthers())
	f.awaitVoters()
	return err
}

func linkAndUnlink(dir string) error {
	files, err := filesIn(dir)
	for _, path := range files {
		err = errors.Join(err, os.Link(path, path+".link"), os.Remove(path+".link"))
	}
	return err
}
