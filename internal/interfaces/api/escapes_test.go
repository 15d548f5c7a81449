package api_test

import "testing"

func TestHalfASurrogatePairIsRefused(t *testing.T) {
	d := startBank(t)
	for path, body := range map[string]func(text string) string{
		"/v1/strands/bank/sql": func(text string) string { return `{"sql": "SELECT hex(?)", "args": ["` + text + `"]}` },
		"/strands/bank/v3/pipeline": func(text string) string {
			return `{"requests": [{"type": "execute", "stmt": {"sql": "SELECT hex('` + text + `')"}}, {"type": "close"}]}`
		},
	} {
		for _, half := range []string{`\ud83d`, `\uDE00a`, `\ud83d\ud83d\ude00`, `\ud83d\n`, `\\\ud83d`, `\ude00\ud83d`} {
			d.raw(t, "POST", path, body(half)).want(t, 400, "surrogate pair")
		}
		d.raw(t, "POST", path, body(`\ud83d\uDE00\\ud83d\ufffd`)).want(t, 200, "F09F98805C7564383364EFBFBD")
	}
}
