package strand

import "time"

// ClockError returns how far this device's clock is ahead of the strand's time, or 0 if no leader has been heard lately.
func (s *Strand) ClockError() time.Duration {
	leaders, known := s.courier.LeaderTime()
	if !known {
		return 0
	}
	return s.device.Now().Sub(leaders)
}
