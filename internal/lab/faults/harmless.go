package faults

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/strandline/strandline/internal/devnet"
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
	way := f.random.IntN(3)
	voters := f.lasting(devnet.Storage)
	for _, m := range voters {
		// Until it has heard from the others, a voter can't tell this from a restore, after which its position might go back.
		defer f.suffer(f.name, m.node, check.Copying)()
	}
	bringBack := f.putAway(voters)
	err := each(voters, func(m *machine) error {
		switch dir := m.process.Data; way {
		case 0:
			return command("chown", "-R", fmt.Sprint(os.Getuid()), dir)
		case 1:
			return command("chmod", "-R", "u+rX", dir)
		default:
			return linkAndUnlink(dir)
		}
	})
	err = errors.Join(err, bringBack())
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
