// Package waits records where members' commits spend their time at the leader, for an operator who asks why one was slow.
package waits

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// Slow is the time at the leader from which a commit is kept.
	Slow = timing.QueueTarget
	// Kept is how many are, for each of the keptStrands that had one last.
	Kept, keptStrands = 32, 512
)

// Commit is one transaction's time at the leader, from its arrival to its verdict.
type Commit struct {
	Position uint64    `json:"position"`
	Time     time.Time `json:"time"`
	Member   string    `json:"member"`
	// Leader is the id of the device that led.
	Leader string `json:"leader"`
	// TotalMs is the sum of the other four.
	TotalMs float64 `json:"total_ms"`
	// QueueMs is the wait for a processor, for others' transactions, and for the batch to close.
	QueueMs float64 `json:"queue_ms"`
	SQLMs   float64 `json:"sql_ms"`
	// DiskMs is what a sync of the leader's log took then. QuorumMs is the rest of the wait for a majority: links, and others' disks.
	DiskMs   float64 `json:"disk_ms"`
	QuorumMs float64 `json:"quorum_ms"`
}

// Timeline is when a transaction passed each point.
type Timeline struct {
	Position uint64
	From     ids.Device
	// Began and Ran bound its SQL.
	Arrived, Began, Ran time.Time
}

// Recorder serves all the strands of a node, and outlasts their tenures. It is safe for concurrent use.
type Recorder struct {
	self     string
	syncTime func() time.Duration
	// parts are in the order of a Commit's.
	parts [5]prometheus.Observer

	mu   sync.Mutex
	slow map[ids.Strand][]Commit
	// strands are those of slow, the one with the oldest latest commit first.
	strands []ids.Strand
}

// NewRecorder registers its metrics, unless r is nil. syncTime says how long a sync of the log takes.
func NewRecorder(r prometheus.Registerer, self ids.Device, syncTime func() time.Duration) *Recorder {
	rec := &Recorder{self: self.String(), syncTime: syncTime, slow: map[ids.Strand][]Commit{}}
	histograms := promauto.With(r).NewHistogramVec(prometheus.HistogramOpts{
		Name: "strandline_leader_wait_seconds", Help: "The time that members' commits spent at this leader: in all, and for the queue, SQL, disk and quorum.",
		Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	}, []string{"part"})
	for i, part := range []string{"total", "queue", "sql", "disk", "quorum"} {
		rec.parts[i] = histograms.WithLabelValues(part)
	}
	return rec
}

// Landed takes the commits of a batch that was closed at cut, and has just been committed.
func (r *Recorder) Landed(strand ids.Strand, cut time.Time, commits []Timeline, memberOf func(ids.Device) string) {
	now := time.Now()
	disk := min(r.syncTime(), now.Sub(cut))
	for _, c := range commits {
		sql := c.Ran.Sub(c.Began)
		parts := [...]time.Duration{now.Sub(c.Arrived), cut.Sub(c.Arrived) - sql, sql, disk, now.Sub(cut) - disk}
		for i, took := range parts {
			r.parts[i].Observe(took.Seconds())
		}
		if parts[0] >= Slow {
			r.keep(strand, Commit{
				Position: c.Position, Time: now.UTC(), Member: memberOf(c.From), Leader: r.self,
				TotalMs: ms(parts[0]), QueueMs: ms(parts[1]), SQLMs: ms(parts[2]), DiskMs: ms(parts[3]), QuorumMs: ms(parts[4]),
			})
		}
	}
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (r *Recorder) keep(strand ids.Strand, c Commit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.slow[strand]
	r.slow[strand] = append(slices.Delete(kept, 0, max(len(kept)+1-Kept, 0)), c)
	if i := slices.Index(r.strands, strand); i >= 0 {
		r.strands = slices.Delete(r.strands, i, i+1)
	} else if len(r.strands) == keptStrands {
		delete(r.slow, r.strands[0])
		r.strands = slices.Delete(r.strands, 0, 1)
	}
	r.strands = append(r.strands, strand)
}

// Of returns a strand's slow commits, the oldest first.
func (r *Recorder) Of(strand ids.Strand) []Commit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.slow[strand])
}
