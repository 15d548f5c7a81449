package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/programs"
)

func TestPackingKeepsEveryField(t *testing.T) {
	m := Member{"m", "Ada", caps.MustParse("write,insert:pay"), "treasurer", true}
	d := Device{ids.Device{1}, "m", "phone", true, 1 << 63, true, true, true, 2, "founder", time.Unix(3, 0).UTC(), "alias", []byte{4}, []byte{5}, []byte{9}, 6, 7, -8}
	want := []Device{d, {ID: ids.Device{2}, Host: true}}
	if got := slices.Collect(DevicesFrom(want[1], want[0]).All()); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v came back as %+v", want, got)
	}
	var members Members
	if members.Put(m); members.Get(m.ID) != m {
		t.Errorf("%+v came back as %+v", m, members.Get(m.ID))
	}
}

func TestRowsAreAMapWhoseCopiesNeverChange(t *testing.T) {
	for seed := range uint64(30) {
		random, model := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
		var table, earlier, sorted rows
		var earlierModel map[string]string
		for step := range 400 {
			key, value := strconv.Itoa(random.IntN(300)+int(seed%2)*100_000), string(make([]byte, random.IntN(200)))
			want, wanted := model[key]
			if got, found := table.find(key); found != wanted || got != want {
				t.Fatalf("seed %d: %s has %d bytes (%v), and not %d", seed, key, len(got), found, len(want))
			}
			table.put(key, []byte(value))
			if model[key] = value; step == 200 {
				earlier, earlierModel = table, maps.Clone(model)
			}
		}
		for _, key := range slices.Sorted(maps.Keys(model)) {
			sorted.put(key, []byte(model[key]))
		}
		if !maps.Equal(maps.Collect(table.all), model) || table.count != len(model) || !maps.Equal(maps.Collect(earlier.all), earlierModel) {
			t.Fatalf("seed %d: the rows are not those that were put", seed)
		}
		if !reflect.DeepEqual(table, sorted) {
			t.Fatalf("seed %d: the order of filling shows", seed)
		}
	}
}

// crowdOf has so many members with two devices each. A few are admins, store the strand or have been removed.
func crowdOf(members int) *Roster {
	r, random := &Roster{DiscoveryKeys: make([][32]byte, 1)}, rand.NewChaCha8([32]byte{})
	for i := range 2 * members {
		m := Member{ID: strconv.Itoa(i / 2), Name: "member", Caps: caps.Of(caps.Write)}
		if i/2%500 == 7 {
			m.Caps = caps.Of(caps.Admin)
		}
		d := Device{Member: m.ID, Consent: make([]byte, 64), Storage: i%1000 == 3, Removed: i%5 == 0, Alias: "alias"}
		_, _ = random.Read(d.ID[:])
		r.Members.Put(m)
		r.Devices.Put(d)
	}
	return r
}

func TestTheLargestRosterIsLoadedWithLittleGarbage(t *testing.T) {
	w := newWorld(t)
	w.ok(w.writer.System(func(s programs.System) error {
		for i := range maxDevices - 1 {
			id := device(fmt.Sprint(i)).String()
			w.ok(s.Exec(`INSERT INTO strand_members VALUES (?1, ?1, 'read', NULL, 0, NULL)`, id[:12]))
			w.ok(s.Exec(`INSERT INTO strand_devices VALUES (?1, ?2, 0, 0, ?2, 0, NULL)`, id, id[:12]))
			w.ok(s.Exec(`INSERT INTO strand_private_devices VALUES (?, 0, zeroblob(64), 0, 0, 0)`, id))
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r, err := Load(s)
		runtime.ReadMemStats(&after)
		if w.ok(err); r.Devices.Len() != maxDevices || after.TotalAlloc-before.TotalAlloc > 50<<20 {
			t.Errorf("%d devices took %d MB", r.Devices.Len(), (after.TotalAlloc-before.TotalAlloc)>>20)
		}
		var oneByOne Devices
		for d := range r.Devices.All() {
			oneByOne.Put(d)
		}
		if !reflect.DeepEqual(oneByOne, r.Devices) {
			t.Error("they are not packed as they would have been one by one")
		}
		return nil
	}))
}

func TestALookupAllocatesNothing(t *testing.T) {
	r := crowdOf(200)
	id := r.Active(func(Device) bool { return true })[100].ID
	if allocations := testing.AllocsPerRun(10, func() { _, _, _ = r.Authority(id) }); allocations > 0 {
		t.Errorf("it allocates %v times", allocations)
	}
}

func TestAnIndexGivesTheSameOutlinesUntilAnyoneChanges(t *testing.T) {
	r := crowdOf(100)
	index := r.IndexOutlines()
	for d := range DevicesFrom(append(slices.Collect(r.Devices.All()), Device{ID: ids.Device{9}})...).All() {
		want, _ := r.Outline(d.ID, false)
		if got, err := index.Outline(r, d.ID); err != nil || string(got) != string(want) {
			t.Fatalf("%s (%v), and not %s", got, err, want)
		}
	}
	renamed, promoted, joined := r.clone(), r.clone(), r.clone()
	renamed.Name = "market"
	promoted.Members.Put(Member{ID: "1", Caps: caps.Of(caps.Admin)})
	joined.Devices.Put(Device{Member: "1"})
	if !index.Fits(renamed) || index.Fits(promoted) || index.Fits(joined) {
		t.Error("it fits:", index.Fits(renamed), index.Fits(promoted), index.Fits(joined))
	}
}

func BenchmarkOutline(b *testing.B) {
	for _, members := range []int{10, 1000} {
		r := crowdOf(members)
		id, index := r.Active(func(Device) bool { return true })[5].ID, r.IndexOutlines()
		b.Run("walk/"+strconv.Itoa(members), func(b *testing.B) {
			for b.Loop() {
				_, _ = r.Outline(id, false)
			}
		})
		b.Run("index/"+strconv.Itoa(members), func(b *testing.B) {
			for b.Loop() {
				_, _ = index.Outline(r, id)
			}
		})
		b.Run("authority/"+strconv.Itoa(members), func(b *testing.B) {
			for b.Loop() {
				_, _, _ = r.Authority(id)
			}
		})
	}
}
