package cli

import (
	"testing"
	"time"
)

func TestByteRate(t *testing.T) {
	for text, want := range map[string]byteRate{
		"100Mbit": 12_500_000, "100 Mbit/s": 12_500_000, "1Gbps": 125_000_000, "12MB": 12e6, "1.5MiB/s": 3 << 19, "5000": 5000, "0": 0,
	} {
		var got byteRate
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("%q gave %d and %v, want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "100M", "100Mb", "100mb/s", "1bit", "-5MB", "fast", "99999EB"} {
		if err := new(byteRate).Set(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestLifetime(t *testing.T) {
	for text, want := range map[string]time.Duration{"90s": 90 * time.Second, "24h": 24 * time.Hour, "1.5d": 36 * time.Hour} {
		var got lifetime
		if err := got.Set(text); err != nil || time.Duration(got) != want {
			t.Errorf("%q gave %v and %v, want %v", text, &got, err, want)
		}
	}
	for _, text := range []string{"", "0", "-1h", "7", "1h2d", "999999d"} {
		if err := new(lifetime).Set(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
