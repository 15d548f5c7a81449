package keytable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
)

const month = 30 * 24 * time.Hour

// rig is a table in a real database.
type rig struct {
	testing.TB
	*engine.Writer
	now time.Time
	// keepsKeys says that a key is erased when it expires, and not dropped.
	keepsKeys bool
}

func newRig(t testing.TB) *rig {
	pool := engine.NewPool(t.TempDir())
	t.Cleanup(func() { pool.Close() })
	w, err := pool.NewWriter(pages.Empty{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	r := &rig{TB: t, Writer: w, now: time.Unix(1_800_000_000, 0)}
	r.do(Create)
	return r
}

func (r *rig) do(fn func(programs.System) error) {
	if err := r.System(fn); err != nil {
		r.Helper()
		r.Fatal(err)
	}
}

var stub = []byte("gone")

func (r *rig) tidying(life time.Duration) Tidying {
	t := Tidying{EraseBy: r.now, Overdue: r.now.Add(-life / 4), Erase: func([]byte) ([]byte, error) { return stub, nil }}
	if !r.keepsKeys {
		t.DropBy = r.now
	}
	return t
}

func (r *rig) add(member, key string, e Entry, life time.Duration) {
	r.do(func(s programs.System) error {
		slot, err := Find(s, member, key)
		if err != nil {
			return err
		} else if slot.Taken {
			return fmt.Errorf("the new key %s of %s is taken", key, member)
		}
		return slot.Fill(s, e, r.now, life, r.tidying(life))
	})
}

func (r *rig) find(member, key string) (e Entry, found bool) {
	r.do(func(s programs.System) error {
		slot, err := Find(s, member, key)
		if found = err == nil && slot.Taken; found {
			e, err = slot.Entry(s)
		}
		return err
	})
	return e, found
}

func (r *rig) bytesInUse() int { return int(r.Size()-r.FreePages()) * pages.Size }

// payment is what the nth of a ledger's leaves. One in 32 is declined.
func payment(n int) Entry {
	e := Entry{Digest: uint64(n) * 0x9e3779b97f4a7c15, Position: uint64(1000 + n + n/20)}
	if n%32 == 0 {
		e.Outcome = []byte("rejected: CHECK constraint failed: balance >= -credit")
		return e
	}
	e.RowID = int64(n)
	for statement := range 3 {
		e.Outcome = programs.AppendEffect(append(e.Outcome, 0, 0), programs.Effect{RowsAffected: 1, LastInsertID: e.RowID, Inserted: statement == 0})
	}
	return e
}

func memberID(n int) string { return fmt.Sprintf("%016x", n*0x9e3779b9) }

func randomEntry(random *rand.Rand, n int) Entry {
	switch random.IntN(12) {
	case 0:
		id := int64(random.Uint64()) >> random.IntN(64)
		return Entry{Position: random.Uint64() >> random.IntN(64), RowID: id, Outcome: bytes.Repeat(binary.AppendVarint(nil, id), random.IntN(40))}
	case 1:
		return Entry{Position: uint64(n) << 8, Outcome: fmt.Appendf(nil, "%*d", random.IntN(1<<random.IntN(14)), n)}
	case 2:
		return Entry{}
	}
	return payment(n)
}

func TestEveryKeyKeepsItsEntryForItsLife(t *testing.T) {
	type kept struct {
		member, key string
		Entry
		until time.Time
	}
	for seed, members := range []int{1, 5, 700} {
		r, random := newRig(t), rand.New(rand.NewPCG(uint64(seed), 0))
		var all []kept
		check := func(k kept) {
			got, found := r.find(k.member, k.key)
			same := got.Digest == k.Digest && got.Position == k.Position && bytes.Equal(got.Outcome, k.Outcome)
			if (found && !same) || (!found && !r.now.After(k.until)) {
				t.Fatalf("seed %d: %+v is now %+v, %v", seed, k, got, found)
			}
		}
		for n := range 6000 {
			life := []time.Duration{time.Hour, 24 * time.Hour, month, month}[n/500%4]
			r.now = r.now.Add(time.Duration(random.Int64N(int64(life) / 700)))
			k := kept{memberID(random.IntN(members)), fmt.Sprint(n), payment(n), r.now.Add(life)}
			if n/1500%2 == 1 {
				k.Entry = randomEntry(random, n)
			}
			r.add(k.member, k.key, k.Entry, life)
			all = append(all, k)
			check(all[max(n-random.IntN(1<<random.IntN(13)), 0)])
		}
		for _, k := range all {
			check(k)
		}
	}
}

func TestAKeyTakesUnder28Bytes(t *testing.T) {
	const perMonth = 12_000
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	empty := r.bytesInUse()
	for n := 1; n <= 2*perMonth; n++ {
		r.now = r.now.Add(month / perMonth)
		r.add(memberID(random.IntN(20)), fmt.Sprint(n), payment(n), month)
		if each := float64(r.bytesInUse()-empty) / perMonth; n%perMonth == 0 {
			if t.Logf("%.1f bytes a key", each); each > 28 {
				t.Fail()
			}
		}
	}
}

func TestAKeyOutlastsItsOutcome(t *testing.T) {
	const perMonth, months = 2000, 12
	r, random := newRig(t), rand.New(rand.NewPCG(1, 0))
	r.keepsKeys = true
	empty, entries := r.bytesInUse(), map[int]Entry{}
	for n := range perMonth * months {
		r.now = r.now.Add(month / perMonth)
		if entries[n] = payment(n); n%500 == 0 {
			entries[n] = Entry{Digest: 1, Position: payment(n).Position, Outcome: make([]byte, 5000)}
		}
		r.add(memberID(n%20), fmt.Sprint(n), entries[n], month)
	}
	each := float64(r.bytesInUse()-empty) / (perMonth * months)
	if t.Logf("%.1f bytes a key", each); each > 28 {
		t.Fail()
	}
	for range 4000 {
		n := random.IntN(perMonth * months)
		got, found := r.find(memberID(n%20), fmt.Sprint(n))
		age, want := float64(perMonth*months-n)/perMonth, entries[n]
		isErased := bytes.Equal(got.Outcome, stub)
		if !found || got.Position != want.Position || got.Digest != want.Digest || age < 1 && !bytes.Equal(got.Outcome, want.Outcome) || age > 2 && !isErased {
			t.Fatalf("after %.1f lives, %+v is %+v, %v", age, want, got, found)
		}
	}
}

func TestAPassGivesBackAllRoomInSmallSteps(t *testing.T) {
	r := newRig(t)
	r.keepsKeys = true
	for n := range 30_000 {
		e, life := payment(n), time.Hour
		if n%100 == 0 {
			life = month
		} else if n%1000 == 1 {
			e.Outcome = make([]byte, 256<<10)
		}
		r.add(memberID(n%7), fmt.Sprint(n), e, life)
	}
	r.now, r.keepsKeys = r.now.Add(2*time.Hour), false
	for at := []byte{0}; at != nil; {
		before := r.bytesInUse()
		r.do(func(s programs.System) (err error) {
			at, err = Tidy(s, at, r.tidying(time.Hour))
			return err
		})
		if freed := before - r.bytesInUse(); freed > 2<<20 {
			t.Fatalf("one step freed %d bytes", freed)
		}
	}
	for n := range 30_000 {
		if _, found := r.find(memberID(n%7), fmt.Sprint(n)); found != (n%100 == 0) {
			t.Fatalf("key %d: found is %v", n, found)
		}
	}
	r.do(func(s programs.System) error {
		size, err := Bytes(s)
		if size < 300*fixedBytes || size > 40<<10 {
			t.Errorf("300 keys take %d bytes", size)
		}
		return err
	})
}

func TestABurstIsDroppedThoughItsMemberNeverWritesAgain(t *testing.T) {
	r := newRig(t)
	for n := range 10_000 {
		e := payment(n)
		if n%100 == 0 {
			e.Outcome = make([]byte, 5000)
		}
		r.add("burst", fmt.Sprint(n), e, time.Hour)
	}
	full := r.bytesInUse()
	r.now = r.now.Add(2 * time.Hour)
	for n := range 200 {
		r.add("steady", fmt.Sprint(n), payment(n), time.Hour)
	}
	if left := r.bytesInUse(); left > full/20 {
		t.Errorf("%d of %d bytes are still in use", left, full)
	}
}

// A deleted page is overwritten, so it is in the leader's memory and in the entry of whoever wrote next.
func TestOneWriteDropsOnlyAFewLargeOutcomes(t *testing.T) {
	const outcomeBytes = 256 << 10
	r := newRig(t)
	for n := range 100 {
		r.add("bulky", fmt.Sprint(n), Entry{Outcome: make([]byte, outcomeBytes)}, time.Hour)
	}
	r.now = r.now.Add(2 * time.Hour)
	for n := range 30 {
		before := r.bytesInUse()
		r.add("payer", fmt.Sprint(n), payment(n), time.Hour)
		if freed := before - r.bytesInUse(); freed > 2<<20 {
			t.Fatalf("one write freed %d bytes", freed)
		}
	}
	if left := r.bytesInUse(); left > outcomeBytes {
		t.Errorf("%d bytes are still in use", left)
	}
}

func TestMembersWhoseKeysHaveOneNameKeepTheirOwnEntries(t *testing.T) {
	ada, eve := placeOf("ada", "k"), placeOf("ada", "k")
	eve.member = "eve"
	p, err := parse(pack([]record{{place: eve, form: formOf(nil, 0)}}))
	if _, found := p.search(ada); found || err != nil {
		t.Errorf("one member's key was found as another's, or %v", err)
	}
	if _, found := p.search(eve); !found {
		t.Error("the key was not found")
	}
}

func FuzzPage(f *testing.F) {
	var records []record
	for n := range 40 {
		e := payment(n)
		records = append(records, record{placeOf(memberID(n%3), fmt.Sprint(n)), e.Digest, formOf(e.Outcome, e.RowID), [numberCount]uint64{e.Position, 7, 1 << 16}})
	}
	slices.SortFunc(records, func(a, b record) int { return a.compare(b.place) })
	f.Add(bytes.TrimRight(pack(records), "\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := unpack(nil, data)
		if count, size := fitting(records, pageBytes); err != nil || count < len(records) || size > pageBytes {
			return
		}
		again, err := unpack(nil, pack(records))
		for i := range again {
			_, _ = again[i].form.fill(1)
			if !again[i].has(rowOffset) {
				again[i].numbers[rowOffset] = records[i].numbers[rowOffset]
			}
		}
		if err != nil || !reflect.DeepEqual(again, records) {
			t.Errorf("%v became %v, %v", records, again, err)
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	r := newRig(b)
	for n := 0; b.Loop(); n++ {
		r.add(memberID(n%20), fmt.Sprint(n), payment(n), month)
	}
	b.ReportMetric(float64(r.bytesInUse())/float64(b.N), "bytes/key")
}

// Level 2 left zeros after a page's records, or no room at all.
func TestAPageOfLevelTwoKeepsItsHalfDigestsBesideWholeOnes(t *testing.T) {
	const old = 150
	for _, spare := range []int{0, old*halfBytes - 1, old * halfBytes, old*halfBytes + 200} {
		r := newRig(t)
		for n := range old {
			r.add("ada", fmt.Sprint(n), payment(n), month)
		}
		r.do(func(s programs.System) error {
			only, err := queryOne(s, selectPages)
			p, _ := parse(only.data)
			if err != nil || len(p.records) != old*p.recordSize {
				return fmt.Errorf("the keys are not in one page: %w", err)
			}
			end := len(only.data) - cap(p.records) + len(p.records)
			return s.Exec(updatePage, append(only.data[:end:end], make([]byte, spare)...), only.id)
		})
		for n := old; n < 3*old; n++ {
			r.add("ada", fmt.Sprint(n), payment(n), month)
		}
		for n := range 3 * old {
			want := payment(n).Digest
			if n < old {
				want = uint64(uint32(want))
			}
			if got, _ := r.find("ada", fmt.Sprint(n)); got.Digest != want {
				t.Fatalf("with %d bytes to spare, key %d has the digest %x, and not %x", spare, n, got.Digest, want)
			}
		}
	}
}

// BenchmarkAddForYears keeps every key, of which a sixtieth are live.
func BenchmarkAddForYears(b *testing.B) {
	const keys = 200_000
	r := newRig(b)
	r.keepsKeys = true
	add := func(n int) {
		r.now = r.now.Add(60 * month / keys)
		r.add(memberID(n%20), fmt.Sprint(n), payment(n), month)
	}
	for n := range keys {
		add(n)
	}
	for n := keys; b.Loop(); n++ {
		add(n)
	}
	b.ReportMetric(float64(r.bytesInUse())/float64(keys+b.N), "bytes/key")
}
