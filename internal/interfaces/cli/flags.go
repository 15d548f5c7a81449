package cli

import (
	"errors"
	"math"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseEmptyFlags keeps an unset variable from choosing a flag's default: no key, another data folder, or wider rights.
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		list, repeats := f.Value.(pflag.SliceValue)
		if repeats && slices.Contains(list.GetSlice(), "") || f.Value.Type() == "string" && f.Value.String() == "" {
			err = usagef("--%s can't be empty", f.Name)
		}
	})
	return err
}

// hostPort is a flag that holds HOST:PORT.
type hostPort string

func (h *hostPort) Type() string   { return "HOST:PORT" }
func (h *hostPort) String() string { return string(*h) }

func (h *hostPort) Set(text string) error {
	text = clean(text)
	_, port, err := net.SplitHostPort(text)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return errors.New("it should be HOST:PORT, as in 127.0.0.1:4710")
	}
	*h = hostPort(text)
	return nil
}

// byteCount is a flag that holds a size, such as 20GB.
type byteCount int64

func (b *byteCount) Type() string   { return "SIZE" }
func (b *byteCount) String() string { return strconv.FormatInt(int64(*b), 10) }

var decimalComma = regexp.MustCompile(`,(\d{0,2}(\D|$)|\d{4})`)

func (b *byteCount) Set(text string) error {
	if decimalComma.MatchString(text) { // the library drops every comma
		return errors.New("write a fraction with a point, as in 1.5TB")
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || n > 1<<62 {
		return errors.New("it should be a size, as in 20GB")
	}
	*b = byteCount(n)
	return nil
}

// byteRate is a flag that holds bytes a second. It is written in bits or bytes: 100Mbit, 100Mbps, 12MB/s.
type byteRate int64

func (r *byteRate) Type() string   { return "RATE" }
func (r *byteRate) String() string { return strconv.FormatInt(int64(*r), 10) }

func (r *byteRate) Set(text string) error {
	size, perByte := strings.TrimSuffix(strings.TrimSpace(text), "/s"), byteCount(1)
	for _, bits := range []string{"bit", "bits", "bps"} {
		if number, ok := strings.CutSuffix(size, bits); ok {
			size, perByte = number, 8
		}
	}
	var n byteCount
	// "100M" and "100Mb" mean bits to some people and bytes to others.
	ambiguous := perByte == 1 && strings.TrimRight(size, "kKmMgGib") != size
	if ambiguous || n.Set(size) != nil || n > 0 && n < perByte {
		return errors.New("give bits or bytes a second, as in 100Mbit or 12MB")
	}
	*r = byteRate(n / perByte)
	return nil
}

// lifetime is a flag that holds a positive duration, which may be given in days.
type lifetime time.Duration

func (l *lifetime) Type() string { return "TIME" }

func (l *lifetime) String() string {
	if *l == 0 {
		return ""
	}
	return strings.Replace(time.Duration(*l).String(), "h0m0s", "h", 1)
}

func (l *lifetime) Set(text string) error {
	scale := lifetime(1)
	if days, ok := strings.CutSuffix(text, "d"); ok && !strings.ContainsAny(days, "hms") {
		text, scale = days+"h", 24
	}
	d, err := time.ParseDuration(text)
	if err != nil || d <= 0 || lifetime(d) > math.MaxInt64/scale {
		return errors.New("it should be a length of time, as in 30m, 24h or 7d")
	}
	*l = lifetime(d) * scale
	return nil
}
