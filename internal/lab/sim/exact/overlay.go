// Package exact builds the simulation on a Go runtime whose every choice comes from the seed, and runs it, one process
// a seed. The runtime is changed only through a build overlay, so no product is ever built on it.
package exact

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces text that occurs exactly once in a file.
type edit struct{ file, old, new string }

// runtimeEdits are relative to GOROOT/src. With one processor and no collector, they leave nothing to chance.
var runtimeEdits = []edit{
	// Hash seeds are the same in every process. Maps, math/rand, select and the order of equal timers follow the seed.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "clear(seed[:]); globalRand.state.Init(*seed)"},
	{"runtime/rand.go", "mp.cheaprand = rand()", "mp.cheaprand = seed[0]"},
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if simulating && getg().bubble != nil { return simRand() }"},
	{"runtime/rand.go", "// mrandinit initializes", simulateSource + "// mrandinit initializes"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = simTimerOrder()"},

	// Real time preempts nobody. In its place, the seed picks who runs next, and who is interrupted at a mutex.
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 { if simulating { return 0 }"},
	{"runtime/proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if simulating && next && (gp.bubble == nil || simRand()&1 == 0) {"},
	{"runtime/proc.go", "func gosched_m(gp *g) {", "func gosched_m(gp *g) { if simulating { goyield_m(gp) }"},
	// A flood's goroutines overflow into the global queue, which is read on every 61st tick. So only the simulation's own count.
	{"runtime/proc.go", "mp.p.ptr().schedtick++", "if !simulating || gp.bubble != nil { mp.p.ptr().schedtick++ }"},
	{"sync/mutex.go", `isync "internal/sync"`, `isync "internal/sync"; "runtime"`},
	{"sync/mutex.go", "m.mu.Lock()", "runtime.MaybeYield(); m.mu.Lock()"},
	{"sync/mutex.go", "m.mu.Unlock()", "m.mu.Unlock(); runtime.MaybeYield()"},
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 62"},

	// A context's children are kept by address, which varies. They are cancelled in the order of their birth instead.
	{"context/context.go", `"errors"`, `"cmp"; "errors"; "maps"; "slices"`},
	{"context/context.go", "children map[canceler]struct{}", "births int; children map[canceler]int"},
	{"context/context.go", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context/context.go", "p.children[child] = struct{}{}", "p.births++; p.children[child] = p.births"},
	{"context/context.go", "for child := range c.children {", "for _, child := range slices.SortedFunc(maps.Keys(c.children), " +
		"func(a, b canceler) int { return cmp.Compare(c.children[a], c.children[b]) }) {"},

	// Virtual time goes on while a goroutine waits for a mutex, whose holder may be waiting for a slow disk.
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "var isIdleInSynctest = [len(waitReasonStrings)]bool{" +
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},

	// With no collector every allocation is fresh memory, and page faults would take a third of the time.
	{"runtime/mem_linux.go", "\tif debug.disablethp != 0 {", "\tsysHugePageOS(v, n); if debug.disablethp != 0 {"},
}

const simulateSource = `
var (
	simulating bool
	simState, simYieldMask uint64
)

func Simulate(seed, yieldMask uint64) {
	simulating, simState, simYieldMask = true, seed, yieldMask
	getg().m.p.ptr().schedtick = 0
}

//go:nosplit
func simRand() uint64 {
	simState += 0x9e3779b97f4a7c15
	z := (simState ^ simState>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func simTimerOrder() uint32 { return uint32(simRand()) }

func MaybeYield() {
	if gp := getg(); simulating && gp.bubble != nil && gp.m.locks == 0 && simRand()&simYieldMask == 0 {
		mcall(goyield_m)
	}
}

`

// Build compiles the simulation into dir, with the named bug planted unless it is "", and returns the program's path.
// It must be called inside Strandline's source tree.
func Build(ctx context.Context, dir, plant string) (string, error) {
	out, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the Go toolchain: %w", err)
	}
	goroot, gomod, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	bug, known := plants[plant]
	if !known && plant != "" {
		return "", fmt.Errorf("there is no bug called %q to plant; there are %s", plant, strings.Join(Plants(), ", "))
	}
	edited := map[string]string{}
	if err := apply(edited, filepath.Join(goroot, "src"), runtimeEdits); err != nil {
		return "", fmt.Errorf("this release of Go needs other edits: %w", err)
	}
	if err := apply(edited, filepath.Dir(gomod), bug); err != nil {
		return "", fmt.Errorf("plant %s: %w", plant, err)
	}
	overlay, err := writeOverlay(dir, edited)
	if err != nil {
		return "", err
	}
	program := filepath.Join(dir, "sim.test")
	build := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-tags=exact", "-overlay", overlay, "-o", program, "./internal/lab/sim")
	build.Dir, build.Env = filepath.Dir(gomod), append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the simulation: %w\n%s", err, out)
	}
	return program, nil
}

// apply adds edits to the texts of the files under root.
func apply(edited map[string]string, root string, edits []edit) error {
	for _, e := range edits {
		path := filepath.Join(root, e.file)
		if _, read := edited[path]; !read {
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			edited[path] = string(text)
		}
		if n := strings.Count(edited[path], e.old); n != 1 {
			return fmt.Errorf("%s has %q %d times, not once", e.file, e.old, n)
		}
		edited[path] = strings.Replace(edited[path], e.old, e.new, 1)
	}
	return nil
}

func writeOverlay(dir string, edited map[string]string) (string, error) {
	replace := map[string]string{}
	for path, text := range edited {
		replace[path] = filepath.Join(dir, fmt.Sprint("overlay-", len(replace), ".go.txt"))
		if err := os.WriteFile(replace[path], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // strings can't fail
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}
