package timing

import "time"

// The quantities that more than one package depends on. A duration that only one mechanism needs is declared beside it,
// in terms of these if it follows from them.

// Waiting for others.
const (
	// Answer is how long a device or relay that is running gets to answer one small request, with a handshake and a resend.
	Answer = 3 * time.Second
	// Search is how long a device looks for a quorum before it says that there is none.
	Search = 4 * time.Second
	// Patience is how long a caller is taken to be willing to wait, if it has no earlier deadline.
	Patience = 5 * time.Second
	// Pursuit is how long a request is pursued while the voters answer but don't get to it.
	Pursuit = 3 * Patience
	// Call bounds a whole call of the application's, with all its attempts, unless it has a deadline of its own.
	Call = 2 * Pursuit
)

// Trying again. The pause after a failure doubles from FirstRetry, up to a limit that depends on who is waiting.
const (
	FirstRetry = 100 * time.Millisecond
	// AwaitedRetry is the limit while commits or reads wait for the outcome.
	AwaitedRetry = 3 * time.Second
	// BackgroundRetry is the limit for work that has an alternative, or that nobody is waiting for just now.
	BackgroundRetry = 10 * time.Second
	// OutageRetry is the limit for what can fail for days, such as reaching a device that is away.
	OutageRetry = time.Minute
)

// Overload. A device, its API and the leader each have a queue, and judge it by the same waits.
const (
	// QueueTarget is how long the verdicts of a device with many in flight may spend in queues, wherever those are.
	QueueTarget = 100 * time.Millisecond
	// StandingWait is the wait at which a server's queue takes no more. It is above what devices aim for, so they seldom
	// hear a refusal unless there are too many of them for their windows to matter.
	StandingWait = 2 * QueueTarget
	// BurstWait is the longest that a burst may wait before the oldest of it is refused, in favour of the newest.
	BurstWait = 2 * StandingWait
	// StayAway is the least time for which a caller keeps from a node that has turned it away. Jitter adds up to as much again.
	StayAway = 500 * time.Millisecond
)

// Judging use and load.
const (
	// InUse is how long after its last use a strand is kept ready for another.
	InUse = 30 * time.Second
	// LoadMemory is how long a sign of contention or crowding is acted on, so that behaviour doesn't flap.
	LoadMemory = 5 * time.Second
)

// Periodic work.
const (
	// Poll separates looks at something that gives no signal, and will change soon.
	Poll = 10 * time.Millisecond
	// Progress separates reports to someone who is watching a transfer.
	Progress = 200 * time.Millisecond
	// Sweep separates passes over a table for entries that have expired or changed.
	Sweep = 5 * time.Second
	// Complaint is the least time between two logs of one lasting trouble.
	Complaint = time.Minute
	// Rarely separates chores that must be done in the end, and should cost an idle node nothing.
	Rarely = time.Hour
)
