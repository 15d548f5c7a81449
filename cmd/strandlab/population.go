package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/strandline/strandline/internal/lab/crowd"
	"github.com/strandline/strandline/internal/lab/load"
)

const (
	leastMembers, mostMembers = 3, 60
	// sizeTail makes strands' sizes a Pareto distribution with a mean of about 5.5.
	sizeTail = 2.0
)

// population is the size of a whole network.
type population struct {
	members, devices, strands, servers int
	rate, busiest                      float64
}

// plan deals devices to members, and members and servers to strands. The largest strands come first.
func (p population) plan(random *rand.Rand) crowd.Plan {
	plan := crowd.Plan{Servers: p.servers, Devices: p.devices, Settled: true}
	devicesOf := make([][]int, p.members)
	for device := range p.devices {
		member := device
		if device >= p.members {
			member = random.IntN(p.members)
		}
		devicesOf[member] = append(devicesOf[member], device)
	}

	var deck []int // everyone is in one strand before anyone is in two
	for index := range p.strands {
		size := min(int(leastMembers*math.Pow(float64(p.strands)/float64(index+1), 1/sizeTail)), mostMembers, p.members)
		if index == 0 {
			size = min(mostMembers, p.members)
		}
		if len(deck) < size {
			deck = random.Perm(p.members)
		}
		s := crowd.Strand{Servers: p.serversOf(index), Economy: load.Economy{Accounts: size, Members: size}}
		for _, member := range deck[:size] {
			s.Members = append(s.Members, devicesOf[member])
		}
		deck, plan.Strands = deck[size:], append(plan.Strands, s)
	}
	return plan
}

// serversOf spreads founders evenly, and over time pairs every server with every other.
func (p population) serversOf(strand int) []int {
	servers := []int{strand % p.servers}
	for random := rand.New(rand.NewPCG(0, uint64(strand))); len(servers) < min(3, p.servers); {
		if server := random.IntN(p.servers); !slices.Contains(servers, server) {
			servers = append(servers, server)
		}
	}
	return servers
}

// rates gives each strand's payments a second. They fall from the busiest by the power law that gives the total.
func (p population) rates() []float64 {
	const steps = 1e4 // a unit of the exponent
	rates := make([]float64, p.strands)
	fill := func(step int) (total float64) {
		for i := range rates {
			rates[i] = p.busiest * math.Pow(float64(i+1), -float64(step)/steps)
			total += rates[i]
		}
		return total
	}
	fill(sort.Search(10*steps, func(step int) bool { return fill(step) <= p.rate }))
	return rates
}

// sizes makes one strand in a hundred large: the nth has an n²th of the largest size, and each run rewrites at least a megabyte.
// The largest have few members, since every replica needs the disk.
func (p population) sizes(largestMB int) growth {
	const stride = 10
	g := growth{}
	for n, index := 1, p.strands/stride; index > 0; n, index = n+1, index-stride {
		g[index] = spurt{leastMB: largestMB / (n * n), freshMB: 1}
	}
	return g
}
