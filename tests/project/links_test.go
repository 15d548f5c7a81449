package project_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	fencedBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan      = regexp.MustCompile("`[^`\n]*`")
	relativeLink  = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	pageInSource  = regexp.MustCompile(`docs/[\w/-]+\.md(#[\w-]+)?`)
	notInAnchors  = regexp.MustCompile(`[^\pL\pN_ -]`)
	citedFunction = regexp.MustCompile("`(?:(\\w+)\\.)?(\\w+)` \\(\\[[^]]+\\]\\(\\.\\./([^)]+\\.go)\\)\\)")
)

func TestLinksResolve(t *testing.T) {
	for _, link := range brokenLinks(os.DirFS("../..")) {
		t.Errorf("%s, which doesn't exist", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const docs = "docs" // spelled apart, so that this file names no missing page
	got := brokenLinks(fstest.MapFS{
		"README.md":    {Data: []byte("[a](" + docs + "/a.md#the-apps-life) [b](b.md) `[c](c.md)` [d](https://example.org/d.md)")},
		docs + "/a.md": {Data: []byte("## The `app`'s life\n```sh\n# comment\n```\n[up](../README.md) [here](#comment)")},
		"main.go":      {Data: []byte("// See " + docs + "/a.md and " + docs + "/e.md.")},
	})
	want := []string{"README.md links to b.md", docs + "/a.md links to #comment", "main.go links to " + docs + "/e.md"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// TestTheTraceOfAPaymentNamesRealFunctions checks each function that the architecture cites beside a link to its file.
func TestTheTraceOfAPaymentNamesRealFunctions(t *testing.T) {
	cited := citedFunction.FindAllStringSubmatch(string(must(os.ReadFile("../../docs/architecture.md"))), -1)
	if len(cited) == 0 {
		t.Fatal("the page cites no function")
	}
	for _, c := range cited {
		receiver, name, file := c[1], c[2], c[3]
		declaration := "func " + name + "("
		if receiver != "" {
			declaration = receiver + ") " + name + "("
		}
		if !strings.Contains(string(must(os.ReadFile("../../"+file))), declaration) {
			t.Errorf("docs/architecture.md cites %s, which is not there", c[0])
		}
	}
}

// brokenLinks lists the relative links in Markdown, and the pages named in Go source, that lead nowhere.
func brokenLinks(tree fs.FS) (broken []string) {
	check := func(file, base, link string) {
		target, anchor, _ := strings.Cut(link, "#")
		if target == "" {
			target = path.Base(file)
		}
		target = path.Join(base, target)
		if _, err := fs.Stat(tree, target); err != nil || anchor != "" && !hasHeading(tree, target, anchor) {
			broken = append(broken, fmt.Sprintf("%s links to %s", file, link))
		}
	}
	_ = fs.WalkDir(tree, ".", func(file string, _ fs.DirEntry, _ error) error {
		switch {
		case path.Base(file) == "node_modules":
			return fs.SkipDir
		case path.Ext(file) == ".md":
			for line := range strings.Lines(prose(tree, file)) {
				if !strings.Contains(line, "](") {
					continue
				}
				for _, link := range relativeLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(line, ""), -1) {
					check(file, path.Dir(file), link[1])
				}
			}
		case path.Ext(file) == ".go":
			for _, page := range pageInSource.FindAllString(string(must(fs.ReadFile(tree, file))), -1) {
				check(file, ".", page)
			}
		}
		return nil
	})
	return broken
}

func prose(tree fs.FS, page string) string {
	return fencedBlock.ReplaceAllString(string(must(fs.ReadFile(tree, page))), "")
}

// hasHeading reports whether one of the page's headings has that anchor, as GitHub derives them.
func hasHeading(tree fs.FS, page, anchor string) bool {
	for line := range strings.Lines(prose(tree, page)) {
		if !strings.HasPrefix(line, "#") {
			continue
		}
		title := strings.ToLower(strings.Trim(line, "# \r\n"))
		if strings.ReplaceAll(notInAnchors.ReplaceAllString(title, ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}
