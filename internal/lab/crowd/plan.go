package crowd

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/strandline/strandline/internal/lab/load"
)

// Plan says which nodes exist and which strands they share. It must follow from the command line alone.
type Plan struct {
	// Servers and Devices count the nodes, which are numbered from 0.
	Servers, Devices int
	Strands          []Strand
	// Kinds is by device. If it is nil, all are Suspending.
	Kinds []Kind
	// Settled starts every replica up to date. Otherwise a device wakes to the joins of all who came after it,
	// which in a real network are spread over years.
	Settled bool
	// Tables are made in every strand, besides its economy's.
	Tables []load.Statement
	// Varied gives every other strand some tables of its own, so that no schema is shared by all.
	Varied bool
	// Weigh, if set, gives a relay's weight in the strands that a server founds.
	Weigh func(server, relay int) int
}

// Strand is one strand of a plan, known by its index there.
type Strand struct {
	// Servers store it. The first founds it.
	Servers []int
	// Members lists each member's devices.
	Members [][]int
	Economy load.Economy
	// Laptop makes the first member's first device a voter too.
	Laptop bool
	// Grows says that the script makes it large, so that even a Settled plan leaves its devices behind.
	Grows bool
}

func (s Strand) voters() int {
	if s.Laptop {
		return len(s.Servers) + 1
	}
	return len(s.Servers)
}

// schema makes a strand's tables and accounts.
func (p Plan) schema(index int) []load.Statement {
	schema := append(p.Strands[index].Economy.Schema(), p.Tables...)
	if random := rand.New(rand.NewPCG(1, uint64(index))); p.Varied && random.IntN(2) == 0 {
		return append(load.OwnTables(random), schema...)
	}
	return schema
}

// AddDevices adds devices to the plan, and returns their numbers.
func (p *Plan) AddDevices(count int) []int { return take(&p.Devices, count) }

// AddServers adds storage servers to the plan, and returns their numbers.
func (p *Plan) AddServers(count int) []int { return take(&p.Servers, count) }

// AddStrand adds a strand in which each of the devices is a member, and returns its index.
func (p *Plan) AddStrand(servers, devices []int) int {
	p.Strands = append(p.Strands, Strand{
		Servers: servers,
		Members: slices.Collect(slices.Chunk(devices, 1)),
		Economy: load.Economy{Accounts: max(len(devices)*3/2, 3), Members: len(devices)},
	})
	return len(p.Strands) - 1
}

func take(next *int, count int) []int {
	numbers := make([]int, count)
	for i := range numbers {
		numbers[i] = *next + i
	}
	*next += count
	return numbers
}

func strandName(index int) string { return fmt.Sprint("strand-", index) }
