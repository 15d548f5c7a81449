package netlab

import (
	"fmt"
	"sync"
	"time"
)

// Link is a host's connection to the rest of the lab. A packet crosses its sender's link and its receiver's.
type Link struct {
	// Delay is added each way.
	Delay time.Duration
	// Loss is the share of packets dropped each way, from 0 to 1.
	Loss float64
	// Up and Down cap what the host sends and receives. Zero is no cap.
	Up, Down Rate
	// MTU, unless zero, is the size above which packets vanish, as they do in a tunnel that sends no ICMP.
	MTU int
}

func (l Link) carries(packet []byte) bool { return l.MTU == 0 || len(packet) <= l.MTU }

// Rate is in bits a second.
type Rate int64

// Mbit is a million bits a second.
const Mbit Rate = 1e6

// Profile gives the links of devices and storage members. Relays sit in the core, with the zero Link.
type Profile struct {
	Name            string
	Device, Storage Link
}

// The profiles.
var (
	Loopback  = Profile{Name: "loopback"}
	Broadband = Profile{"broadband", Link{Delay: 20 * time.Millisecond}, Link{Delay: 10 * time.Millisecond}}
	Mobile    = Profile{"mobile", Link{Delay: 40 * time.Millisecond, Loss: 0.01}, Link{Delay: 15 * time.Millisecond}}
)

// Link returns the link for the role "device", "storage" or "relay".
func (p Profile) Link(role string) Link {
	return map[string]Link{"device": p.Device, "storage": p.Storage}[role]
}

// Floor is the least that a relayed commit takes: a round trip to the leader, and one from there to a follower.
func (p Profile) Floor() time.Duration {
	return 2*(p.Device.Delay+p.Storage.Delay) + 4*p.Storage.Delay
}

// Set selects a profile by name, so that a *Profile can be a command-line flag.
func (p *Profile) Set(name string) error {
	for _, known := range []Profile{Loopback, Broadband, Mobile} {
		if known.Name == name {
			*p = known
			return nil
		}
	}
	return fmt.Errorf("no profile %q: use loopback, broadband or mobile", name)
}

func (p Profile) String() string { return p.Name }

// Type names the flag's value in help texts.
func (Profile) Type() string { return "loopback|broadband|mobile" }

// bufferTime is how much a capped link queues before it drops packets, as a home router does.
const bufferTime = 50 * time.Millisecond

// bottleneck is the queue in front of one direction of a link.
type bottleneck struct {
	mu   sync.Mutex
	free time.Duration // when the last queued packet has left
}

// admit returns when a packet that arrives now has left, or false if the queue is full.
func (b *bottleneck) admit(now time.Duration, bytes int, rate Rate) (time.Duration, bool) {
	if rate == 0 {
		return now, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.free-now > bufferTime {
		return 0, false
	}
	b.free = max(b.free, now) + time.Duration(bytes)*8*time.Second/time.Duration(rate)
	return b.free, true
}
