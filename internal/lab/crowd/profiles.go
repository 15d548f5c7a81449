package crowd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

// cut ends one stretch of a part's profile, and begins the next.
type cut struct {
	next string
	// wanted says that the next is for an account.
	wanted bool
	last   chan []byte
}

// cutProfile returns the profile of the processor since the last cut, if one was taken.
func (p *Part) cutProfile(ctx context.Context, c cut) []byte {
	c.last = make(chan []byte, 1)
	select {
	case p.cuts <- c:
		return <-c.last
	case <-ctx.Done():
		return nil
	}
}

// profile takes the profiles that accounts want. A part that saves its profiles takes them all the time, and at least one a minute.
func (p *Part) profile(ctx context.Context) {
	saves := p.Layout.Profiles != "" && p.ID.Index == 0
	for now := (cut{next: "forming"}); ctx.Err() == nil; {
		var cpu bytes.Buffer
		var err error
		var minute <-chan time.Time
		if saves || now.wanted {
			err = pprof.StartCPUProfile(&cpu)
		}
		if saves && !now.wanted {
			minute = time.After(time.Minute)
		}
		next := cut{next: now.next, last: make(chan []byte, 1)}
		select {
		case next = <-p.cuts:
		case <-minute:
		case <-ctx.Done():
		}
		pprof.StopCPUProfile()
		if next.last <- cpu.Bytes(); saves {
			err = errors.Join(err, p.saveProfiles(now.next, cpu.Bytes()))
		}
		if now = next; err != nil {
			log.Print("take profiles: ", err)
		}
	}
}

// saveProfiles names its files by the time of day at the end of their stretch.
func (p *Part) saveProfiles(stage string, cpu []byte) error {
	profiles, err := map[string][]byte{"cpu": cpu}, os.MkdirAll(p.Layout.Profiles, 0o755)
	for kind, name := range map[string]string{"heap": "heap", "goroutines": "goroutine", "locks": "mutex"} {
		var encoded bytes.Buffer
		err = errors.Join(err, pprof.Lookup(name).WriteTo(&encoded, 0))
		profiles[kind] = encoded.Bytes()
	}
	for kind, encoded := range profiles {
		name := fmt.Sprintf("%s-%s-%s-%s.prof", p.ID.Role, time.Now().Format("150405"), stage, kind)
		err = errors.Join(err, os.WriteFile(filepath.Join(p.Layout.Profiles, name), encoded, 0o644))
	}
	return err
}

// stack lists the names of functions, from the innermost.
type stack []string

// eachStack visits the samples of a profile of the processor or of locks, with their seconds.
func eachStack(encoded []byte, visit func(s stack, seconds float64)) {
	if len(encoded) == 0 {
		return
	}
	parsed, err := profile.ParseData(encoded)
	if err != nil {
		log.Print("read a profile: ", err)
		return
	}
	for _, sample := range parsed.Sample {
		var s stack
		for _, location := range sample.Location {
			for _, line := range location.Line {
				s = append(s, line.Function.Name)
			}
		}
		visit(s, time.Duration(sample.Value[1]).Seconds())
	}
}

const module = "github.com/strandline/strandline"

func (s stack) passes(prefixes ...string) bool {
	return slices.ContainsFunc(s, func(function string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(function, prefix) })
	})
}

// What a core can be busy with.
const (
	computing      = "computing"
	sending        = "sending"
	onDisk         = "disk"
	collectingHeap = "collecting"
	scheduling     = "scheduling"
)

func (s stack) activity() string {
	inKernel := s.passes("syscall.", "golang.org/x/sys/unix.")
	switch {
	case s.passes("runtime.gcBgMarkWorker", "runtime.gcAssistAlloc", "runtime.bgsweep", "runtime.bgscavenge", "runtime.sweepone", "runtime._GC"):
		return collectingHeap
	case inKernel && s.passes("net.", module+"/internal/network/"):
		return sending
	case inKernel && s.passes(module+"/internal/disk/", "github.com/cockroachdb/pebble"):
		return onDisk
	case s.passes("runtime.schedule", "runtime.mcall", "runtime.wakep", "runtime.sysmon"):
		return scheduling
	default:
		return computing
	}
}

// owner is the innermost of the project's functions, other than those that lock and guard for everyone. Failing that, it is the outermost.
func (s stack) owner() string {
	for _, function := range s {
		if strings.HasPrefix(function, module) && !strings.HasPrefix(function, module+"/internal/basics/task.") {
			return shortName(function)
		}
	}
	if len(s) == 0 {
		return "runtime"
	}
	return shortName(s[len(s)-1])
}

var decoration = regexp.MustCompile(`\[.*\]|\(\*?\w+\)\.|\.(func|gowrap|deferwrap)\d+.*|-fm`)

// shortName leaves of a function's name only its package's last word and its own.
func shortName(function string) string {
	if function == "" {
		return ""
	}
	return path.Base(decoration.ReplaceAllString(function, ""))
}

func packageOf(short string) string {
	name, _, _ := strings.Cut(short, ".")
	return name
}
