package wire

// RolledBackFrom reports whether a stamp is of a run that began below a count which its disk had been seen to reach.
func (s *Stamp) RolledBackFrom(seen *Stamp) bool {
	return s.GetDisk() == seen.GetDisk() && s.GetRun() != seen.GetRun() && s.GetStartedFrom() < seen.GetCounter()
}
