package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// serverless plays Turso's serverless client, which drops its baton after any status but 200.
type serverless struct {
	*testing.T
	d          *device
	url, baton string
}

func (c *serverless) post(endpoint, fields string, headers ...string) reply {
	c.Helper()
	got := c.d.raw(c, "POST", c.url+"/v3/"+endpoint, fmt.Sprintf(`{"baton": %q, %s}`, c.baton, fields), headers...)
	var next struct{ Baton string }
	check(json.NewDecoder(strings.NewReader(got.body)).Decode(&next))
	c.baton = next.Baton
	return got
}

func (c *serverless) run(sql string, headers ...string) reply {
	c.Helper()
	return c.post("cursor", `"batch": {"steps": [{"stmt": {"sql": "`+sql+`"}}, {"stmt": {"sql": "SELECT 1"}, "condition": {"type": "is_autocommit"}}]}`, headers...)
}

func (c *serverless) exec(sql string) reply {
	c.Helper()
	return c.post("pipeline", `"requests": [{"type": "sequence", "sql": "`+sql+`"}, `+getAutocommit+`]`)
}

func TestNoRefusalInsideATransactionLetsTheRestCommitAlone(t *testing.T) {
	t.Parallel()
	const url, inTransaction = "/strands/bank", `"is_autocommit":false`
	at := func(other string) func(*serverless) reply {
		return func(c *serverless) reply {
			defer func() { c.url = url }()
			c.url = other
			return c.run(balance)
		}
	}
	d := startBank(t)
	for says, mishap := range map[string]func(*serverless) reply{
		"surrogate":    func(c *serverless) reply { return c.run(`SELECT 'thanks \ud83d'`) },
		"malformed":    func(c *serverless) reply { return c.post("pipeline", `"requests": [{"type": "nonsense"}]`) },
		"over 64 MiB":  func(c *serverless) reply { return c.run(strings.Repeat(" ", 64<<20)) },
		"whole number": func(c *serverless) reply { return c.run(balance, jsonapi.TimeoutHeader, "soon") },
		"ran out":      func(c *serverless) reply { return c.run(strings.Repeat(" ", 16<<20), jsonapi.TimeoutHeader, "1") },
		"another URL":  at("/stale/bank"),
		"NOT_FOUND":    at("/strands/renamed"),
		"STREAM_EXPIRED": func(c *serverless) reply {
			d.Close()
			check(d.server.Shutdown(t.Context()))
			d.serve()
			return c.run(balance)
		},
	} {
		t.Run(says, func(t *testing.T) {
			for _, end := range []string{"ROLLBACK", "COMMIT"} {
				c := &serverless{T: t, d: d, url: url}
				c.exec("UPDATE accounts SET balance = 100; BEGIN")
				c.run(debit)
				refused := mishap(c)
				c.run(credit)
				d.wantBalances(t, 100, 100)
				refused.want(t, 200, says)
				c.exec(credit+"; COMMIT").want(t, 200, `"error"`, inTransaction)
				c.exec("ROLLBACK; BEGIN").want(t, 200, `"error"`, inTransaction)
				c.exec(end+";"+credit).want(t, 200, `"error"`, inAutocommit)
				d.wantBalances(t, 100, 100)
				c.run(credit)
				d.wantBalances(t, 100, 110)
			}
		})
	}
}
