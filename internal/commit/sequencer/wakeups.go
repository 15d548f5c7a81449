package sequencer

// maxHurried bounds the members whose live queries one commit can hurry, or it could keep a whole market's running.
const maxHurried = 16

// noteWakeUps has the devices of the members whom a commit named woken, once its batch has committed.
// Their live queries, and its author's, then run ahead of the others.
func (h *head) noteWakeUps(j *job, members []string) {
	if j.committed {
		h.open.hurried = append(h.open.hurried, h.roster.Devices.Get(j.from).Member)
	}
	if len(members) <= maxHurried {
		h.open.hurried = append(h.open.hurried, members...)
	}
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
