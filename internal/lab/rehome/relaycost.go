package rehome

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/mesh"
)

// costWindow is two of the devices' heartbeats.
const costWindow = 30 * time.Second

// RelayCost measures a relay process. Its devices are real network stacks with no node above them.
type RelayCost struct {
	Devices, CircuitsEach int
	// Extras reserve once those have been measured, and open no circuits.
	Extras int
}

// CostResult is a RelayCost's last line.
type CostResult struct {
	Reservations int `json:"reservations"`
	Circuits     int `json:"circuits"`
	// ReservationMs is the relay's processor time for each reservation, handshake included, in each fifth of the filling.
	ReservationMs []float64 `json:"reservation_ms"`
	CircuitMs     float64   `json:"circuit_ms"`
	// Idle is the full relay with nothing but pings.
	Idle rig.Cost `json:"idle"`
	// ExtraMs continues ReservationMs for each batch of extras, and Fullest is Idle with them all.
	ExtraMs []float64 `json:"extra_ms,omitempty"`
	Fullest rig.Cost  `json:"fullest,omitzero"`
	// DeviceKB is this process's memory for each device.
	DeviceKB    int64   `json:"device_kb"`
	LoadAverage float64 `json:"load_average"`
	rig.Verdict
}

type bareDevice struct {
	*mesh.Mesh
	id       ids.Device
	key      ed25519.PrivateKey
	peers    []ids.Device
	received *atomic.Int64 // by all the devices
}

func (d *bareDevice) Receive(ids.Device, link.Lane, []byte) { d.received.Add(1) }

// Run fills the relay, and leaves it idle.
func (c *RelayCost) Run(ctx context.Context, env rig.Env) (r CostResult, err error) {
	if encoded := os.Getenv(extrasVariable); encoded != "" {
		return r, holdExtras(ctx, env, encoded)
	}
	if c.Devices < max(5, 2*c.CircuitsEach+1) {
		return r, errors.New("too few devices")
	}
	pid, address, stop, err := startRelay(ctx, env, c.Devices+c.Extras)
	if err != nil {
		return r, err
	}
	defer stop()
	spentMs := func(since time.Duration, n int) float64 {
		return load.Ratio((rig.UsageOf(pid).CPU-since).Seconds()*1000, float64(n))
	}
	devices := c.ring(env)
	received := devices[0].received
	for fifth := range slices.Chunk(devices, (len(devices)+4)/5) {
		began := rig.UsageOf(pid).CPU
		if err := crowd.Each(ctx, fifth, func(ctx context.Context, d *bareDevice) error { return d.reserve(ctx, "127.0.0.1", address) }); err != nil {
			return r, err
		}
		r.Reservations, r.ReservationMs = r.Reservations+len(fifth), append(r.ReservationMs, spentMs(began, len(fifth)))
		log.Print(r.Reservations, " reservations")
	}
	began := rig.UsageOf(pid).CPU
	if err := crowd.Each(ctx, devices, func(ctx context.Context, d *bareDevice) error { return d.call(ctx, c.CircuitsEach) }); err != nil {
		return r, err
	}
	r.CircuitMs = spentMs(began, c.Devices*c.CircuitsEach)
	r.Idle, r.LoadAverage, r.DeviceKB = idleCost(ctx, pid), rig.LoadAverage(), rig.UsageOf(os.Getpid()).Memory/int64(c.Devices)/1000
	for _, d := range devices {
		r.Circuits += d.paths(c.CircuitsEach)
	}
	if want := c.Devices * c.CircuitsEach; r.Circuits != want || received.Load() < int64(want) {
		r.Violate("of %d circuits, %d are open and %d carried their message", want, r.Circuits, received.Load())
	}
	holding, release := context.WithCancel(ctx)
	defer release()
	for batch, left := 1, c.Extras; left > 0; batch, left = batch+1, left-extrasPerProcess {
		began, e := rig.UsageOf(pid).CPU, extras{address, batch, min(left, extrasPerProcess)}
		wait, err := e.start(holding, env)
		if err != nil {
			return r, err
		}
		defer func() { release(); _ = wait() }()
		r.Reservations, r.ExtraMs = r.Reservations+e.Count, append(r.ExtraMs, spentMs(began, e.Count))
		log.Print(r.Reservations, " reservations")
	}
	if c.Extras > 0 {
		r.Fullest = idleCost(ctx, pid)
	}
	return r, ctx.Err()
}

func idleCost(ctx context.Context, pid int) rig.Cost {
	load.SleepUntil(ctx, time.Now().Add(2*time.Second))
	meter := rig.Meter(pid)
	load.SleepUntil(ctx, time.Now().Add(costWindow))
	return meter()
}

func startRelay(ctx context.Context, env rig.Env, reservations int) (pid int, address string, stop func(), err error) {
	cmd := exec.CommandContext(ctx, env.Program, "relay", "--json", "--data", env.Dir, "--listen", "127.0.0.1:0", "--max-reservations", fmt.Sprint(reservations*2))
	cmd.SysProcAttr = rig.Tethered()
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return 0, "", nil, err
	}
	stop = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	var started struct{ Address string }
	if err := json.NewDecoder(output).Decode(&started); err != nil || started.Address == "" {
		stop()
		return 0, "", nil, errors.Join(errors.New("the relay did not start"), err)
	}
	return cmd.Process.Pid, started.Address, stop, nil
}

func bareDevices(random *rand.Rand, count int) (devices []*bareDevice) {
	received := new(atomic.Int64)
	for range count {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032x", random.Uint64()))
		devices = append(devices, &bareDevice{id: ids.DeviceOf(key), key: key, received: received})
	}
	return devices
}

// ring returns devices that each know those just after them, whom they will call, and those just before.
func (c *RelayCost) ring(env rig.Env) []*bareDevice {
	devices := bareDevices(env.Random(0), c.Devices)
	for i, d := range devices {
		for _, direction := range []int{1, -1} {
			for step := 1; step <= c.CircuitsEach; step++ {
				d.peers = append(d.peers, devices[(i+direction*step+len(devices))%len(devices)].id)
			}
		}
	}
	return devices
}

func (d *bareDevice) reserve(ctx context.Context, host, relay string) (err error) {
	if d.Mesh, err = mesh.New(d.key, d, mesh.Options{Listen: host + ":0", RelayedOnly: true}); err != nil {
		return err
	}
	// Storage keeps its idle circuits open.
	d.SetCircle(ids.Strand{1}, link.Circle{Relays: []string{relay}, Peers: d.peers, Storage: true})
	if err := await(ctx, "a reservation", func() bool { return d.Relays(ids.Strand{})[0].Reserved }); err != nil {
		return fmt.Errorf("%w: %+v", err, d.Relays(ids.Strand{}))
	}
	return nil
}

func (d *bareDevice) call(ctx context.Context, circuits int) error {
	for _, peer := range d.peers[:circuits] {
		d.Send(peer, link.Message{Lane: link.Early, Data: nil})
	}
	return await(ctx, "circuits", func() bool { return d.paths(circuits) == circuits })
}

func (d *bareDevice) paths(circuits int) (open int) {
	for _, peer := range d.peers[:circuits] {
		if d.Path(peer).Kind == link.Relayed {
			open++
		}
	}
	return open
}

func await(ctx context.Context, what string, holds func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, promise)
	defer cancel()
	if !until(ctx, holds) {
		return fmt.Errorf("waiting for %s: %w", what, ctx.Err())
	}
	return nil
}
