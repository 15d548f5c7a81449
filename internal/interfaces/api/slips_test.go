package api_test

import "testing"

func TestARequestThatWouldBeMisreadCommitsNothing(t *testing.T) {
	d := startBank(t)
	const sql, write = "/v1/strands/bank/sql", `"sql": "CREATE TABLE slip(x)"`
	for _, path := range []string{sql, "/v1/strands/bank/outbox"} {
		for body, want := range map[string]string{
			"{\"sql\": \"CREATE TABLE slip(m\xfcller)\"}": "not UTF-8",
			`{"statements": [{` + write + `}, {}]}`:       "statement 2 has no",
			`{"statements": [{` + write + `}, null]}`:     "statement 2 has no",
			`{` + write + `, "key": ""}`:                  "is empty",
			``:                                            "statements",
		} {
			d.raw(t, "POST", path, body).want(t, 400, want)
		}
		d.raw(t, "POST", path+"?key=k", `{`+write+`}`).want(t, 400, "URL")
		d.raw(t, "POST", path+"?expires=soon", `{`+write+`}`).want(t, 400, "URL")
		d.raw(t, "POST", path, `{`+write+`}`, "Idempotency-Key", "").want(t, 400, "is empty")
	}
	pipeline := `{"requests": [{"type": "execute", "stmt": {` + write + `}}, {"type": "close"}]}`
	d.raw(t, "POST", "/strands/bank/v3/pipeline", pipeline, "Idempotency-Key", "").want(t, 400, "is empty")
	d.raw(t, "POST", sql, `{"sql": "SELECT count(*) FROM sqlite_schema WHERE name = 'slip'", "key": null}`).want(t, 200, "[[0]]")
}
