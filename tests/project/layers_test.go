package project_test

import (
	"go/build"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestImportsPointDownTheTable holds the code to the table of packages in docs/architecture.md.
func TestImportsPointDownTheTable(t *testing.T) {
	const module = "github.com/strandline/strandline"
	_, table, _ := strings.Cut(string(must(os.ReadFile("docs/architecture.md"))), "| Interfaces ")
	table, _, _ = strings.Cut(table, "\n\n")
	layers := map[string]int{".": 0}
	for layer, row := range strings.Split(table, "\n") {
		for _, name := range regexp.MustCompile("`(\\w+)`").FindAllStringSubmatch(row, -1) {
			layers[name[1]] = layer
		}
	}
	for _, dir := range append(must(filepath.Glob("internal/*")), ".", "mobile") {
		own, listed := layers[filepath.Base(dir)]
		if filepath.Base(dir) == "lab" {
			continue
		} else if !listed {
			t.Errorf("the table lacks %s", dir)
		}
		for _, path := range must(build.ImportDir(dir, 0)).Imports {
			rest, ours := strings.CutPrefix(path+"/.", module+"/")
			name, _, _ := strings.Cut(strings.TrimPrefix(rest, "internal/"), "/")
			if layer, listed := layers[name]; ours && (!listed || layer < own) {
				t.Errorf("%s imports %s, which is not below it", dir, path)
			}
		}
	}
}
