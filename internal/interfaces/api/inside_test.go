package api_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
)

// stating plays the serverless client with the header that states its URL. It goes where replies send it.
type stating struct {
	serverless
	given string
}

func (c *stating) ask(request string) reply {
	c.Helper()
	got := c.post("pipeline", `"requests": [`+request+`, `+getAutocommit+`]`, hrana.URLHeader, "https://proxy.test"+c.given)
	var next struct {
		URL string `json:"base_url"`
	}
	if check(json.Unmarshal([]byte(got.body), &next)); next.URL != "" {
		c.url = strings.TrimPrefix(next.URL, "https://proxy.test")
	}
	return got
}

func (c *stating) exec(sql string) reply {
	c.Helper()
	return c.ask(`{"type": "sequence", "sql": "` + sql + `"}`)
}

func (d *device) restartServer(t *testing.T) {
	d.Close()
	check(d.server.Shutdown(t.Context()))
	d.serve()
}

func TestAClientThatStatesItsURLNeverSplitsATransaction(t *testing.T) {
	t.Parallel()
	const lost, inTransaction = "got no reply", `"is_autocommit":false`
	d := startBank(t)
	for _, way := range []struct{ url, end, says string }{
		{"/strands/bank/", "ROLLBACK", `"sequence"`},
		{"/strands/bank", "COMMIT", "UNKNOWN_OUTCOME"},
		{"/strands/bank", "BEGIN; COMMIT", `"sequence"`},
		{"/optimistic/bank", "ROLLBACK", lost},
	} {
		connect := func() *stating { return &stating{serverless{T: t, d: d, url: way.url}, way.url} }
		c := connect()
		c.exec("UPDATE accounts SET balance = 100; BEGIN")
		c.exec(debit)
		connect().exec(credit) // which waits for nobody
		d.restartServer(t)
		c.baton = ""
		c.exec(credit).want(t, 200, lost, inTransaction)
		c.exec(credit+"; COMMIT").want(t, 200, lost, inTransaction)
		c.exec(balance).want(t, 200, lost, inTransaction)
		c.ask(`{"type": "batch", "batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": "`+credit+`"}}, {"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 1}}]}}`).want(t, 200, lost)
		c.exec(way.end).want(t, 200, way.says, inAutocommit)
		d.wantBalances(t, 100, 110)
		c.baton = "" // outside a transaction that is harmless
		c.exec(credit)
		d.wantBalances(t, 100, 120)
	}
}

func TestAWrongStatedURLIsRefused(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, url := range []string{
		"/strands/bank", "proxy.test", "%", "http://proxy.test/strands/shop", "http://proxy.test/stale/bank", "http://proxy.test/strands/bank/tx", "http://proxy.test/db?x",
	} {
		c := &serverless{T: t, d: d, url: "/strands/bank"}
		c.run(credit, hrana.URLHeader, url).want(t, 400, hrana.URLHeader)
	}
	d.wantBalances(t, 100, 100)
}

// This shows a limit that docs/guarantees.md states. The stray is byte for byte a new connection's first write.
func TestWithoutItsURLAStrayAfterARestartPassesForANewConnection(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	c := &serverless{T: t, d: d, url: "/strands/bank"}
	c.exec("BEGIN")
	c.run(debit)
	d.restartServer(t)
	c.baton = ""
	c.run(credit)
	d.wantBalances(t, 100, 110)
}
