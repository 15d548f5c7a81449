package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// serverless plays Turso's serverless client, which drops its baton after any status but 200.
type serverless struct {
	*testing.T
	d          *device
	url, baton string
}

func (d *device) connectServerless(t *testing.T, url string) *serverless {
	return &serverless{T: t, d: d, url: url}
}

func (c *serverless) post(endpoint, fields string, headers ...string) reply {
	c.Helper()
	got := c.d.raw(c, "POST", c.url+"/v3/"+endpoint, fmt.Sprintf(`{"baton": %q, %s}`, c.baton, fields), headers...)
	var next struct{ Baton string }
	check(json.NewDecoder(strings.NewReader(got.body)).Decode(&next))
	c.baton = next.Baton
	return got
}

func (c *serverless) ask(request string, headers ...string) reply {
	c.Helper()
	return c.post("pipeline", `"requests": [`+request+`, `+getAutocommit+`]`, headers...)
}

func (c *serverless) run(sql string, headers ...string) reply {
	c.Helper()
	return c.post("cursor", `"batch": {"steps": [{"stmt": {"sql": "`+sql+`"}}, {"stmt": {"sql": "SELECT 1"}, "condition": {"type": "is_autocommit"}}]}`, headers...)
}

func (c *serverless) exec(sql string) reply {
	c.Helper()
	return c.ask(`{"type": "sequence", "sql": "` + sql + `"}`)
}

func TestNoRefusalInsideATransactionLetsTheRestCommitAlone(t *testing.T) {
	t.Parallel()
	const inTransaction = `"is_autocommit":false`
	at := func(other string) func(*serverless) reply {
		return func(c *serverless) reply {
			defer func(url string) { c.url = url }(c.url)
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
			lone := d.connectServerless(t, "/strands/bank")
			for _, way := range [][2]string{{"tx", "ROLLBACK"}, {"tx", "COMMIT"}, {"mixed", "ROLLBACK"}, {"mixed", "COMMIT"}} {
				c, end := d.connectServerless(t, "/strands/bank/"+way[0]), way[1]
				lone.exec("UPDATE accounts SET balance = 100")
				c.exec("BEGIN")
				c.run(debit)
				refused := mishap(c)
				c.run(credit)
				d.wantBalances(t, 100, 100)
				refused.want(t, 200, says)
				c.exec(credit+"; COMMIT").want(t, 200, `"error"`, inTransaction)
				c.exec("ROLLBACK; BEGIN").want(t, 200, `"error"`, inTransaction)
				c.exec(end+";"+credit).want(t, 200, `"error"`, inAutocommit)
				d.wantBalances(t, 100, 100)
				if way[0] == "tx" {
					c.exec("BEGIN; " + credit + "; COMMIT")
				} else {
					c.run(credit)
				}
				d.wantBalances(t, 100, 110)
			}
		})
	}
}

func TestNoLostReplyLetsTheRestOfATransactionCommitAlone(t *testing.T) {
	t.Parallel()
	for name, mishap := range map[string]func(*serverless){
		"the request is lost":  func(*serverless) {},
		"the reply is lost":    func(c *serverless) { c.run(balance) },
		"the token is refused": func(c *serverless) { c.run(balance, "Authorization", "Bearer wrong") },
		"the client hangs up": func(c *serverless) {
			ctx, cancel := context.WithTimeout(c.Context(), 200*time.Millisecond)
			defer cancel()
			body := fmt.Sprintf(`{"baton": %q, "requests": [{"type": "sequence", "sql": "SELECT count(*) FROM generate_series(1, 1e10)"}, %s]}`, c.baton, getAutocommit)
			r := must(http.NewRequestWithContext(ctx, http.MethodPost, c.d.URL()+c.url+"/v3/pipeline", strings.NewReader(body)))
			r.Header.Set("Authorization", "Bearer "+c.d.Token())
			if response, err := http.DefaultClient.Do(r); err == nil {
				response.Body.Close()
				c.Fatal("an endless query was answered")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startBank(t)
			connect := func() *serverless { return d.connectServerless(t, "/strands/bank") }
			c, older := d.connectServerless(t, "/strands/bank/tx"), connect()
			older.run(balance)
			c.exec("BEGIN")
			c.run(debit)
			mishap(c)
			c.baton = ""
			refused := c.run(credit)
			d.wantBalances(t, 100, 100)
			refused.want(t, 200, "got no reply", "ROLLBACK")
			// Neither a read nor the client's question after an error clears it.
			c.post("pipeline", `"requests": [`+getAutocommit+`]`)
			c.run(balance).want(t, 200, "got no reply")
			c.exec(credit).want(t, 200, "got no reply")
			c.post("pipeline", `"requests": [{"type": "batch", "batch": {"steps": [{"stmt": {"sql": "BEGIN IMMEDIATE"}}, {"stmt": {"sql": "`+
				credit+`"}}, {"stmt": {"sql": "COMMIT"}}]}}, `+getAutocommit+`]`).want(t, 200, "got no reply")
			d.wantBalances(t, 100, 100)

			older.run(credit)
			c.exec("ROLLBACK")
			c.exec("BEGIN; " + credit + "; COMMIT")
			connect().run(credit)
			d.wantBalances(t, 100, 130)
		})
	}
}
