package sequencer

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
)

// A session keeps one run's queued writes in order, and the outbox sends one run after another. An outbox that comes back
// from a backup can't do that for the runs that it has never heard of. So each device has a row with its latest queued commit.

const reasonOutOfTurn = "it came back from a backup or copy that lacks other queued writes of this device, " +
	"which have committed and may have been queued later; if it is still wanted, make it again"

// queueOf returns the row of a device's latest queued commit. No member's share has a device, and no incarnation a member.
func (m *memory) queueOf(device ids.Device) (*session, error) {
	return m.load(queueName(device))
}

func queueName(device ids.Device) sessionName { return sessionName{device: device, member: "queue"} }

// isOutOfTurn reports whether running a queued write now might put it after one that was queued later.
func (m *memory) isOutOfTurn(j *job) (bool, error) {
	unknownFrom := j.tx.GetUnknownFrom()
	if unknownFrom == 0 {
		return false, nil
	}
	queue, err := m.queueOf(j.from)
	return err == nil && queue.GetLatestRun() != j.submit.GetIncarnation() && queue.GetLatestCommit() >= unknownFrom, err
}

// mayBeOvertaken gives a reason to refuse a queued write that is out of turn, if the run that queued it may still be there.
func (m *memory) mayBeOvertaken(j *job) (reason, err error) {
	outOfTurn, err := m.isOutOfTurn(j)
	if !outOfTurn || !j.tx.GetOwnRun() {
		return nil, err
	}
	queue, err := m.queueOf(j.from)
	refusal := failure.New(failure.Overloaded, "another run of this device has committed a queued write meanwhile")
	return failure.Overtaken(refusal, queue.GetLatestCommit()), err
}

// noteQueuedCommit follows the commit of a queued write. share pays for the row.
func (m *memory) noteQueuedCommit(j *job, position uint64, share *session) error {
	queue, err := m.queueOf(j.from)
	if err == nil {
		queue.LatestRun, queue.LatestCommit, queue.share = j.submit.GetIncarnation(), position, share
		m.markDirty(queue)
	}
	return err
}
