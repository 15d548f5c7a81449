package local_test

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/local"
)

func TestASeriesExistsBeforeItsFirstEvent(t *testing.T) {
	registry := prometheus.NewRegistry()
	series := func() (n int) {
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			n += len(family.GetMetric())
		}
		return n
	}
	m := local.NewMetrics(registry)
	before := series()
	for _, outcome := range []error{nil, failure.NoQuorum, failure.Frozen, failure.Internal} {
		m.Observe(outcome, 0)
	}
	m.Dropped()
	m.Received(new(wire.Envelope))
	m.Received(&wire.Envelope{Body: &wire.Envelope_Submit{Submit: new(wire.Submit)}})
	m.Sent(&wire.Envelope{Body: &wire.Envelope_Peer{Peer: &wire.Peer{Ping: true}}})
	for kind := range raftpb.MessageType_name {
		m.Sent(&wire.Envelope{Body: &wire.Envelope_Peer{Peer: &wire.Peer{Raft: []byte{8, byte(kind)}}}})
	}
	if after := series(); after != before {
		t.Errorf("%d series became %d", before, after)
	}
}
