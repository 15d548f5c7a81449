package project_test

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestImportsPointDownTheTable holds the code and its folders to the table of packages in docs/architecture.md.
func TestImportsPointDownTheTable(t *testing.T) {
	const module, root = "github.com/strandline/strandline", "../.."
	page := string(must(os.ReadFile(root + "/docs/architecture.md")))
	layers := map[string]int{".": 0, "mobile": 0}
	for layer, row := range regexp.MustCompile(`(?m)^\| \[\w+\]\(\.\./(internal/\w+)\) \|([^|]*)`).FindAllStringSubmatch(page, -1) {
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(row[2], -1) {
			layers[row[1]+"/"+name] = layer
		}
	}
	for _, dir := range must(fs.Glob(os.DirFS(root), "internal/*/*")) {
		if _, listed := layers[dir]; !listed && !strings.HasPrefix(dir, "internal/lab/") {
			t.Errorf("the table lacks %s", dir)
		}
	}
	for dir, own := range layers {
		for _, path := range must(build.ImportDir(filepath.Join(root, dir), 0)).Imports {
			rest, ours := strings.CutPrefix(path+"/.", module+"/")
			parts := strings.Split(rest, "/")
			layer, listed := layers[strings.Join(parts[:min(len(parts), 3)], "/")]
			if ours && (!listed || layer < own) {
				t.Errorf("%s imports %s, which is not below it", dir, path)
			}
		}
	}
}
