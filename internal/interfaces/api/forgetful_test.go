package api_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAForgetfulClientLeavesNoSettingForALaterCall(t *testing.T) {
	t.Parallel()
	const off, on, legacy = "PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON", "PRAGMA legacy_alter_table = ON"
	for client, ending := range map[string]string{
		"libsql-remote-go-9d5d30": "",
		"libsql-remote-0.9.30":    `, {"type": "get_autocommit"}, {"type": "close"}`,
	} {
		d := startBank(t)
		for _, c := range []struct {
			texts   []string
			refused bool
		}{
			{[]string{off}, true}, {[]string{legacy}, true}, {[]string{credit, off}, true},
			{[]string{off, "PRAGMA foreign_keys"}, true}, {[]string{off, "SELECT 1"}, true},
			{[]string{off, credit}, true}, {[]string{off, "BEGIN", credit, "COMMIT"}, true}, {[]string{"BEGIN", legacy, credit, "COMMIT"}, true},
			{[]string{off, credit, on}, false}, {[]string{off, "BEGIN", credit, "COMMIT", on}, false}, {[]string{"BEGIN", off, credit, "COMMIT"}, false},
			{[]string{"BEGIN", legacy, credit, "PRAGMA legacy_alter_table = OFF", "COMMIT"}, false}, {[]string{off, on}, false},
		} {
			var steps []string
			for _, text := range c.texts {
				steps = append(steps, fmt.Sprintf(`{"stmt": {"sql": %s}}`, must(json.Marshal(text))))
			}
			body := fmt.Sprintf(`{"requests": [{"type": "batch", "batch": {"steps": [%s]}}%s]}`, strings.Join(steps, ","), ending)
			got := d.raw(t, "POST", "/strands/bank/v2/pipeline", body, "X-Libsql-Client-Version", client)
			if ending != "" && slices.Contains(c.texts, "BEGIN") {
				got.want(t, 400, "nothing was run")
			} else if got.status != 200 || strings.Contains(got.body, `"message"`) != c.refused {
				t.Errorf("%s sent %q and got %d %s", client, c.texts, got.status, got.body)
			}
		}
		d.wantBalances(t, 100, map[bool]int64{true: 140, false: 110}[ending == ""])
	}
}

// The libsql package keeps its baton after an HTTP error, and drops it after any other answer to a close.
func TestATransactionThatItsClientCutsOffCommitsNothingMore(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	for _, restart := range []bool{false, true} {
		var opened struct{ Baton string }
		check(json.Unmarshal([]byte(d.raw(t, "POST", "/strands/bank/v3/pipeline",
			`{"requests": [{"type": "sequence", "sql": "BEGIN; `+debit+`"}]}`).body), &opened))
		if restart {
			d.Close()
			check(d.server.Shutdown(t.Context()))
			d.serve()
		}
		for i, sql := range []string{credit, credit, "COMMIT"} {
			got := d.raw(t, "POST", "/strands/bank/v3/pipeline", `{"baton": "`+opened.Baton+`", "requests": [
				{"type": "batch", "batch": {"steps": [{"stmt": {"sql": "`+sql+`"}}]}}, {"type": "get_autocommit"}, {"type": "close"}]}`)
			got.want(t, []int{400, 400, 200}[i], `"message"`)
		}
	}
	d.wantBalances(t, 100, 100)
}
