package sequencer

import (
	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/ledger"
	"github.com/strandline/strandline/internal/trust/council"
)

// A session keeps one run's queued writes in order, and the outbox sends one run after another. An outbox that comes back
// from a backup can't do that for the runs that it has never heard of. So each device has a row with its latest queued commit.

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
func (h *head) mayBeOvertaken(j *job) (reason, err error) {
	outOfTurn, err := h.memory.isOutOfTurn(j)
	if !outOfTurn || !j.tx.GetOwnRun() {
		return nil, err
	}
	queue, err := h.oldQueue(j.from)
	if err != nil || j.tx.GetMadeAfter() == nil && queue.MayPrecedeLeap(j.tx, h.roster.Forgettings.Horizon()) {
		return nil, err // its run would send it again with that commit's position, as if it had heard of the leap
	}
	refusal := failure.New(failure.Overloaded, "another run of this device has committed a queued write meanwhile")
	return failure.Overtaken(refusal, queue.LatestCommit), nil
}

func (h *head) oldQueue(device ids.Device) (ledger.Queue, error) {
	row, err := h.memory.queueOf(device)
	if err != nil {
		return ledger.Queue{}, err
	}
	queue := ledger.Queue{LatestCommit: row.GetLatestCommit(), NextMadeAfter: ledger.Present, Joined: h.roster.Devices.Get(device).Since, Position: h.position}
	queue.Forked = max(h.roster.Forgettings.Horizon().LeaptAgainTo, 1) - 1
	for _, c := range h.Replica.State().Config.GetCouncils() {
		if council.IsRecovery(c) {
			queue.Forked = max(queue.Forked, c.GetOrigin())
		}
	}
	for _, choice := range h.roster.Closure.GetKept() {
		queue.Forked = max(queue.Forked, choice.GetVoters().GetAdoptedPosition())
	}
	if row.NextMadeAfter != nil {
		queue.NextMadeAfter = row.GetNextMadeAfter()
	}
	return queue, nil
}

// placeInOldQueue completes the facts of a queued write from below level 4.
func (h *head) placeInOldQueue(j *job, f *ledger.Facts) error {
	queue, err := h.oldQueue(j.from)
	if err != nil {
		return err
	}
	all := j.submit.GetTransactions()
	saysIfFollowed := h.LacksLeaps == nil || !h.LacksLeaps(j.from) // both came with one level
	isLast := saysIfFollowed && !j.submit.GetFollowed() && len(all) > 0 && all[len(all)-1] == j.tx
	madeAfter, next := queue.Place(j.tx, isLast, h.roster.Forgettings)
	if next != ledger.Present {
		j.nextMadeAfter = &next
	}
	f.MadeAfter, f.MayPrecedeLeap = madeAfter, queue.MayPrecedeLeap(j.tx, h.roster.Forgettings.Horizon())
	return nil
}

// noteQueued follows the verdict on a queued write. share pays for the row.
func (m *memory) noteQueued(j *job, position uint64, share *session) error {
	if !j.committed && j.nextMadeAfter == nil {
		return nil
	}
	queue, err := m.queueOf(j.from)
	if err != nil {
		return err
	}
	if queue.NextMadeAfter, queue.share = j.nextMadeAfter, share; j.committed {
		queue.LatestRun, queue.LatestCommit = j.submit.GetIncarnation(), position
	}
	m.markDirty(queue)
	return nil
}
