package crowd

import (
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/lab/load"
)

// Forming a large network takes far longer than measuring it, so Layout.Data keeps one for many runs.
// Relays come back with their keys and ports, and nodes as they would after a crash.

// history is what the conductor's machine remembers of a kept network, once it is formed.
type history struct {
	// Shape is a digest of all that must stay the same.
	Shape string
	Runs  uint64
}

// run is what everyone must know of this run before starting.
type run struct {
	// Number counts the earlier runs on the same network. If there are none, it has yet to be formed.
	Number uint64
	Began  time.Time
}

func (c *Crowd) historyFile() string { return filepath.Join(c.Layout.Data, "crowd.json") }

func (c *Crowd) shape() string {
	l, digest := c.Layout, sha256.New()
	fmt.Fprintln(digest, l.Relays, l.StorageParts, l.DeviceParts, l.Port, l.inLab(), l.RelayMachines, l.StorageMachines, l.DeviceMachines)
	fmt.Fprintln(digest, c.Plan.Servers, c.Plan.Devices)
	for _, s := range c.Plan.Strands {
		fmt.Fprintln(digest, s.Servers, s.Members, s.Laptop)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// announceRun is the conductor's first step.
func (c *Crowd) announceRun(ctx context.Context) error {
	var h history
	if c.Layout.Data != "" {
		text, err := os.ReadFile(c.historyFile())
		if err == nil {
			err = json.Unmarshal(text, &h)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("read %s: %w", c.historyFile(), err)
		}
		if h.Runs > 0 && h.Shape != c.shape() {
			return fmt.Errorf("the network in %s has another size, seed, port or layout: use the same flags, or another folder", c.Layout.Data)
		}
	}
	c.run = run{h.Runs, time.Now()}
	return Post(ctx, c, "run", c.run)
}

// countRun records that the network is formed, and that this run's payments may be in it.
func (c *Crowd) countRun() error {
	if c.Layout.Data == "" {
		return nil
	}
	text, _ := json.Marshal(history{c.shape(), c.run.Number + 1}) // plain data
	return errors.Join(os.MkdirAll(c.Layout.Data, 0o700), secretfile.Write(c.historyFile(), string(text)))
}

// enter learns which run this is, and readies the part's folder.
func (p *Part) enter(ctx context.Context) (err error) {
	if p.run, err = Await[run](ctx, &p.Crowd, "run"); err != nil || p.Layout.Data == "" {
		return err
	}
	p.Env.Seed += p.run.Number << 32 // a seed that is used again must not repeat payments' ids
	p.Env.Dir = filepath.Join(p.Layout.Data, "crowd", p.ID.String())
	if p.run.Number > 0 {
		_, err := os.Stat(p.Env.Dir)
		return err
	}
	return errors.Join(os.RemoveAll(p.Env.Dir), os.MkdirAll(p.Env.Dir, 0o700)) // an earlier forming may have broken off
}

// findSeats takes the place of forming in a network that was kept.
func (p *Part) findSeats(ctx context.Context) error {
	for index, s := range p.Plan.Strands {
		seats := []invitation{{Node: s.Servers[0]}}
		for w := range waves {
			seats = append(seats, s.invitees(index, w)...)
		}
		for _, i := range seats {
			if node := p.Node(i.role(), i.Node); node != nil {
				p.Seats = append(p.Seats, &Seat{Node: node, Index: index, Member: i.Member, Rank: i.Rank})
			}
		}
	}
	if err := p.loadLightDevices(); err != nil {
		return err
	}
	return Each(ctx, p.Seats, func(_ context.Context, s *Seat) error { return s.find() })
}

// emptyLedgers has the founders undo the last run's payments, which would otherwise pile up on every replica.
func (p *Part) emptyLedgers(ctx context.Context) error {
	return Each(ctx, p.Seats, func(ctx context.Context, s *Seat) error {
		if !s.founder() {
			return nil
		}
		return p.persist(ctx, "empty the ledger of "+strandName(s.Index), func(ctx context.Context) error { return load.EmptyLedger(ctx, s.DB()) })
	})
}

// lightRecords holds the records of a part's light devices, by device and key.
type lightRecords map[int]map[string][]byte

func (p *Part) lightFile() string { return filepath.Join(p.Env.Dir, "light-devices") }

// saveLightDevices is called once the strands are formed, and again when no write is in doubt any more.
func (p *Part) saveLightDevices() error {
	if p.Layout.Data == "" {
		return nil
	}
	all := lightRecords{}
	for _, n := range p.Nodes {
		if n.Kind == Light {
			all[n.Number] = map[string][]byte{}
			_ = n.records.Scan(nil, []byte{0xff}, func(key, value []byte) bool { // memory never fails
				all[n.Number][string(key)] = value
				return true
			})
		}
	}
	file, err := os.Create(p.lightFile())
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(all), file.Close())
}

func (p *Part) loadLightDevices() error {
	if !slices.Contains(p.Plan.Kinds, Light) {
		return nil
	}
	file, err := os.Open(p.lightFile())
	if err != nil {
		return err
	}
	defer file.Close()
	var all lightRecords
	err = gob.NewDecoder(file).Decode(&all)
	for number, records := range all {
		batch := p.Node(Device, number).records.NewBatch()
		for key, value := range records {
			batch.Set([]byte(key), value)
		}
		err = errors.Join(err, batch.Commit(true))
	}
	return err
}
