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
)

// Limit returns the least of Go's memory limit and, on Linux, the machine's memory and the caps of the process's
// control groups. It is in bytes, and is [math.MaxInt64] if none is known.
func Limit() int64 { return min(debug.SetMemoryLimit(-1), systemLimit(os.DirFS("/"))) }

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
		file := "memory.max"
		if fields[1] != "" { // the first version of control groups
			file = "memory.limit_in_bytes"
		}
		// The groups above it cap it too, and in a container only the topmost may be there.
		for group, below := path.Clean("/"+fields[2]), ""; group != below; group, below = path.Dir(group), group {
			if bytes, err := strconv.ParseInt(strings.TrimSpace(read(path.Join("sys/fs/cgroup", fields[1], group, file))), 10, 64); err == nil {
				limit = min(limit, bytes)
			}
		}
	}
	return limit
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
