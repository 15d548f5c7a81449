package timing

import (
	"testing"
	"time"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	const natMemory, rehomingTarget = 30 * time.Second, 20 * time.Second
	for why, pair := range map[string][2]time.Duration{
		"a delayed acknowledgement causes no resend":            {2 * AckDelay, FirstResend},
		"other relays are tried several times before giving up": {TryElsewhere + 3*MaxResendGap, GiveUp},
		"a route outlasts the slowest acknowledgement":          {2 * UnhurriedAckDelay, RouteIdle},
		"bulk yields to feeds":                                  {BulkQueue, SteadyQueue},
		"feeds yield to payments":                               {SteadyQueue, UrgentQueue},
		"bulk slows down before a relay drops it":               {BulkQueue, ShedStep},
		"every lane slows down before a capped relay drops it":  {UrgentQueue, CappedQueue},
		"a session is renewed before it is forgotten":           {Renewal, SessionIdle},
		"a replaced session has time to finish":                 {GiveUp, BriefIdle},
		"a route is doubted before a NAT forgets it":            {RouteIdle, natMemory},
		"a route is doubted before its connection is closed":    {RouteIdle, ConnIdle},
		"a reservation survives two lost keepalives":            {3 * Keepalive, ConnIdle},
		"an idle device leaves a dead relay in time":            {Keepalive + 10*PingGap, rehomingTarget},
	} {
		if pair[0] >= pair[1] {
			t.Errorf("%s: %v should be less than %v", why, pair[0], pair[1])
		}
	}
}
