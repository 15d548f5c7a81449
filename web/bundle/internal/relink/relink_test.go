package relink

import (
	"bytes"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func output(t *testing.T, env []string, program string, args ...string) string {
	t.Helper()
	var problems bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env, cmd.Stderr = env, &problems
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, &problems)
	}
	return strings.TrimSpace(string(out))
}

func TestAProgramDoesWhatItDidWhereverItIsCut(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("it needs Node.js")
	}
	path := filepath.Join(t.TempDir(), "tangle.wasm")
	output(t, append(os.Environ(), "GOOS=js", "GOARCH=wasm", "CGO_ENABLED=0"), "go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./testdata/tangle")
	runner := filepath.Join(output(t, nil, "go", "env", "GOROOT"), "lib", "wasm", "wasm_exec_node.js")
	// Go has little room for an environment, and Node.js can hang if it exits while it is optimising.
	run := func() string { return output(t, []string{}, "node", "--single-threaded", runner, path) }
	want := run()
	program, err := os.ReadFile(path)
	if err != nil || !strings.Contains(want, "ended at") {
		t.Fatal(want, err)
	}
	for _, size := range []int{20, pieceBytes, math.MaxInt} {
		rewritten, err := rewrite(program, size)
		if err != nil {
			t.Fatal(err)
		}
		if before, after := jumpsByTable(program), jumpsByTable(rewritten); size == math.MaxInt && after > before/4 {
			t.Errorf("%d of %d jumps still go by way of a table", after, before)
		}
		if err := os.WriteFile(path, rewritten, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := run(); got != want {
			t.Errorf("in pieces of %d bytes it printed\n%s\nand not\n%s", size, got, want)
		}
	}
}

// jumpsByTable is a rough count. It shows if a release of Go writes functions in a form that is passed over.
func jumpsByTable(module []byte) int { return bytes.Count(module, []byte{opLocalSet, 0, opBr}) }

// moduleOf returns a module with one function of two parts, and two bytes of data that have a zero between them.
func moduleOf(first, second []byte) []byte {
	body := slices.Concat(
		[]byte{2, 1, i32, 1, i64, opGlobalGet, 0, opLocalSet, 1, opBlock, noResult, opLoop, noResult, opBlock, noResult, opBlock, noResult},
		[]byte{opLocalGet, 0, opBrTable, 1, 0, 1, opEnd}, first, []byte{opEnd}, second, []byte{opEnd}, epilogue)
	module := append([]byte(header), importSection, 1, 0, functionSection, 2, 1, 0, globalSection, 1, 0, codeSection)
	module = append(appendSized(module, appendSized([]byte{1}, body)), dataSection)
	return appendSized(module, []byte{2, 0, opI32Const, 8, opEnd, 1, 'a', 0, opI32Const, 10, opEnd, 1, 'b'})
}

var forwards, backwards = []byte{opI32Const, 1, opLocalSet, 0, opBr, 1}, []byte{opI32Const, 0, opLocalSet, 0, opBr, 0}

func TestALargeFunctionIsCutAndTheDataIsJoined(t *testing.T) {
	filler := bytes.Repeat([]byte{opUnreachable}, pieceBytes)
	got, err := Module(moduleOf(slices.Concat(filler, forwards), slices.Concat(filler, backwards)))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Contains(got, []byte{functionSection, 4, 3, 0, 0, 0}) {
		t.Error("the function has not gained two pieces")
	}
	if !bytes.HasSuffix(got, []byte{1, 0, opI32Const, 8, opEnd, 3, 'a', 0, 'b'}) {
		t.Error("the data is not one segment")
	}
}

func TestCodeThatIsNotUnderstoodIsRefused(t *testing.T) {
	for name, code := range map[string][]byte{
		"an unknown opcode":         {0xfd, 0},
		"a jump to a computed part": {opLocalGet, 1, opLocalSet, 0, opBr, 1},
		"a branch to the next part": {opBr, 0},
		"a second table":            {opLocalGet, 0, opBrTable, 0, 0},
	} {
		if _, err := Module(moduleOf(code, backwards)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzModule(f *testing.F) {
	f.Add(moduleOf(forwards, backwards), uint8(0))
	f.Add(moduleOf([]byte{opLocalGet, 1, opIf, noResult, opI32Const, 0, opLocalSet, 0, opBr, 2, opEnd}, []byte{opLocalGet, 1, opBrIf, 1}), uint8(99))
	f.Fuzz(func(t *testing.T, module []byte, size uint8) {
		if out, err := rewrite(module, int(size)); err == nil && !bytes.HasPrefix(out, []byte(header)) {
			t.Errorf("it made %x", out)
		}
	})
}
