// Package link is what a node asks of the network. Package mesh provides it over relays and direct paths,
// and simulations provide it in memory.
package link

import (
	"context"
	"crypto/ed25519"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
)

// MaxMessage is the size of the largest message in bytes.
const MaxMessage = 72 << 20

// DirectAfter is how many messages two devices exchange through a relay before they try for a direct path.
// It spares a phone that wakes for one payment that work.
const DirectAfter = 12

// Lane says how a message travels. Steady and Bulk each keep the order of each flow. A small Early or Urgent message doesn't wait
// for one that was lost.
type Lane uint8

const (
	// Early is like Urgent, but may ride in a handshake's first flight, where a relay can replay it.
	Early Lane = iota
	// Urgent is for small messages that someone is waiting on. They overtake the other lanes.
	Urgent
	// Steady is for log entries and other live messages that may be large.
	Steady
	// Bulk is for catch-up. It yields to everything else.
	Bulk
)

// Message is what a device sends.
type Message struct {
	Lane Lane
	// Data must not be changed once it has been sent.
	Data []byte
	// Deadline, unless zero, is when the message becomes useless. The network stops trying then.
	Deadline time.Time
	// Key, unless zero, makes the message replace one with the same key, peer and lane that has yet to leave.
	Key uint64
	// Flow is [FlowOf] a strand, or zero. The flows that wait for one peer get equal shares of the lane.
	Flow uint64
	// Unhurried says that nobody is waiting for the message. It leaves at once, but its acknowledgement may wait
	// some seconds to share a packet, and so may its resending.
	Unhurried bool
	// MayWait lets a Steady message stay for up to [timing.RideWait], until another leaves for the same peer.
	MayWait bool
	// Reply says that the message answers one that has just come, and that the sender expects nothing back. If it is lost
	// the peer's own resend shows that, so its acknowledgement may wait some seconds to share a packet.
	Reply bool
	// Letter says that the message is a courier's, or answers one, so that it may go in a visit and need no session.
	// It is then sent again only by [Network.Repeat]. Spare says that another voter's would do as well, so that it needs no echo.
	Letter, Spare bool
	// Awaited, unless nil, says of an early message whether anybody still waits for its answer. Once nobody does, the network
	// gives it up if the peer proves absent, silent or busy.
	Awaited *atomic.Bool
	// Stems, unless nil, lists in order the parts of the data that later messages to this voter will repeat.
	Stems func(data []byte, each func(from, to int))
}

// IsAwaited reports whether anybody may still wait for the message's answer.
func (m *Message) IsAwaited() bool { return m.Awaited == nil || m.Awaited.Load() }

// FlowOf returns the flow for a strand's messages in a lane. Only Steady has queues long enough to need any.
func FlowOf(strand ids.Strand, lane Lane) uint64 {
	if lane != Steady {
		return 0
	}
	return maphash.Comparable(flowSeed, strand) | 1
}

var flowSeed = maphash.MakeSeed()

// Circle is the part of the network that one strand uses.
type Circle struct {
	// Relays are addresses as a relay prints them, with pass and weight.
	Relays []string
	// Peers may learn this device's addresses and send it large messages.
	Peers []ids.Device
	// Stores are the strand's voters. Relays put their packets to this device first.
	Stores []ids.Device
	// Unproven are those of the peers that only claim to store the strand. They are sought as voters are, but learn no address.
	Unproven []ids.Device
	// Storage asks for a standby reservation, for spare ones at the other relays, and for idle paths to other storage to be kept open.
	Storage bool
	// AwaitsCalls says that the device waits for news without asking, so it must stay reachable though a relay dies.
	// It asks for a standby reservation, and for quick keepalives while there is none.
	AwaitsCalls bool
	// Lost says that too few of the voters answer, so that they are worth seeking at every relay.
	Lost bool
	// Former says that the strand has given these relays up, so that their state is no concern of the user's.
	Former bool
}

// Handler receives what the network delivers. Its methods are called concurrently and must not block.
type Handler interface {
	// Receive takes ownership of a message from an authenticated device, which may be a stranger.
	Receive(from ids.Device, lane Lane, message []byte)
	// Displaced says that a relay has given this device's reservation to another connection with its key.
	// It must not call the network.
	Displaced()
}

// The kinds of [Path].
const (
	Direct  = "direct"
	Relayed = "relayed"
	// Forwarded is through one of the strand's voters.
	Forwarded = "forwarded"
	NoPath    = "none"
)

// Path describes how a peer is reached.
type Path struct {
	Kind string `json:"kind"`
	// Via is the relay's or the peer's address, without any pass, or the device that forwards.
	Via       string        `json:"via,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// Problem says in plain words why the last attempt failed.
	Problem string `json:"problem,omitempty"`
	// Offline says that the problem was no silence: the peer's relays answered that it is not there.
	Offline bool `json:"-"`
	// MayBeTurnedAway says that one of them has been turning devices away, so that an Offline peer may well be running.
	MayBeTurnedAway bool `json:"-"`
	// DroppedAt is when the messages for the peer were last given up, or the zero time.
	DroppedAt time.Time `json:"-"`
	// Level is that of the peer's program, if it has been heard.
	Level level.Level `json:"level,omitempty"`
	// LastHeard is [Network.Heard]. Only a status has it.
	LastHeard time.Time `json:"last_heard,omitzero"`
	// OtherVersion, unless zero, is the version of the protocol that the peer speaks and this device doesn't.
	// It is not authenticated, so it is only for explaining.
	OtherVersion uint8 `json:"other_version,omitempty"`
}

// SlowRelayError is the failure of a question to a relay that has lately been heard.
type SlowRelayError struct{ Cause error }

func (e SlowRelayError) Error() string { return e.Cause.Error() }
func (e SlowRelayError) Unwrap() error { return e.Cause }

// RelayState describes this device's standing with one relay.
type RelayState struct {
	// Address has no pass.
	Address  string `json:"address"`
	Reserved bool   `json:"reserved"`
	// Crowded says that the relay works, but has just made this device wait its turn.
	Crowded   bool          `json:"crowded,omitempty"`
	RoundTrip time.Duration `json:"round_trip_ns,omitempty"`
	// TimedAt is when that round trip ended. A relay that carries much is timed every second.
	TimedAt time.Time `json:"-"`
	// Total counts the packets to and from the relay, except while another is sounder. So its losses are those of the
	// device's own link, as far as can be told.
	Total Count `json:"-"`
	// Problem says in plain words why the last attempt failed.
	Problem string `json:"problem,omitempty"`
	// Displaced says that another running copy of this device has its place at the relay.
	Displaced bool `json:"-"`
	// Replacement is a whole address, with its pass, to list in place of this one. Either the relay has named it as its
	// successor, or it has refused the listed pass and taken this one at the same host.
	Replacement string `json:"-"`
	// Working is the whole address, without its weight, at which the relay is working for this device, if it is.
	Working string `json:"-"`
	// Time is what the relay's clock says by now, to the second. It is zero until the relay has answered.
	Time time.Time `json:"-"`
	// TimeLapsed says that it is zero only because the machine has slept since, and that the relay is being asked again.
	TimeLapsed bool `json:"-"`
}

// Way is how a kind of device reaches relays.
type Way uint8

const (
	// AnyWay is UDP, or TCP if that fails.
	AnyWay Way = iota
	// OnlyTCP is that of a device whose network blocks UDP.
	OnlyTCP
	// OnlyWeb is a browser's.
	OnlyWeb
)

// Network carries messages between devices, encrypted end to end.
type Network interface {
	// Loop returns the device's loop. What is sent during one of its turns leaves together, at the end.
	Loop() *loop.Loop
	// Send queues a message without blocking, and opens a path if there is none.
	// It may be lost, but outside the Early lane it is delivered at most once.
	// A device in no circle can be answered for as long as the path that it opened lasts.
	Send(to ids.Device, m Message)
	// Repeat follows up the letters to a peer, whose answer is overdue. It does nothing to a session, which resends by itself.
	Repeat(to ids.Device)
	// Unsent returns how many bytes of a lane's messages to a peer have yet to leave. It takes no lock.
	Unsent(to ids.Device, lane Lane) int
	// UnsentOf is Unsent for one strand's messages in the Steady lane.
	UnsentOf(to ids.Device, strand ids.Strand) int
	// Delivering reports whether any message of a lane to a peer has neither been acknowledged nor given up.
	Delivering(to ids.Device, lane Lane) bool
	// Estimate describes the route to a peer, from all packets but bulk. It outlasts sleep.
	// Like Delay, Heard, GaveUp, BusyUntil and Level, it takes no lock.
	Estimate(peer ids.Device) Estimate
	// Delay returns just that estimate's round trip, which is zero if it is not known.
	Delay(peer ids.Device) time.Duration
	// Heard returns when a packet last came from a peer, or the zero time.
	Heard(peer ids.Device) time.Time
	// GaveUp reports whether the messages for a peer have been given up since then.
	GaveUp(peer ids.Device) bool
	// BusyUntil returns until when a peer's silence means that it, or the relay to it, is busy. A relay could make that up.
	BusyUntil(peer ids.Device) time.Time
	// BulkFrom counts the bytes that have come from a peer in the Bulk lane, those of unfinished messages included.
	BulkFrom(peer ids.Device) int64
	// Level returns this device's own level, or the one in the handshake of the session by which a peer was last heard.
	Level(device ids.Device) level.Level
	// Spread moves a relayed session with a server to one of that server's relays, by number. Devices that are given
	// consecutive numbers end up at different relays. It may be called as often as is convenient.
	Spread(server ids.Device, way int)

	// SetCircle starts or changes a strand's use of the network; DropCircle ends it. Neither blocks.
	// The network keeps the circle's lists of devices, so the caller must not change them.
	SetCircle(strand ids.Strand, circle Circle)
	DropCircle(strand ids.Strand)

	// Publish keeps a record filed at relays, where only holders of secret can find or read it,
	// until it is called again for that secret. A nil record withdraws it. It doesn't block.
	Publish(secret [32]byte, relays []string, record []byte)
	// Guard has what is published under a lasting secret replace a record that this run has not just filed only if
	// mayReplace accepts that. The first call for a secret counts.
	Guard(secret [32]byte, mayReplace func(record []byte) bool)
	// Filed returns nil once a relay has taken the record that was last published there under a guarded secret.
	Filed(ctx context.Context, secret [32]byte, relay string) error
	// Swap sets this device's register at one relay to next if it holds old, and returns what it holds then, which the
	// relay has synced. A register that has never been set holds 0.
	Swap(ctx context.Context, secret [32]byte, relay string, old, next uint64) (held uint64, err error)
	// Lookup calls found with each record filed under secret, and its verified publisher, as relays answer.
	// It returns once a relay has given records, all have answered, or ctx ends.
	Lookup(ctx context.Context, secret [32]byte, relays []string, found func(publisher ids.Device, record []byte)) error
	// Read returns the content of a publisher's gated record at one relay, or nil if that has none for the key.
	// It fails if the relay is silent for [timing.Answer].
	Read(ctx context.Context, secret [32]byte, relay string, publisher ids.Device, key ed25519.PrivateKey) ([]byte, error)

	// Path reports how a peer is reached now.
	Path(peer ids.Device) Path
	// Relays reports on a strand's relays, or on all of them for the zero strand.
	Relays(strand ids.Strand) []RelayState
	// CheckRelay fails, with the reason, unless a relay answers that way at exactly this address, and takes its pass.
	CheckRelay(ctx context.Context, address string, way Way) error

	// StandAside leaves all peers to another running copy of this device, for as long as that has its place at one of
	// a strand's relays. Meanwhile no message is sent or received.
	StandAside(strand ids.Strand)
	// TakeBack regains the device's places at a strand's relays from another running copy. It does so ever more rarely
	// if that does the same.
	TakeBack(strand ids.Strand)

	// Suspend closes every socket and stops every timer, until Resume.
	Suspend()
	Resume()
	// Changed says that the device's addresses changed or that it slept, so that open paths are suspect.
	Changed()
	// SetMetered says whether bytes are dear. An idle device that stores nothing and awaits no calls then can't be called.
	SetMetered(metered bool)
	Close() error
}
