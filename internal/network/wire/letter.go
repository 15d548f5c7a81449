package wire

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
