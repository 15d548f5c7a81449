package timing

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	const natMemory, rehomingTarget = 30 * time.Second, 20 * time.Second
	timingtest.Order{
		"a delayed acknowledgement causes no resend":            {2 * AckDelay, FirstResend},
		"other relays are tried several times before giving up": {TryElsewhere + 3*MaxResendGap, GiveUp},
		"a route outlasts the slowest acknowledgement":          {2 * UnhurriedAckDelay, RouteIdle},
		"bulk yields to feeds":                                  {BulkQueue, SteadyQueue},
		"feeds yield to payments":                               {SteadyQueue, UrgentQueue},
		"bulk slows down before a relay drops it":               {OwnQueue, ShedStep},
		"every lane slows down before a capped relay drops it":  {UrgentQueue, CappedQueue},
		"a session is renewed before it is forgotten":           {Renewal, SessionIdle},
		"a replaced session has time to finish":                 {GiveUp, BriefIdle},
		"a route is doubted before a NAT forgets it":            {RouteIdle, natMemory},
		"a route is doubted before its connection is closed":    {RouteIdle, ConnIdle},
		"a reservation survives two lost keepalives":            {3 * Keepalive, ConnIdle},
		"an idle device leaves a dead relay in time":            {Keepalive + 10*PingGap, rehomingTarget},
	}.Check(t)
}

func TestBaseQuantitiesKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"an answer survives a resend through another relay":          {TryElsewhere + MaxResendGap, Answer},
		"a search outlasts a slow voter's answer":                    {Answer, Search},
		"a patient caller hears that there is no quorum":             {Search, Patience},
		"a request is pursued for as long as the network resends it": {GiveUp, Pursuit},
		"a voter that was paused is back within one search":          {AwaitedRetry, Search},
		"awaited work is tried more often than other work":           {AwaitedRetry, BackgroundRetry},
		"an outage is polled less than a passing fault":              {BackgroundRetry, OutageRetry},
		"a silent connection is forgotten soon after it has expired": {4 * Sweep, ConnIdle},
	}.Check(t)
}
