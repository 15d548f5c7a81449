package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// clock notes the times of a job that has just committed.
func (b *batch) clock(j *job, v *wire.Verdict) {
	if j.committed && v.GetFailure() == nil {
		b.timelines = append(b.timelines, waits.Timeline{Position: v.GetPosition(), From: j.from, Arrived: j.came, Began: j.began, Ran: time.Now()})
	}
}

// account says in a batch's verdicts how long each transaction queued, and how long the commit took.
// Devices hold back for the first, and not for the second, since sending less would not shorten it.
func (s *Sequencer) account(b *batch) {
	var took time.Duration
	if !b.cutAt.IsZero() {
		took = time.Since(b.cutAt)
	}
	if s.Waits != nil && len(b.timelines) > 0 && !b.cutAt.IsZero() {
		s.Waits.Landed(s.Strand, b.cutAt, b.timelines, func(d ids.Device) string {
			member, _, _ := s.Replica.State().Roster.Authority(d) // one that has just been removed has none
			return member
		})
	}
	commit := s.commitTime(took)
	s.mu.Lock()
	defer s.mu.Unlock()
	for device, list := range b.verdicts {
		s.accountFor(device, list, took, commit)
	}
}

// accountFor is account for one device. The caller holds the lock.
func (s *Sequencer) accountFor(device ids.Device, list *wire.Verdicts, sinceCut, commit time.Duration) {
	cut := s.waitingClock(time.Now()) - sinceCut
	list.CommitMs = uint32(commit.Milliseconds())
	for _, v := range list.GetVerdicts() {
		if arrived, held := s.held[jobID{device, v.GetIncarnation(), v.GetSequence(), v.GetCancel()}]; held {
			v.QueuedMs = uint32(max(cut-arrived, 0).Milliseconds())
		}
	}
}

// commitTime returns the part of a commit's time that is no queue. Sending less does help if the links to the voters
// are full, so what a commit has gained since they were last clear is left for devices to count against their way.
func (s *Sequencer) commitTime(took time.Duration) time.Duration {
	if usual := time.Duration(s.clearCommit.Load()); link.ClearlyLonger(took, usual) && s.BackedUp != nil && s.BackedUp() {
		return usual
	}
	s.clearCommit.Store(int64(took))
	return took
}

// awaitsLinks reports whether to open no batch until one has landed. More entries would only wait for the links, where
// nothing bounds their wait or can refuse them. In the queue they are refused in time, and close their devices' windows.
func (h *head) awaitsLinks() bool {
	return h.open == nil && h.flights.count() > 0 && (h.flights.hasBulky() || h.BackedUp != nil && h.BackedUp())
}
