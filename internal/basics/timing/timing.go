// Package timing holds the transport's durations, and the few from which those of other packages follow.
// Its tests say how they relate.
package timing

import (
	"math"
	"time"
)

// Sessions between devices.
const (
	// AckDelay is how long an acknowledgement may wait for a packet that is leaving anyway.
	AckDelay = 25 * time.Millisecond
	// AnswerAckDelay replaces it for a request to storage, whose answer may have to wait for a quorum.
	AnswerAckDelay = 60 * time.Millisecond
	// UnhurriedAckDelay replaces it for messages that nobody is waiting for.
	UnhurriedAckDelay = 5 * time.Second
	// RideWait is how long such a message may itself wait for another, if its sender allows that.
	RideWait = 100 * time.Millisecond
	// Granularity is the shortest wait that is worth a timer.
	Granularity = time.Millisecond
	// FirstResend is how long a packet may go unanswered before any round trip has been measured.
	FirstResend = 150 * time.Millisecond
	// MaxResendGap caps the doubling wait between resends, so that traffic resumes soon after an outage.
	MaxResendGap = time.Second
	// LongTrip is the least round trip at which a resend is too slow, so that a packet is worth an echo.
	LongTrip = 80 * time.Millisecond
	// EchoGap keeps an echo out of the datagrams that carry the original, to the relay and from it.
	EchoGap = 4 * Granularity
	// LossMemory is for how long after a lost packet a path counts as one that loses them.
	LossMemory = 30 * time.Second
	// GiveUp is how long a peer may acknowledge nothing before the messages for it are dropped.
	GiveUp = 10 * time.Second

	// UrgentQueue, SteadyQueue and BulkQueue are the queueing delays at which each kind of traffic stops speeding up, on a short path.
	// Bulk stops first, which is how it yields at a bottleneck that knows nothing of lanes.
	UrgentQueue = 50 * time.Millisecond
	SteadyQueue = 25 * time.Millisecond
	BulkQueue   = 10 * time.Millisecond
	// OwnQueue is the delay at which a device slows all its bulk, once all its live traffic meets that.
	OwnQueue = 3 * time.Millisecond
	// HostDelay is what busy machines add to a round trip by themselves. On a shorter path, so much is not taken for a queue.
	HostDelay = 8 * time.Millisecond

	// Renewal is the age at which a session in use is replaced, with new keys.
	Renewal = time.Hour
	// SessionIdle is how long an unused session is kept, and BriefIdle the same for a stranger's or a replaced one.
	SessionIdle = 2 * time.Hour
	BriefIdle   = 2 * time.Minute
)

// The choice of path.
const (
	// TryElsewhere is how long a peer may be silent behind a working relay before other relays are tried.
	TryElsewhere = time.Second
	// ReviewGap is the least time between two looks at whether a route in use is worth leaving.
	ReviewGap = 100 * time.Millisecond
	// MaxSearchGap caps the doubling wait between searches for a peer that is at no relay.
	MaxSearchGap = 8 * time.Second
	// AwaitPeer is how long messages wait for a peer that is at no relay, in case it is just starting.
	AwaitPeer = 2 * time.Second
	// RouteIdle is how long an unused route is trusted. NATs may forget a flow after 30 s.
	RouteIdle = 20 * time.Second
	// PunchGap separates the tries of one hole punch, and MaxPunchGap caps the doubling wait between failed punches.
	PunchGap    = 200 * time.Millisecond
	MaxPunchGap = 10 * time.Minute
	// Linger is how long a device that is stopping waits for its last messages to be acknowledged.
	Linger = 250 * time.Millisecond
)

// Between a device and a relay.
const (
	// Keepalive is how long a connection may be quiet before a ping. It keeps NATs open, and finds a dead relay.
	Keepalive = 15 * time.Second
	// HubKeepalive replaces it on a server, where a few more packets cost no battery, and on a device that awaits calls at one relay alone.
	HubKeepalive = 3 * time.Second
	// PingGap is the least time that a relay gets to answer one ping.
	PingGap = 150 * time.Millisecond
	// ConnIdle is how long a device keeps a connection that it doesn't use, and a relay one that is silent.
	ConnIdle = time.Minute
	// MinRelayRest and MaxRelayRest bound how long a device that has another home leaves a failed relay alone.
	MinRelayRest = 5 * time.Second
	MaxRelayRest = 10 * time.Minute
	// TicketLife is how long a relay honours a ticket.
	TicketLife = 24 * time.Hour
	// Dial bounds a name's lookup, and the start of a TCP connection.
	Dial = 10 * time.Second
)

// Inside a relay.
const (
	// BusyReadGap is the least time between two reads of a busy socket.
	BusyReadGap = 750 * time.Microsecond
	// ShedAfter is how long a queue must stand before a relay drops anything to clear it.
	ShedAfter = 100 * time.Millisecond
	// ShedStep is the wait at which bulk is then dropped. Each class above it gets a step more.
	ShedStep = 8 * time.Millisecond
	// CappedQueue is the longest that a packet waits for its share of a bandwidth cap.
	CappedQueue = 100 * time.Millisecond
	// Jam is the wait for that share from which voters are told of it.
	Jam = CappedQueue * 3 / 4
)

// Admission, which docs/formats/visits.md describes.
const (
	// Visit is how long a relay's admission outlasts the last ask. Proof of a quorum is shorter, so no transaction is a first ask.
	Visit = Answer
	// GrantLife is how long a host's credit holds its visitors back.
	GrantLife = time.Second
	// LineWait is how long a relay holds a visit for which there is no credit.
	LineWait = 300 * time.Millisecond
	// SlowResend is the least time between two tries to a host that is said to be slow.
	SlowResend = 2 * LineWait
	// RelayWord is how long one relay can keep a device from a host.
	RelayWord = Search / 2
	// ComeBack is how long a host still counts as busy once a wait for it has ended. By then it has answered, or the relay has.
	ComeBack = 1500 * time.Millisecond
)

// Earlier returns the earlier of two deadlines, where the zero time is none.
func Earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Fade returns what is left at some age of a delay that is remembered, if that halves in each halfLife.
func Fade(delay, age, halfLife time.Duration) time.Duration {
	return time.Duration(float64(delay) * math.Exp2(-age.Abs().Seconds()/halfLife.Seconds()))
}
