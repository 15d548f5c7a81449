package api_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/failure"
)

// oldUse is a stream that a released program served under a key, and what it left.
type oldUse struct {
	Key       string
	Pipelines []json.RawMessage
	Replies   []any
	Payments  int64
	Position  uint64
}

// repeat sends the stream's pipelines again.
func (u oldUse) repeat(t *testing.T, d *device) (replies []any) {
	t.Helper()
	baton := ""
	for _, requests := range u.Pipelines {
		var next struct {
			Baton   string
			Results any
		}
		got := d.raw(t, "POST", "/strands/bank/v3/pipeline", fmt.Sprintf(`{"baton": %q, "requests": %s}`, baton, requests), "Idempotency-Key", u.Key)
		check(json.Unmarshal([]byte(got.body), &next))
		baton, replies = next.Baton, append(replies, next.Results)
	}
	return replies
}

// testdata/keys/write.py made the folders.
func TestKeysAndOutboxesOfEarlierReleasesAreHonoured(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"second", "third"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			archive, dir := must(zip.OpenReader("testdata/keys/"+release+"-release.zip")), t.TempDir()
			defer archive.Close()
			check(os.CopyFS(dir, archive))
			var told struct {
				Uses   []oldUse
				Outbox map[string]string
			}
			check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, "told.json"))), &told))
			d := startDeviceIn(t, filepath.Join(dir, "data"))
			bank := must(d.node.Strand("bank"))
			must(bank.Vouch(t.Context())) // the folder is a copy

			states := map[string]strandline.WriteState{"queued queued": strandline.Committed, "queued alone": strandline.Committed, "doubt never ran": strandline.Rejected}
			if release == "third" { // the second stored no key with a doubt
				states["doubt twins"] = strandline.Committed
			}
			for entry, want := range states {
				if got := must(bank.Await(t.Context(), told.Outbox[entry])); got.State != want {
					t.Errorf("%s ended as %+v", entry, got)
				}
			}
			equal(t, []int64{d.payments(t, "queued"), d.payments(t, "never ran")}, []int64{1, 0})

			// Only the third release stored its commits where a key alone is sure to find them.
			noCommit := map[string]failure.Code{"second": failure.UnknownOutcome, "third": failure.Rejected}[release]
			for range 2 {
				_, err := bank.Withdraw(t.Context(), "unheard of")
				wantCode(t, err, noCommit)
			}
			_, err := bank.Batch(t.Context(), []strandline.Statement{{SQL: "CREATE TABLE too_late(a)"}}, strandline.Key("unheard of"))
			wantCode(t, err, failure.Rejected)

			var answeredAsBefore []string
			for _, u := range told.Uses {
				if again := u.repeat(t, d); reflect.DeepEqual(again, u.Replies) {
					answeredAsBefore = append(answeredAsBefore, u.Key)
				} else if !strings.Contains(fmt.Sprint(again), fmt.Sprintf("committed at position %d]", u.Position)) {
					t.Errorf("%s committed at %d, and its repeat is told %v", u.Key, u.Position, again)
				}
				position, err := bank.Withdraw(t.Context(), u.Key)
				if u.Payments == 0 {
					wantCode(t, err, noCommit)
				} else if position != u.Position || err != nil {
					t.Errorf("%s committed at %d, and its withdrawal gives %d, %v", u.Key, u.Position, position, err)
				}
				if got := d.payments(t, u.Key); got != u.Payments {
					t.Errorf("%s made %d payments, and now has %d", u.Key, u.Payments, got)
				}
			}
			equal(t, answeredAsBefore, []string{"alone", "chain", "rejected", "two requests", "withdrawn early"})
		})
	}
}
