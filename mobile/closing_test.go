package mobile_test

import (
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/mobile"
)

func TestAWaitThatIsCutShortIsNeitherInternalNorInvalid(t *testing.T) {
	for name, closes := range map[string]bool{"by Close": true, "by its time limit": false} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t)
			check(p.serverNode.Close())
			check(p.phoneNode.Close())
			config := mobile.NewConfig(p.phoneDir)
			config.RelayedOnly = true
			if !closes {
				config.TimeoutMillis = 300
			}
			phone := must(mobile.Open(config))
			defer phone.Close()
			s := must(phone.Strand("jar"))
			route := func(method, path, body string) func() error {
				return func() error { return errOf(phone.Call(method, jar+path, body)) }
			}
			var calls sync.WaitGroup
			defer calls.Wait()
			for name, call := range map[string]func() error{
				"Query":     func() error { return errOf(s.Query(sql("SELECT * FROM jar"), "fresh")) },
				"DropCopy":  s.DropCopy,
				"SyncOnce":  func() error { return phone.SyncOnce(config.TimeoutMillis) },
				"a read":    route("POST", "/sql", `{"sql": "SELECT * FROM jar"}`),
				"a write":   route("POST", "/sql", `{"sql": "DELETE FROM jar"}`),
				"members":   route("GET", "/members", ""),
				"histories": route("POST", "/histories", ""),
			} {
				calls.Go(func() {
					err := call()
					if err == nil || mobile.ErrorCode(err.Error()) == "internal" || mobile.ErrorCode(err.Error()) == "invalid" {
						t.Error(name, "gave", err)
					}
				})
			}
			if closes {
				time.Sleep(300 * time.Millisecond)
				check(phone.Close())
			}
		})
	}
}
