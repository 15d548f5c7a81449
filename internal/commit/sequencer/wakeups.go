package sequencer

// noteWakeUps has the devices of the members whom a commit named woken, once its batch has committed.
func (h *head) noteWakeUps(j *job, members []string) {
	if h.WakeUp == nil {
		return
	}
	for _, member := range members {
		addresses, err := h.roster.PushAddresses(h.writer.Query, member, j.from)
		if err != nil {
			h.Logger.Debug("a member's push addresses could not be read", "error", err)
			return
		}
		h.open.wakeUps = append(h.open.wakeUps, addresses...)
	}
}
