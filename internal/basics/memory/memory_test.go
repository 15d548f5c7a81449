package memory

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLimitIsTheLeastThatTheSystemNames(t *testing.T) {
	const meminfo = "MemTotal:  1000 kB\nMemFree:  10 kB\nSwapTotal:  24 kB\n"
	for name, c := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"nothing to read": {nil, math.MaxInt64},
		"no cap":          {map[string]string{"proc/meminfo": meminfo, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n"}, 1 << 20},
		"a cap further up": {map[string]string{
			"proc/meminfo": meminfo, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "9000\n", "sys/fs/cgroup/a/memory.max": "5000\n",
		}, 5000},
		"a soft cap": {map[string]string{"proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "max\n", "sys/fs/cgroup/a/memory.high": "6000\n"}, 6000},
		"a cap out of sight": {map[string]string{
			"proc/self/cgroup": "4:memory:/task/x\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n",
			"sys/fs/cgroup/memory/memory.stat": "cache 1\nhierarchical_memory_limit 8000\nhierarchical_memsw_limit 9000\n",
		}, 8000},
		"an old container": {map[string]string{
			"proc/self/cgroup": "5:cpu:/x\n4:memory:/docker/x\n", "sys/fs/cgroup/memory/memory.limit_in_bytes": "7000\n",
		}, 7000},
	} {
		root := fstest.MapFS{}
		for file, text := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := systemLimit(root); got != c.want {
			t.Error(name, "gave", got)
		}
	}
}
