package crowd

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// ticketVariable marks a process as a part.
const ticketVariable = "STRANDLAB_PART"

// ticket is all that a part learns from its parent, besides the command line.
type ticket struct {
	ID    PartID
	Board endpoint
	// Listen is a relay's address.
	Listen string
}

// machine runs the parts that belong on this machine.
type machine struct {
	Crowd
	lab     *netlab.Lab // nil on loopback and on several machines
	kill    context.CancelFunc
	running sync.WaitGroup
	// inMemory holds the devices' folders, if they are not in the run's.
	inMemory rig.Env
}

// startMachine returns a machine to stop, even beside an error.
func startMachine(ctx context.Context, c Crowd, board endpoint) (m *machine, err error) {
	m = &machine{Crowd: c}
	ctx, m.kill = context.WithCancel(ctx)
	if c.Layout.inLab() {
		if m.lab, err = netlab.New(c.Env.Seed); err != nil {
			return m, err
		}
	}
	if err := m.findRoomForDevices(); err != nil {
		return m, err
	}
	for _, id := range c.Layout.Parts(roles...) {
		if c.Layout.runsHere(id) {
			if err := m.start(ctx, ticket{ID: id, Board: board}); err != nil {
				return m, fmt.Errorf("start %s: %w", id, err)
			}
		}
	}
	m.running.Go(func() { _ = m.postCores(ctx) }) // this fails only if the run has
	return m, nil
}

func (m *machine) findRoomForDevices() (err error) {
	if m.Layout.DeviceBytes == 0 || m.Layout.Data != "" || m.Layout.Spread() {
		return nil
	}
	folder := rig.MemoryFolder(m.Layout.DeviceBytes)
	if folder == "" {
		log.Printf("the devices share one disk, since %d MB don't fit in memory: expect longer waits", m.Layout.DeviceBytes/1e6)
		return nil
	}
	m.inMemory.Dir, err = os.MkdirTemp(folder, "strandlab-devices-")
	return err
}

func (m *machine) stop() {
	m.kill()
	m.running.Wait()
	if m.inMemory.Dir != "" {
		m.inMemory.Finish(false)
	}
	if m.lab != nil {
		_ = m.lab.Close()
	}
}

// start runs this program again, with the same command line, as one part.
func (m *machine) start(ctx context.Context, t ticket) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	dir := m.Env.Dir
	if t.ID.Role == Device {
		dir = cmp.Or(m.inMemory.Dir, dir)
	}
	command := slices.Concat([]string{program}, os.Args[1:], []string{"--dir", dir, "--program", m.Env.Program})
	host, err := m.place(&t)
	if err != nil {
		return err
	}
	if host != nil {
		command = host.Wrap(command...)
	}
	output, err := os.Create(filepath.Join(m.Env.Dir, t.ID.String()+".log"))
	if err != nil {
		return err
	}
	defer output.Close()
	encoded, err := json.Marshal(t)
	if err != nil {
		return err
	}

	ctx, kill := context.WithCancel(ctx)
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Env = append(os.Environ(), ticketVariable+"="+string(encoded))
	if m.Layout.Spread() && t.ID.Role != Relay {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", m.shareOfCores()))
	} else if m.Layout.DeviceThreads > 0 && t.ID.Role == Device {
		cmd.Env = append(cmd.Env, fmt.Sprint("GOMAXPROCS=", m.Layout.DeviceThreads))
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, rig.Tethered()
	if err := cmd.Start(); err != nil {
		kill()
		return err
	}
	m.running.Go(func() {
		if err := cmd.Wait(); err != nil && ctx.Err() == nil {
			m.board.fail(fmt.Errorf("%s ended with %w; see %s", t.ID, err, output.Name()))
		}
	})
	m.running.Go(func() { m.awaitOutages(ctx, t.ID, host, cmd.Process, kill) })
	if host != nil {
		m.running.Go(func() { m.awaitCap(ctx, t.ID, host) })
	}
	return nil
}

// shareOfCores is what a container's limit would give each part. With a thread for every core, one part's garbage
// collection takes the whole machine from the others.
func (m *machine) shareOfCores() int {
	parts := len(slices.DeleteFunc(m.Layout.Parts(roles...), func(id PartID) bool { return !m.Layout.runsHere(id) }))
	return max((runtime.NumCPU()+parts-1)/parts, 2)
}

// place gives a part its host, if there is a lab, and its address.
func (m *machine) place(t *ticket) (*netlab.Host, error) {
	port := strconv.Itoa(m.Layout.Port + 1 + t.ID.Index)
	switch {
	case m.Layout.Spread():
		t.Listen = net.JoinHostPort(m.Layout.Self, port)
		return nil, nil
	case m.lab == nil && m.Layout.Data != "":
		t.Listen = net.JoinHostPort("127.0.0.1", port)
		return nil, nil
	case m.lab == nil:
		t.Listen = "127.0.0.1:0"
		return nil, nil
	}
	nat := netlab.Cone
	switch t.ID.Role {
	case Relay:
		nat = netlab.None
	case Device:
		nat = cmp.Or(m.Layout.DeviceNAT, nat)
	}
	link := m.Layout.Profile.Link(string(t.ID.Role))
	if m.Layout.FormsFast {
		link = netlab.Link{}
	}
	host, err := m.lab.AddHost(t.ID.String(), nat, link)
	if err == nil {
		host.Share()
		t.Listen = net.JoinHostPort(host.Public().String(), port)
	}
	return host, err
}

func (m *machine) awaitCap(ctx context.Context, id PartID, host *netlab.Host) {
	if _, err := Await[bool](ctx, &m.Crowd, "cap"); err == nil {
		link := m.Layout.Profile.Link(string(id.Role))
		if id.Role == Relay || id.Role == Storage && !m.Layout.CapsOnlyRelays {
			link.Up = m.Layout.Cap
		}
		if err := host.SetLink(link); err != nil {
			m.board.fail(err)
		}
	}
}
