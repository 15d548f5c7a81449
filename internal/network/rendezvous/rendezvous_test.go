package rendezvous

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

var (
	epoch  = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	key    = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	secret = Secret{1}
	relay  = ids.Device{2}
)

func always(Record) bool { return true }

// world is one publisher and one relay.
type world struct {
	Board
	*Publisher[ids.Device]
	batches int
}

func newWorld() *world {
	return &world{Publisher: NewPublisher(key, func(d ids.Device) ids.Device { return d })}
}

func (w *world) sync(now time.Time) {
	for _, r := range w.Due(now) {
		_ = w.Flush(r, now, func(batch []Filing) error {
			w.batches++
			for _, f := range batch {
				w.File(ids.DeviceOf(key), 0, f, now)
			}
			return nil
		})
	}
}

// search returns what a device whose clock is off by skew finds.
func (w *world) search(now time.Time, skew time.Duration) (last string) {
	s := NewSearch(secret)
	found, _ := w.find(s.Tags(relay, now.Add(skew)), now)
	for _, r := range s.Sift(found) {
		last = string(r.Content)
	}
	return last
}

func TestRecordStaysFindableForMonthsDespiteWrongClocks(t *testing.T) {
	w := newWorld()
	w.Set(secret, []ids.Device{relay}, []byte("here"), epoch)
	now := epoch
	for ; now.Sub(epoch) < 90*24*time.Hour; now = now.Add(time.Hour) {
		w.sync(now)
		w.Sweep(now)
		for _, skew := range []time.Duration{-5 * 24 * time.Hour, 0, 5 * 24 * time.Hour} {
			if got := w.search(now, skew); got != "here" {
				t.Fatalf("at %v with skew %v: found %q", now, skew, got)
			}
		}
	}
	if w.batches > 91 {
		t.Errorf("%d batches in 90 days", w.batches)
	}
	if w.Sweep(now.Add(Lifetime)); w.Bytes() != 0 || len(w.usage) != 0 {
		t.Errorf("%d bytes outlived their publisher", w.Bytes())
	}
}

func TestNewestRecordWinsAndWithdrawalCoversTwoPeriods(t *testing.T) {
	for now := epoch; now.Sub(epoch) < period; now = now.Add(12 * time.Hour) {
		w, later := newWorld(), now.Add(20*time.Hour)
		w.Set(secret, []ids.Device{relay}, []byte("old"), now)
		w.sync(now)
		w.Set(secret, []ids.Device{relay}, []byte("new"), now.Add(-time.Hour)) // the clock stepped back
		w.sync(later)
		if got := w.search(later, 0); got != "new" {
			t.Fatalf("found %q", got)
		}
		w.Set(secret, nil, nil, later)
		if w.sync(later); w.Bytes() != 0 || w.Due(later) != nil || len(w.shelves) != 0 {
			t.Fatalf("%d bytes were not withdrawn", w.Bytes())
		}
	}
}

func TestFailedBatchesAndRestartedRelaysAreFiledAgain(t *testing.T) {
	w := newWorld()
	w.Set(secret, []ids.Device{relay}, []byte("here"), epoch)
	if err := w.Flush(relay, epoch, func([]Filing) error { return errors.New("lost") }); err == nil || w.Due(epoch) == nil {
		t.Error("a failed batch was forgotten")
	}
	w.Met(relay, 1, epoch)
	w.sync(epoch)
	w.Set(secret, []ids.Device{relay}, []byte("here"), epoch)
	if w.Met(relay, 1, epoch); w.Due(epoch) != nil {
		t.Error("filing again with nothing changed")
	}
	if w.Met(relay, 2, epoch); w.Due(epoch) == nil {
		t.Error("not filing at a restarted relay")
	}
}

func TestTenThousandRecordsGoInFewBatches(t *testing.T) {
	w := newWorld()
	for i := range 10_000 {
		w.Set(Secret{byte(i), byte(i >> 8)}, []ids.Device{relay}, make([]byte, 200), epoch)
	}
	if w.sync(epoch); w.batches > 70 || len(w.entries) != 10_000 {
		t.Errorf("%d records in %d batches", len(w.entries), w.batches)
	}
}

func TestTagsLinkNeitherRelaysNorWeeks(t *testing.T) {
	tags := slices.Concat(NewSearch(secret).Tags(relay, epoch), NewSearch(secret).Tags(ids.Device{3}, epoch), NewSearch(Secret{4}).Tags(relay, epoch))
	slices.SortFunc(tags, func(a, b Tag) int { return bytes.Compare(a[:], b[:]) })
	if distinct := len(slices.Compact(tags)); distinct != 9 {
		t.Errorf("%d distinct tags of 9", distinct)
	}
}

func TestMemberCannotForgeOrTransplantARecord(t *testing.T) {
	signed := secret.sign(key, epoch, []byte("here"))
	if _, ok := secret.open(secret.seal(Tag{}, signed), always); !ok {
		t.Fatal("a genuine record was rejected")
	}
	if _, ok := (Secret{9}).open(Secret{9}.seal(Tag{}, signed), always); ok {
		t.Error("a record was moved to another secret")
	}
	for i := range signed {
		altered := slices.Clone(signed)
		altered[i] ^= 1
		if _, ok := secret.open(secret.seal(Tag{}, altered), always); ok {
			t.Errorf("byte %d was altered unnoticed", i)
		}
	}
}

func TestBoardQuotas(t *testing.T) {
	var b Board
	for i := range 2 * MaxPerTag {
		b.File(ids.Device{byte(i)}, 0, Filing{Tag{1}, []byte{byte(i)}}, epoch)
	}
	if found, _ := b.find([]Tag{{1}}, epoch); len(found) != MaxPerTag || found[0].Sealed[0] != MaxPerTag {
		t.Errorf("%d records share a tag", len(found))
	}
	large, filed := make([]byte, MaxSealed), 0
	for b.File(relay, 0, Filing{Tag{2, byte(filed), byte(filed >> 8), byte(filed >> 16)}, large}, epoch) {
		filed++
	}
	if filed*MaxSealed > publisherBytes || !b.File(ids.Device{99}, 0, Filing{Tag{3}, large}, epoch) {
		t.Errorf("one publisher filed %d large records, and left no room", filed)
	}
	if b.File(ids.Device{99}, 0, Filing{Tag{4}, append(large, 0)}, epoch) { //nolint:makezero // one byte too many is the point
		t.Error("an oversized record was filed")
	}
}

func FuzzOpen(f *testing.F) {
	f.Add([]byte{version})
	f.Add(make([]byte, signedHeader))
	f.Fuzz(func(t *testing.T, b []byte) {
		// A relay chooses the sealed bytes, and a member what is inside them.
		for _, filing := range []Filing{{Sealed: b}, secret.seal(Tag{}, b)} {
			if r, ok := secret.open(filing, always); ok && r.Publisher == ids.DeviceOf(key) {
				t.Error("opened a record that its publisher never made")
			}
		}
	})
}

func TestALastingRecordStaysAtARelayThatIsLeftOut(t *testing.T) {
	for _, s := range []Secret{secret, Lasting(secret)} {
		w := newWorld()
		w.Set(s, []ids.Device{relay}, []byte("old"), epoch)
		w.sync(epoch)
		w.Set(s, []ids.Device{relay}, []byte("lost"), epoch)
		_ = w.Flush(relay, epoch, func([]Filing) error {
			w.Set(s, []ids.Device{{9}}, []byte("new"), epoch)
			return errors.New("lost")
		})
		w.sync(epoch)
		if found, _ := w.find(NewSearch(s).Tags(relay, epoch), epoch); (len(found) > 0) != s.lasts() {
			t.Errorf("lasting: %v, and the relay has %d records", s.lasts(), len(found))
		}
	}
}

func TestRenewingALastingRecordOverwritesNoLaterOne(t *testing.T) {
	s := Lasting(secret)
	for name, c := range map[string]struct {
		filedAt time.Time
		want    string
	}{"none": {want: "own"}, "an earlier one": {epoch.Add(-time.Second), "own"}, "a later one": {epoch.Add(time.Second), "other"}} {
		for _, now := range []time.Time{epoch, epoch.Add(2 * Renewal)} { // the relay has restarted, or a day has passed
			w := newWorld()
			w.Set(s, []ids.Device{relay}, []byte("own"), epoch)
			w.Met(relay, 1, epoch)
			w.sync(epoch)
			left := Filing{Tag: s.tag(relay, epoch)}
			if !c.filedAt.IsZero() {
				left = s.seal(left.Tag, s.sign(key, c.filedAt, []byte("other")))
			}
			if w.File(ids.DeviceOf(key), 0, left, epoch); now.Equal(epoch) {
				w.Met(relay, 2, epoch)
			}
			get := func(tags []Tag) ([]Filing, error) { found, _ := w.find(tags, now); return found, nil }
			w.sync(now)
			_, _ = w.Review(relay, now, get)
			w.sync(now)
			search := NewSearch(s)
			found, _ := get(search.Tags(relay, now))
			if got := search.Sift(found); len(got) != 1 || string(got[0].Content) != c.want || w.Due(now) != nil {
				t.Errorf("where the relay had %s, it has %v", name, got)
			}
		}
	}
}
