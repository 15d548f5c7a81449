package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// serverless plays Turso's serverless client, which drops its baton after any status but 200, and goes where replies send it.
type serverless struct {
	*testing.T
	d          *device
	url, baton string
	// stated is the URL that it states, if any.
	stated string
}

const proxyURL = "https://proxy.test"

func (d *device) connectServerless(t *testing.T, url string) *serverless {
	return &serverless{T: t, d: d, url: url, stated: proxyURL + url}
}

func (c *serverless) post(endpoint, fields string, headers ...string) reply {
	c.Helper()
	headers = append([]string{hrana.URLHeader, c.stated}, headers...)
	got := c.d.raw(c, "POST", c.url+"/v3/"+endpoint, fmt.Sprintf(`{"baton": %q, %s}`, c.baton, fields), headers...)
	var next struct {
		Baton string `json:"baton"`
		URL   string `json:"base_url"`
	}
	check(json.NewDecoder(strings.NewReader(got.body)).Decode(&next))
	if c.baton = next.Baton; next.URL != "" {
		c.url = strings.TrimPrefix(next.URL, proxyURL)
	}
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
	const url, inTransaction = "/strands/bank", `"is_autocommit":false`
	at := func(other string) func(*serverless) reply {
		return func(c *serverless) reply {
			defer func(url, stated string) { c.url, c.stated = url, stated }(c.url, c.stated)
			c.url, c.stated = other, proxyURL+other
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
				c := d.connectServerless(t, url)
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
			c, older := connect(), connect()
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
				credit+`"}}, {"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 1}}]}}, `+getAutocommit+`]`).want(t, 200, "got no reply")
			d.wantBalances(t, 100, 100)

			older.run(credit)
			c.exec("ROLLBACK")
			c.run(credit)
			connect().run(credit)
			d.wantBalances(t, 100, 130)
		})
	}
}
