package witness

import "time"

const (
	// Delays under usualJitter are no queue, and none counts for more than maxQueue.
	usualJitter, maxQueue = 50 * time.Millisecond, time.Second
	// A delay that grows by clockJump at once is a clock's doing. One that lasts is taken for the path's, at 1 in driftRate.
	clockJump, driftRate = 10 * time.Second, 50
)

// queue estimates how long a peer's messages wait on their way. The two clocks needn't agree: only the change counts.
type queue struct {
	least time.Duration // by which a stamp has been behind the local clock
	wait  time.Duration // the longest beyond that, fading
}

// note takes how far behind the local clock a stamp was, and how long after the last one it came.
func (q *queue) note(behind, elapsed time.Duration) {
	if q.least = min(q.least+elapsed/driftRate, behind); behind-q.least > clockJump {
		q.least = behind
	}
	q.wait = min(max(q.wait-elapsed/2, behind-q.least-usualJitter, 0), maxQueue)
}
