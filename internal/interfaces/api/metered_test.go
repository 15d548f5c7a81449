package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/device/node"
)

func startSmallBank(t *testing.T, relays ...string) *device {
	d := startDevice(t, relays...)
	node.Unwrap(d.node).Pool().FitMemory(128 << 20)
	d.raw(t, "POST", "/v1/strands", `{"name": "bank", "as": "ada"}`).want(t, http.StatusOK)
	return d
}

func TestAReplyThatNobodyReadsGivesWayToAnother(t *testing.T) {
	t.Parallel()
	const path, large = "/v1/strands/bank/sql", `{"sql": "SELECT zeroblob(1000000) FROM generate_series(1, 30)"}`
	d := startSmallBank(t)
	r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, d.URL()+path, strings.NewReader(large)))
	r.Header.Set("Authorization", "Bearer "+d.Token())
	unread, err := http.DefaultClient.Do(r)
	check(err)
	defer unread.Body.Close()
	equal(t, d.raw(t, "POST", path, large).status, http.StatusOK)
	if _, err := io.Copy(io.Discard, unread.Body); err == nil {
		t.Error("the node held both replies")
	}
}

func TestARequestThatTheNodeCouldNotHoldIsRefused(t *testing.T) {
	t.Parallel()
	d := startSmallBank(t)
	list := func(n int) string {
		return fmt.Sprintf(`{"statements": [%s{"sql": "SELECT 2"}]}`, strings.Repeat(`{"sql": "SELECT 1"},`, n))
	}
	d.raw(t, "POST", "/v1/strands/bank/sql", list(490_000)).want(t, http.StatusRequestEntityTooLarge, "memory")
	d.raw(t, "POST", "/v1/strands/bank/sql", list(4_000)).want(t, http.StatusOK, "[[2]]")
}

func TestALargeHranaReplyIsSentAsItIsEncoded(t *testing.T) {
	t.Parallel()
	const stmt = `"stmt": {"sql": "SELECT value, printf('%.1000c', char(1)) FROM generate_series(1, 1000)"}`
	d := startSmallBank(t)
	for endpoint, body := range map[string]string{
		"pipeline": `{"requests": [{"type": "execute", ` + stmt + `}]}`,
		"cursor":   `{"batch": {"steps": [{` + stmt + `}]}}`,
	} {
		r := d.raw(t, "POST", "/strands/bank/v3/"+endpoint, body)
		equal(t, r.header.Get("Content-Length"), "")
		equal(t, strings.Count(r.body, `\u0001`), 1_000_000)
		for line := range strings.Lines(r.body) {
			equal(t, json.Valid([]byte(line)), true)
		}
	}
}

func TestALiveQueryThatOutgrowsTheNodeEnds(t *testing.T) {
	t.Parallel()
	wantOutgrownQueryToEnd(t, startSmallBank(t))
}

func TestALiveQueryThatOutgrowsItsVoterEnds(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	voter, phone := startSmallBank(t, relay), startDevice(t, relay)
	link := must(voter.node.Strands()[0].Invite(t.Context(), strandline.InviteOptions{Device: true})).Link
	must(phone.Join(t.Context(), link, strandline.JoinOptions{NoCopy: true}))
	wantOutgrownQueryToEnd(t, phone)
}

func wantOutgrownQueryToEnd(t *testing.T, d *device) {
	d.raw(t, "POST", "/v1/strands/bank/sql", `{"sql": "CREATE TABLE t AS SELECT value AS n FROM generate_series(1, 4)"}`).want(t, http.StatusOK)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var ended error
	for _, ended = range d.node.Strands()[0].Watch(ctx, strandline.SQL("SELECT CAST(zeroblob(n) || '' AS BLOB) AS s FROM t ORDER BY s")) {
		d.raw(t, "POST", "/v1/strands/bank/sql", `{"sql": "UPDATE t SET n = 16000000"}`).want(t, http.StatusOK)
	}
	if !ration.NeverFits(ended) {
		t.Error("it ended with", ended)
	}
}
