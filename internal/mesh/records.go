package mesh

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/task"
)

const (
	// batchGap paces a server that files thousands of records, to about 1 MB/s for each relay.
	batchGap = 60 * time.Millisecond
	// With records due at more than promptRelays, those that need a new connection are spread over filingSpread.
	promptRelays = 4
	filingSpread = 30 * time.Second
)

// filing is the part of a station's state that concerns rendezvous records.
type filing struct {
	running   bool
	failures  int
	notBefore time.Time
}

// Publish implements [link.Network]. A record over [rendezvous.MaxRecord] is not filed.
func (m *Mesh) Publish(secret [32]byte, relays []string, record []byte) {
	if len(record) > rendezvous.MaxRecord {
		m.log.Error("a rendezvous record is too large to file", "bytes", len(record))
		return
	}
	m.publisher.Set(secret, m.directory.parse(relays), slices.Clone(record), time.Now())
	m.awake.Load().kick()
}

// fileWhenDue starts filing what is due here, one of so many relays at which something is.
func (st *station) fileWhenDue(next *earliest, relays int) {
	f := &st.filing
	st.used = next.now
	if f.notBefore.IsZero() && relays > promptRelays && st.client == nil && !st.home.wanted {
		f.notBefore = next.now.Add(rand.N(filingSpread))
	}
	if f.running || !next.reached(f.notBefore) {
		return
	}
	f.running = true
	go func() {
		err := st.file()
		st.up.mu.Lock()
		defer st.up.mu.Unlock()
		if err != nil {
			*f = filing{failures: f.failures + 1, notBefore: time.Now().Add(jitter(task.Backoff(f.failures+1, time.Second, maxHomeBackoff)))}
		} else {
			*f = filing{}
		}
		st.up.kick()
	}()
}

func (st *station) file() error {
	up := st.up
	client, err := st.acquire(up.ctx)
	if err != nil {
		return err
	}
	defer st.release()
	st.noteInstance()
	var last time.Time
	return up.publisher.Flush(st.address, time.Now(), func(batch []rendezvous.Filing) error {
		time.Sleep(time.Until(last.Add(batchGap)))
		last = time.Now()
		refused, err := client.File(up.ctx, batch)
		if refused > 0 {
			up.log.Warn("a relay has no room for rendezvous records", "relay", st.address.HostPort, "refused", refused)
		}
		return err
	})
}

// noteInstance tells the publisher which run of the relay holds its records, if the relay has said.
func (st *station) noteInstance() {
	st.up.mu.Lock()
	defer st.up.mu.Unlock()
	if st.standing.Instance != 0 {
		st.up.publisher.Met(st.address, st.standing.Instance, time.Now())
	}
}
