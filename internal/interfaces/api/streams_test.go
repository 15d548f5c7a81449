package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func TestStreamsExpireAndAreBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		table := newStreams(2, time.Minute)
		var (
			all    [3]*stream
			batons [3]string
		)
		for i := range all {
			all[i] = &stream{held: new(hold)}
			batons[i] = table.put(all[i])
			time.Sleep(25 * time.Second)
			if i == 1 && table.put(&stream{}) == "" {
				t.Error("a blank stream got no baton")
			}
		}
		if table.remove(batons[0]) != nil || !all[0].closed || table.remove(batons[1]) != all[1] {
			t.Error("making room didn't close the oldest stream, and only that")
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if table.remove(batons[2]) != nil || !all[2].closed || all[1].closed {
			t.Error("time didn't close the waiting stream, and only that")
		}
		table.close()
		if table.put(all[1]); !all[1].closed {
			t.Error("a stream outlived the server")
		}
	})
}
