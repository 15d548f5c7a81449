package wire

import "time"

// MayBeLetter reports whether a message is a courier's, or answers one, and so may go in a visit. A device that sends a
// chain or a backlog has more to come, and is better off with a session.
func (e *Envelope) MayBeLetter() bool {
	switch body := e.GetBody().(type) {
	case *Envelope_Submit:
		return !body.Submit.GetChain() && !body.Submit.GetBacklog()
	case *Envelope_Probe, *Envelope_Check, *Envelope_Standing, *Envelope_Verdicts, *Envelope_Synced, *Envelope_Busy, *Envelope_Unknown:
		return true
	default:
		return false
	}
}

// AheadLife is how long a queued write that goes ahead of its probes may take to arrive, and how far the clocks may differ.
const AheadLife = 30 * time.Second

// MayBeReplayed reports whether a message does no harm if a relay repeats it, and so may come in the Early lane.
func (e *Envelope) MayBeReplayed() bool {
	return e.GetProbe() != nil || e.GetPeer() != nil || e.GetSubmit().GetOrdered() && e.GetSubmit().GetExpires() != 0
}

// HasExpired reports whether a copy that went ahead must not run any more. So does one that would last for too long.
func (s *Submit) HasExpired(now time.Time) bool {
	return s.GetExpires() != 0 && time.Unix(s.GetExpires(), 0).Add(-AheadLife).Sub(now).Abs() > AheadLife
}
