package api_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func TestAForgetfulClientKeepsASettingOnlyWithItsWrites(t *testing.T) {
	t.Parallel()
	const off, legacy = "PRAGMA foreign_keys = OFF", "PRAGMA legacy_alter_table = ON"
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
			{[]string{off, credit}, false}, {[]string{off, "BEGIN", credit, "COMMIT"}, false},
			{[]string{"BEGIN", legacy, credit, "COMMIT"}, false}, {[]string{off, "PRAGMA foreign_keys = ON"}, false},
		} {
			var steps []string
			for _, text := range c.texts {
				steps = append(steps, fmt.Sprintf(`{"stmt": {"sql": %s}}`, must(json.Marshal(text))))
			}
			body := fmt.Sprintf(`{"requests": [{"type": "batch", "batch": {"steps": [%s]}}%s]}`, strings.Join(steps, ","), ending)
			got := d.raw(t, "POST", "/strands/bank/v2/pipeline", body, "X-Libsql-Client-Version", client)
			if got.status != 200 || strings.Contains(got.body, `"message"`) != c.refused {
				t.Errorf("%s sent %q and got %d %s", client, c.texts, got.status, got.body)
			}
		}
		d.wantBalances(t, 100, 140)
	}
}
