package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestAVoterThatCannotRecordItsRemovalDoesNotPassItOn(t *testing.T) {
	run(t, 3, 1, func(c *cluster) {
		admin, server, reader := c.devices[0], c.devices[2], c.devices[3]
		hung := server.hangable()
		defer hung.Store(false)
		server.awaitFresh(0)
		c.isolate(server)
		admin.remove(server)
		time.Sleep(time.Minute)
		hung.Store(true)
		c.isolate()
		call := &wire.Call{Request: &wire.Call_RemoteRead{RemoteRead: reader.program("SELECT n FROM t")}}
		if _, err := server.strand().Router().Serve(c.Context(), reader.id, call, func(time.Duration) {}); !errors.Is(err, failure.NoQuorum) {
			c.Fatal("the reader was told:", err)
		}
	})
}
