package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
)

var strand = ids.Strand{1}

func TestMain(m *testing.M) {
	// The codecs make channels on first use, which must not belong to one test's virtual clock.
	if _, err := pages.Decompress(nil, pages.Compress(nil, []byte{0}), 1); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is a set of devices and the links between them.
type world struct {
	t       testing.TB
	devices map[ids.Device]*device

	mu        sync.Mutex
	rng       *rand.Rand
	roundTrip time.Duration
	loss      float64
	jitter    time.Duration // the mean
}

func newWorld(t testing.TB) *world {
	return &world{t: t, devices: map[ids.Device]*device{}, rng: rand.New(rand.NewPCG(1, 0)), roundTrip: 60 * time.Millisecond}
}

// simulate runs a test on a virtual clock.
func simulate(t *testing.T, test func(t *testing.T, w *world)) {
	bubble.Test(t, func(t *testing.T) { test(t, newWorld(t)) })
}

type device struct {
	world *world
	id    ids.Device
	fs    vfs.FS
	dir   string
	store *store.Store
	pages *store.Pages
	donor *Donor
	rng   *rand.Rand
	// smallEdits makes commit change a few bytes of a page, as a payment does.
	smallEdits bool
	backlogged bool

	subscribers      []*device
	log              memoryLog
	uplink, downlink uplink
	lanes            *lanes // if set, replies wait here and not in the uplink
	dead             atomic.Bool
	budget           oneCore
	tamper           func(reply []byte) []byte
	bulkRequests     atomic.Int64 // that it has made
	requests, bytes  atomic.Int64
}

// oneCore is a [Budget] that a test can occupy.
type oneCore struct {
	core chan struct{}
	lag  time.Duration
}

func (b *oneCore) Turn(ctx context.Context, _ loop.Class) (done func(), err error) {
	select {
	case b.core <- struct{}{}:
		return func() { <-b.core }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *oneCore) LagOf(loop.Class) time.Duration { return b.lag }

func (w *world) add() *device { return w.addOn(vfs.NewCrashableMem(), "data") }

func (w *world) addOn(fs vfs.FS, dir string) *device {
	n := len(w.devices) + 1
	d := &device{world: w, id: ids.Device{byte(n), byte(n >> 8)}, fs: fs, dir: dir, budget: oneCore{core: make(chan struct{}, 1)}, rng: rand.New(rand.NewPCG(7, 0))}
	d.donor = NewDonor(&d.budget)
	w.devices[d.id] = d
	d.open()
	w.t.Cleanup(func() { d.donor.Close(); ok(w.t, d.store.Close()) })
	return d
}

func (d *device) open() {
	var err error
	d.store, err = store.Open(d.dir, store.Options{FS: d.fs})
	ok(d.world.t, err)
	d.pages, err = d.store.Pages(strand)
	ok(d.world.t, err)
}

// cutPower restarts a device with only what it had synced.
func (d *device) cutPower() {
	d.fs = d.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	ok(d.world.t, d.store.Close())
	d.open()
}

func (d *device) mark() store.Mark {
	head := d.pages.Head()
	defer head.Release()
	return head.Mark()
}

// commit resizes the strand and rewrites some pages, which compress to half. Devices that make the same calls agree.
func (d *device) commit(count, rewrites int) *device {
	head := d.pages.Head()
	defer head.Release()
	c := pages.Changes{Count: uint32(count), Pages: map[uint32]*pages.Page{}}
	write := func(n uint32) {
		c.Pages[n] = new(pages.Page)
		if d.smallEdits && n < head.Count() {
			ok(d.world.t, head.Read(n, c.Pages[n]))
			binary.LittleEndian.PutUint64(c.Pages[n][d.rng.IntN(pages.Size/2):], d.rng.Uint64())
			return
		}
		_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(d.rng.Uint32()), byte(d.rng.Uint32())}).Read(c.Pages[n][:pages.Size/2])
	}
	for n := head.Count(); n < c.Count; n++ {
		write(n)
	}
	for range rewrites {
		write(d.rng.Uint32N(c.Count))
	}
	m := head.Mark()
	m.Index, m.Term, m.Position, m.Meta = m.Index+1, 3, m.Position+2, []byte("voters")
	old := new(pages.Page)
	for n := range changed(c, head.Count()) {
		if n < head.Count() {
			ok(d.world.t, head.Read(n, old))
			m.Checksum -= pages.Term(n, pages.Hash(old))
		}
		if n < c.Count {
			m.Checksum += pages.Term(n, pages.Hash(c.Pages[n]))
		}
	}
	if d.log.kept {
		delta, _, err := new(pages.Encoder).Encode(head, 0, c)
		ok(d.world.t, err)
		d.log.append(delta)
	}
	if d.pages.Advance(m, c); d.pages.Dirty() > 4<<20 {
		_, err := d.pages.Checkpoint()
		ok(d.world.t, err)
	}
	return d
}

// changed returns the pages that c writes or removes.
func changed(c pages.Changes, before uint32) map[uint32]bool {
	set := map[uint32]bool{}
	for n := range c.Pages {
		set[n] = true
	}
	for n := c.Count; n < before; n++ {
		set[n] = true
	}
	return set
}

func (d *device) holdings() Holdings {
	return Holdings{Head: d.pages.Head, Log: &d.log, Peers: list(d.subscribers...), Backlogged: func() bool { return d.backlogged }}
}

func list(devices ...*device) func() []ids.Device {
	var listed []ids.Device
	for _, d := range devices {
		listed = append(listed, d.id)
	}
	return func() []ids.Device { return listed }
}

// fetch catches up, then checks that the pages really are those that the mark names.
func (d *device) fetch(within time.Duration, o Options) (store.Mark, error) {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	o.Call = d.call
	m, err := Fetch(ctx, d.pages, o)
	if err != nil {
		return m, err
	}
	head := d.pages.Head()
	defer head.Release()
	if sum, err := pages.Sum(head); err != nil || sum != m.Checksum || head.Mark().Index != m.Index {
		return m, errors.Join(err, errors.New("the installed pages don't match their mark"))
	}
	return m, nil
}

// mustReach catches up, and expects to end in a donor's state.
func (d *device) mustReach(donor *device, within time.Duration, o Options) {
	t := d.world.t
	t.Helper()
	got, err := d.fetch(within, o)
	ok(t, err)
	if want := donor.mark(); got.Index != want.Index || got.Term != want.Term || got.Position != want.Position ||
		got.Checksum != want.Checksum || !slices.Equal(got.Meta, want.Meta) {
		t.Fatalf("reached %+v, want %+v", got, want)
	}
}

func (d *device) call(ctx context.Context, peer ids.Device, lane link.Lane, request []byte) ([]byte, error) {
	if lane == link.Bulk {
		d.bulkRequests.Add(1)
	}
	w, donor := d.world, d.world.devices[peer]
	w.mu.Lock()
	oneWay, lost := w.roundTrip/2, w.rng.Float64() < w.loss
	late := time.Duration(w.rng.ExpFloat64() * float64(w.jitter))
	w.mu.Unlock()
	donor.requests.Add(1)
	if lost || donor.dead.Load() {
		oneWay = forever
	}
	if err := sleep(ctx, oneWay); err != nil {
		return nil, err
	}
	reply, err := donor.donor.Serve(ctx, d.id, strand, donor.holdings(), request)
	if err != nil {
		return nil, err
	}
	if donor.tamper != nil {
		reply = donor.tamper(reply)
	}
	donor.bytes.Add(int64(len(reply)))
	through := time.Now().Add(d.downlink.send(len(reply)))
	select {
	case <-donor.transmit(d, len(reply)):
	case <-ctx.Done():
	}
	if err = sleep(ctx, time.Until(through)); err == nil && donor.dead.Load() {
		oneWay = forever // it was still in the donor's queue
	}
	return reply, sleep(ctx, oneWay+late)
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// uplink is a bottleneck with a bottomless queue, as in a home router.
type uplink struct {
	mu   sync.Mutex
	rate float64 // bytes a second; 0 is unlimited
	free time.Time
}

// send returns how long a message takes to get through.
func (u *uplink) send(bytes int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if u.free.Before(now) {
		u.free = now
	}
	if u.rate > 0 {
		u.free = u.free.Add(time.Duration(float64(bytes) / u.rate * float64(time.Second)))
	}
	return u.free.Sub(now)
}

// lanes are a donor's queues as the mesh keeps them: one for each receiver, of which only a small window is on the link
// at a time. So a receiver's share of the link doesn't depend on how much it has asked for.
type lanes struct{ turns sync.Map }

// transmit returns a channel that tells when a reply has got through the uplink. It is sent even if nobody waits for it.
func (d *device) transmit(to *device, bytes int) <-chan time.Time {
	if d.lanes == nil {
		return time.After(d.uplink.send(bytes))
	}
	const window = 4800 // about the least to which a session's bulk window yields
	lane, _ := d.lanes.turns.LoadOrStore(to, make(chan struct{}, 1))
	turn, through, ctx := lane.(chan struct{}), make(chan time.Time, 1), d.world.t.Context()
	go func() {
		turn <- struct{}{}
		for bytes > 0 && sleep(ctx, d.uplink.send(min(bytes, window))) == nil {
			bytes -= window
		}
		<-turn
		through <- time.Now()
	}()
	return through
}

// every does something repeatedly until stop is called.
func every(period time.Duration, do func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for sleep(ctx, period) == nil {
			do()
		}
	})
	return func() { cancel(); running.Wait() }
}
