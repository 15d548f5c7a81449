package netlab

import (
	"cmp"
	"fmt"
	"time"
)

// Link is a host's connection to the rest of the lab. A packet crosses its sender's link and its receiver's.
type Link struct {
	// Delay is added each way.
	Delay time.Duration
	// Wander is the most that is added to that, each way, in steps and drifts.
	Wander time.Duration
	// Loss is the share of packets dropped each way, from 0 to 1.
	Loss float64
	// LargeLoss replaces it, if it is higher, for packets of over [LargePacket] bytes.
	LargeLoss float64
	// Up and Down cap what the host sends and receives. Zero is no cap.
	Up, Down Rate
	// Buffer is how much a cap queues before it drops packets. The default is a home router's.
	Buffer time.Duration
	// Cellular says that devices which share a host don't share its caps or its wander: see [Host.Share].
	Cellular bool
	// MTU, unless zero, is the size above which packets vanish, as they do in a tunnel that sends no ICMP.
	MTU int
}

func (l Link) buffer() time.Duration { return cmp.Or(l.Buffer, 50*time.Millisecond) }

// LargePacket is more than a ping, a probe or an acknowledgement takes, with its IP header.
const LargePacket = 400

func (l Link) lossOf(packet []byte) float64 {
	if len(packet) > LargePacket {
		return max(l.Loss, l.LargeLoss)
	}
	return l.Loss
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
	LTE       = Profile{"lte", Link{
		Delay: 32500 * time.Microsecond, Wander: 12500 * time.Microsecond, Loss: 0.01,
		Down: 30 * Mbit, Up: 5 * Mbit, Buffer: time.Second, Cellular: true,
	}, Broadband.Storage}
	ThreeG = Profile{"3g", Link{
		Delay: 100 * time.Millisecond, Wander: 100 * time.Millisecond, Loss: 0.04,
		Down: 2 * Mbit, Up: Mbit / 2, Buffer: 2 * time.Second, Cellular: true,
	}, Broadband.Storage}
)

// Link returns the link for the role "device", "storage" or "relay".
func (p Profile) Link(role string) Link {
	return map[string]Link{"device": p.Device, "storage": p.Storage, "host": p.Storage}[role]
}

// Floor is the least that a relayed commit takes: a round trip to the leader, and one from there to a follower.
func (p Profile) Floor() time.Duration {
	return 2*(p.Device.Delay+p.Storage.Delay) + 4*p.Storage.Delay
}

// Set selects a profile by name, so that a *Profile can be a command-line flag.
func (p *Profile) Set(name string) error {
	for _, known := range []Profile{Loopback, Broadband, Mobile, LTE, ThreeG} {
		if known.Name == name {
			*p = known
			return nil
		}
	}
	return fmt.Errorf("no profile %q: use %s", name, p.Type())
}

func (p Profile) String() string { return p.Name }

// Type names the flag's value in help texts.
func (Profile) Type() string { return "loopback|broadband|mobile|lte|3g" }
