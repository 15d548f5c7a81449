package outbox

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Damage takes any of the records of five keyed writes.
func TestAnIDNamesOneWriteWhateverDamageTakes(t *testing.T) {
	for seed := range uint64(100) {
		bubble.Test(t, func(t *testing.T) {
			o, random := openOffline(t), rand.New(rand.NewPCG(seed, 3))
			key := func(i int) string { return fmt.Sprint("key-", i) }
			var ids []string
			hasEntry, hasID := map[int]bool{}, map[int]bool{}
			for i := range 5 {
				id, err := o.Add(t.Context(), []byte(key(i)), key(i), time.Time{})
				noError(t, err)
				ids = append(ids, id)
			}
			o.Close()
			batch := o.Disk.NewBatch()
			survives := func(record []byte) bool {
				if random.IntN(2) == 0 {
					return true
				}
				batch.Delete(record)
				return false
			}
			for i, text := range ids {
				ticket, _ := parseTicket(text)
				id := ticket.ID
				hasEntry[i], hasID[i] = survives(storeKey(o.Strand, byOrdinal, uint64(i+1))), survives(o.idIndex(id))
				survives(o.keyIndex(key(i)))
			}
			noError(t, batch.Commit(true))

			o.Logger = slog.New(slog.DiscardHandler)
			o, err := Open(o.Options)
			noError(t, err)
			defer o.Close()
			_, err = o.Add(t.Context(), []byte("another"), "", time.Time{})
			noError(t, err)
			list, err := o.List()
			noError(t, err)
			for i, id := range ids {
				w, err := o.Get(id)
				listed := slices.ContainsFunc(list, func(w Write) bool { return w.ID == id })
				again, refusal := o.Add(t.Context(), []byte(key(i)), key(i), time.Time{})
				noError(t, refusal)
				switch {
				case listed != (hasEntry[i] || hasID[i]) || (again == id) != hasEntry[i]:
					t.Fatalf("seed %d: %s is listed: %v, and queued again it is %s", seed, id, listed, again)
				case !listed && !errors.Is(err, failure.NotFound):
					t.Fatalf("seed %d: %s is gone, and gives %+v, %v", seed, id, w, err)
				case listed && (w.ID != id || w.Key != key(i) || (w.Program != nil) != hasEntry[i]):
					t.Fatalf("seed %d: %s gives %+v, %v", seed, id, w, err)
				}
			}
			for _, ordinal := range o.waiting {
				w, err := o.load(ordinal)
				noError(t, err)
				tx, err := o.outgoing(ordinal, w, false)
				noError(t, err)
				if lost := string(tx.GetProgram()) != tx.GetKey() && tx.GetKey() != ""; lost != (tx.GetCause() == wire.Cause_CAUSE_DAMAGE) || lost && tx.GetDigest() == 0 {
					t.Fatalf("seed %d: it sends %v", seed, tx)
				}
			}
		})
	}
}
