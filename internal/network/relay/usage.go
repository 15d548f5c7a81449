package relay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/secretfile"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	usageFile = "usage.json"
	// Keys cost nothing to make, so only the heaviest are counted, and fewer still are written down.
	countedDevices = 100_000
	savedDevices   = 100
)

// Usage is what a relay has sent in one calendar month, by UTC.
type Usage struct {
	// Month has the form 2027-01.
	Month string `json:"month"`
	// Sent counts bytes, with the headers of their packets. Limit is the cap on that, or zero.
	Sent  int64 `json:"sent_bytes"`
	Limit int64 `json:"limit_bytes"`
	// Devices are the heaviest users, heaviest first.
	Devices []DeviceUsage `json:"devices"`
	// OtherMonths holds what was sent in each, so that a clock that is wrong for a while resets no count.
	OtherMonths map[string]int64 `json:"other_months"`
	Saved       time.Time        `json:"saved"`
}

// DeviceUsage counts the bytes that were forwarded from and to one device.
type DeviceUsage struct {
	Device string `json:"device"`
	Bytes  int64  `json:"bytes"`
}

// ReadUsage returns what the relay with that folder saved last. One that is running saves every few seconds.
func ReadUsage(dir string) (Usage, error) {
	u, path := Usage{OtherMonths: map[string]int64{}}, filepath.Join(dir, usageFile)
	if err := checkFolder(dir); err != nil {
		return u, err
	}
	text, err := secretfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return u, nil
	} else if err != nil {
		return u, err
	}
	if json.Unmarshal(text, &u) != nil || u.OtherMonths == nil {
		return u, fmt.Errorf("%s is damaged; delete it to count this month's traffic from zero", path)
	}
	return u, nil
}

// meter keeps a running relay's [Usage].
type meter struct {
	dir   string
	limit int64
	sent  atomic.Int64

	mu          sync.Mutex
	month       string
	otherMonths map[string]int64
	devices     map[ids.Device]int64
	// changed says that there is more to save than the answers to pings.
	changed bool
	savedAt time.Time
	write   func(path, text string) error
}

func openMeter(dir string, limit int64, now time.Time) (*meter, error) {
	u, err := ReadUsage(dir)
	if err != nil {
		return nil, err
	}
	m := &meter{dir: dir, limit: limit, month: u.Month, otherMonths: u.OtherMonths, devices: map[ids.Device]int64{}, write: secretfile.Write}
	m.sent.Store(u.Sent)
	for _, d := range u.Devices {
		if device, err := ids.ParseDevice(d.Device); err == nil {
			m.devices[device] = d.Bytes
		}
	}
	m.turnMonth(now)
	return m, nil
}

func (m *meter) overQuota() bool { return m.limit > 0 && m.sent.Load() >= m.limit }

// collect takes over what a connection has counted.
func (m *meter) collect(g *guest) {
	bytes := g.bytes.Swap(0)
	if bytes == 0 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.devices[g.Device] += bytes
	m.changed = true
}

func (m *meter) turnMonth(now time.Time) {
	month := now.UTC().Format("2006-01")
	if month == m.month {
		return
	}
	if sent := m.sent.Swap(m.otherMonths[month]); sent > 0 {
		m.otherMonths[m.month] = sent
	}
	delete(m.otherMonths, month)
	m.month, m.devices, m.changed = month, map[ids.Device]int64{}, true
}

// save writes the counts down if they have changed enough, or if it must. Only one call may run at a time.
func (m *meter) save(now time.Time, must bool) error {
	m.mu.Lock()
	// A relay that only answers pings spares its disk.
	if m.turnMonth(now); !must && !m.changed && now.Sub(m.savedAt) < timing.Rarely {
		m.mu.Unlock()
		return nil
	}
	u := Usage{Month: m.month, Sent: m.sent.Load(), Limit: m.limit, OtherMonths: maps.Clone(m.otherMonths), Saved: now.UTC().Truncate(time.Second)}
	all := make([]tally, 0, len(m.devices))
	for device, bytes := range m.devices {
		all = append(all, tally{device, bytes})
	}
	m.changed, m.savedAt = false, now
	write := m.write
	m.mu.Unlock()

	// Forwarding takes the lock at each goodbye, so the sorting is done without it.
	slices.SortFunc(all, func(a, b tally) int { return cmp.Compare(b.bytes, a.bytes) })
	m.forget(all[min(len(all), countedDevices):])
	for _, d := range all[:min(len(all), savedDevices)] {
		u.Devices = append(u.Devices, DeviceUsage{d.device.String(), d.bytes})
	}
	text, err := json.Marshal(u)
	if err != nil {
		return err
	}
	return write(filepath.Join(m.dir, usageFile), string(text))
}

type tally struct {
	device ids.Device
	bytes  int64
}

func (m *meter) forget(lightest []tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range lightest {
		delete(m.devices, d.device)
	}
}
