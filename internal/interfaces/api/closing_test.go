package api_test

import (
	"encoding/json"
	"testing"
)

func TestATransactionOutlastsACloseThatWasMeantToFollowItsCommit(t *testing.T) {
	t.Parallel()
	d := startBank(t)
	var opened struct{ Baton string }
	check(json.Unmarshal([]byte(d.raw(t, "POST", "/strands/bank/v3/pipeline", `{"requests": [{"type": "sequence", "sql": "BEGIN; `+debit+`"}]}`).body), &opened))
	end := func(sql string) reply {
		return d.raw(t, "POST", "/strands/bank/v3/pipeline", `{"baton": "`+opened.Baton+`", "requests": [{"type": "batch", "batch": {"steps": [
			{"stmt": {"sql": "`+sql+`"}}, {"stmt": {"sql": "COMMIT"}, "condition": {"type": "ok", "step": 0}}]}}, {"type": "get_autocommit"}, {"type": "close"}]}`)
	}
	end("SELECT nope").want(t, 400, "nope")
	end(credit).want(t, 200, `"baton":null`)
	d.wantBalances(t, 90, 110)
}
