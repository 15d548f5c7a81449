//go:build !linux && !darwin

package uptime

import "time"

var started = time.Now()

// elapsed counts sleep on Windows, where Go's monotonic clock is the interrupt time.
func elapsed() time.Duration { return time.Since(started) }

func bootID() string { return "" }
