package crowd

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/strandline/strandline/internal/lab/netlab"
	"github.com/strandline/strandline/internal/lab/rig"
)

// Role is the kind of nodes that a part holds.
type Role string

// The roles.
const (
	Relay   Role = "relay"
	Storage Role = "storage"
	Device  Role = "device"
)

var roles = []Role{Relay, Storage, Device}

// nodesPerPart keeps a process within 20,000 open files: a node has ten, and more for each strand.
const nodesPerPart = 500

// Layout spreads a plan over processes and machines. A role's nodes are dealt to its parts in turn.
type Layout struct {
	// Each relay is a part. Zero StorageParts or DeviceParts is set by Fit.
	Relays, StorageParts, DeviceParts int
	// The first Apart devices have further parts to themselves, so that they don't wait for a crowd's goroutines.
	// There is one on each of ApartMachines, or else just one.
	Apart         int
	ApartMachines []string

	// Profile applies on one machine, where each part then has its own NAT and link. Loopback needs no root.
	Profile netlab.Profile
	// DeviceNAT is shared by the devices of a part. The default, and every server's, is a cone.
	DeviceNAT netlab.NAT
	// Cap is the uplink of each relay and storage part, from Conductor.CapLinks on.
	Cap            netlab.Rate
	CapsOnlyRelays bool
	// FormsFast puts the Profile off too, until Conductor.CapLinks.
	FormsFast bool
	// DirectStorage lets servers use direct paths, and DirectDevices devices. Otherwise all traffic is relayed.
	DirectStorage, DirectDevices bool

	// The machines of each role, or none for this machine alone. The first relay machine also conducts.
	RelayMachines, StorageMachines, DeviceMachines []string
	// Self is this machine's name in those lists.
	Self string
	// Port is the board's. Relays take the ones after it.
	Port int
	// Data, if set, is a folder in which the network is kept, so that only the first run there has to form it.
	Data string
	// DeviceBytes, if set, is the room that the devices' folders need. On one machine they are then kept in memory, unless the
	// network is kept or they don't fit. Each real device has a disk to itself, and thousands on one delay the servers' syncs too.
	DeviceBytes int64
	// ServerMB, if set, is the memory that each storage part believes it has.
	ServerMB uint
	// RelayCores and ServerCores are the cores that each relay and storage part gets from Part.TakeCores. Zero leaves it all.
	RelayCores, ServerCores int
	// DeviceThreads, if set, is how many cores a part of devices can use at once, on one machine.
	DeviceThreads int
	// DeviceGarbage, if set, is the percentage by which their heaps may outgrow what is alive, once the strands are formed.
	DeviceGarbage int
	// Profiles is a folder in which the first part of each role saves profiles as it goes, and the conductor each stage's waits.
	Profiles string
}

// AddFlags lets the command line change a layout.
func (l *Layout) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&l.Relays, "relays", l.Relays, "relays, each a process")
	flags.IntVar(&l.StorageParts, "storage-processes", l.StorageParts, "processes for the storage servers (0: as needed)")
	flags.IntVar(&l.DeviceParts, "device-processes", l.DeviceParts, "processes for the devices (0: as needed)")
	flags.UintVar(&l.ServerMB, "server-mb", l.ServerMB, "the limit of memory for each process of servers (0: the machine's)")
	flags.Var(&l.Profile, "profile", "the links' delay and loss on one machine; only loopback runs without root")
	flags.BoolVar(&l.DirectStorage, "direct-storage", l.DirectStorage, "allow storage servers direct paths")
	flags.BoolVar(&l.DirectDevices, "direct-devices", l.DirectDevices, "allow devices direct paths")
	flags.StringSliceVar(&l.RelayMachines, "relay-machines", nil, "machines for the relays; run this same command on every machine")
	flags.StringSliceVar(&l.StorageMachines, "storage-machines", nil, "machines for the storage servers")
	flags.StringSliceVar(&l.DeviceMachines, "device-machines", nil, "machines for the devices")
	flags.StringVar(&l.Self, "self", "", "which of those machines this is")
	flags.StringVar(&l.Profiles, "cpu-profiles", "", "a folder for CPU, heap, lock and goroutine profiles of one process of each role")
	flags.IntVar(&l.Port, "port", 7400, "the first of the ports used on the relay machines")
}

// Fit chooses the numbers of parts that were left at zero.
func (l Layout) Fit(plan Plan) Layout {
	if l.StorageParts == 0 {
		l.StorageParts = min(plan.Servers, max(len(l.StorageMachines), 3))
	}
	if l.DeviceParts == 0 {
		machines := max(len(l.DeviceMachines), 1)
		l.DeviceParts = machines * max((plan.Devices-l.Apart+machines*nodesPerPart-1)/(machines*nodesPerPart), 1)
	}
	return l
}

// Spread reports whether the run uses several machines, whose own network then sets the delays.
func (l Layout) Spread() bool { return len(l.machines()) > 0 }

// Network names the network for a result.
func (l Layout) Network() string {
	if l.Spread() {
		return fmt.Sprint(len(l.machines()), " machines")
	}
	return l.Profile.Name
}

func (l Layout) check() error {
	switch {
	case min(l.Relays, l.StorageParts, l.DeviceParts) < 1:
		return errors.New("a run needs at least one relay, one storage process and one device process")
	case !l.Spread():
		return nil
	case min(len(l.RelayMachines), len(l.StorageMachines), len(l.DeviceMachines)) == 0:
		return errors.New("give --relay-machines, --storage-machines and --device-machines together")
	case !slices.Contains(l.machines(), l.Self):
		return errors.New("--self must be one of the machines")
	}
	return nil
}

func (l Layout) machines() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.RelayMachines, l.StorageMachines, l.DeviceMachines, l.ApartMachines))))
}

func (l Layout) otherMachines() []string {
	return slices.DeleteFunc(l.machines(), func(name string) bool { return name == l.Self })
}

func (l Layout) inLab() bool { return !l.Spread() && l.Profile != netlab.Loopback }

// listen is every node's own address.
func (l Layout) listen() string {
	if l.Spread() || l.inLab() {
		return ""
	}
	return "127.0.0.1:0"
}

func (l Layout) conducts() bool { return !l.Spread() || l.Self == l.RelayMachines[0] }

// boardAddress is a file on one machine, since that is reachable from every network namespace.
func (l Layout) boardAddress(env rig.Env) endpoint {
	if l.Spread() {
		return endpoint{"tcp", net.JoinHostPort(l.RelayMachines[0], strconv.Itoa(l.Port))}
	}
	return endpoint{"unix", filepath.Join(env.Dir, "board")}
}

// PartID names a part.
type PartID struct {
	Role  Role
	Index int
}

func (id PartID) String() string { return fmt.Sprint(id.Role, "-", id.Index) }

// Parts lists the parts that have any of the roles.
func (l Layout) Parts(roles ...Role) (ids []PartID) {
	for _, role := range roles {
		for i := range l.count(role) {
			ids = append(ids, PartID{role, i})
		}
	}
	return ids
}

func (l Layout) count(role Role) int {
	switch role {
	case Relay:
		return l.Relays
	case Storage:
		return l.StorageParts
	default:
		return l.DeviceParts + l.apartParts()
	}
}

func (l Layout) apartParts() int { return min(l.Apart, max(len(l.ApartMachines), 1)) }

// PartOf returns the part that holds a server or device.
func (l Layout) PartOf(role Role, node int) PartID {
	switch {
	case role != Device:
		return PartID{role, node % l.count(role)}
	case node < l.Apart:
		return PartID{role, l.DeviceParts + node%l.apartParts()}
	default:
		return PartID{role, node % l.DeviceParts}
	}
}

// runsHere reports whether a part belongs on this machine.
func (l Layout) runsHere(id PartID) bool {
	machines := map[Role][]string{Relay: l.RelayMachines, Storage: l.StorageMachines, Device: l.DeviceMachines}[id.Role]
	if id.Role == Device && id.Index >= l.DeviceParts && len(l.ApartMachines) > 0 {
		machines = l.ApartMachines
	}
	return len(machines) == 0 || machines[id.Index%len(machines)] == l.Self
}
