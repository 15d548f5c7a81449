// Package memory finds how much memory this process may have.
package memory

import (
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Limit returns the least of Go's memory limit and, on Linux, the machine's memory and the caps of the process's
// control groups. It is in bytes, and is [math.MaxInt64] if none is known.
func Limit() int64 { return min(debug.SetMemoryLimit(-1), systemLimit(os.DirFS("/"))) }

// RecentLimit is [Limit] as of the last second, for a caller that asks often. A cap can change while the process runs.
func RecentLimit() int64 {
	r := latest.Load()
	if r == nil || time.Since(r.at).Abs() > time.Second {
		r = &reading{Limit(), time.Now()}
		latest.Store(r)
	}
	return r.bytes
}

type reading struct {
	bytes int64
	at    time.Time
}

var latest atomic.Pointer[reading]

// systemLimit takes what it can't read for no limit.
func systemLimit(root fs.FS) int64 {
	read := func(name string) string {
		text, _ := fs.ReadFile(root, name)
		return string(text)
	}
	limit := machineMemory(read("proc/meminfo"))
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && fields[1] != "memory" {
			continue
		}
		// The groups above it cap it too, and in a container only the topmost may be there.
		for group, below := path.Clean("/"+fields[2]), ""; group != below; group, below = path.Dir(group), group {
			in := func(file string) string { return read(path.Join("sys/fs/cgroup", fields[1], group, file)) }
			if fields[1] == "" { // past memory.high, the process is all but stopped
				limit = min(limit, firstNumber(in("memory.max")), firstNumber(in("memory.high")))
			} else { // the first version of control groups, which also tells of groups that a container can't see
				_, inherited, _ := strings.Cut(in("memory.stat"), "hierarchical_memory_limit ")
				limit = min(limit, firstNumber(in("memory.limit_in_bytes")), firstNumber(inherited))
			}
		}
	}
	return limit
}

// firstNumber reads a cap from a text's first line.
func firstNumber(text string) int64 {
	line, _, _ := strings.Cut(text, "\n")
	bytes, err := strconv.ParseInt(line, 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return bytes
}

// machineMemory counts swap too, with which a large write is only slow.
func machineMemory(meminfo string) (bytes int64) {
	for line := range strings.Lines(meminfo) {
		if fields := strings.Fields(line); len(fields) == 3 && (fields[0] == "MemTotal:" || fields[0] == "SwapTotal:") {
			kilobytes, _ := strconv.ParseInt(fields[1], 10, 64)
			bytes += kilobytes << 10
		}
	}
	if bytes == 0 {
		return math.MaxInt64
	}
	return bytes
}
