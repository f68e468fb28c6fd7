// Package manual tests that the references to and between the Markdown files resolve.
package manual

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

	"github.com/zorvanne/cutover/test/testsupport"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	// linkPattern captures the target of a link without a URL scheme.
	linkPattern    = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// punctuationPattern matches what GitHub drops from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
	// pagePattern captures a page's path from the repository's root, and its anchor.
	pagePattern = regexp.MustCompile(`\b((?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?)`)
	// sourceExtensions includes "" for shell scripts.
	sourceExtensions = []string{".go", ".yaml", ".yml", ".sh", ".service", ".py", ""}
	// skippedPaths holds Git's data, installed tools, and this package, whose fixtures are broken on purpose.
	skippedPaths = []string{".git", "bin", "test/manual"}
)

func TestEveryReferenceResolves(t *testing.T) {
	for _, reference := range listBrokenReferences(t, os.DirFS("../..")) {
		t.Errorf("broken reference: %s", reference)
	}
}

func TestBrokenReferencesAreReported(t *testing.T) {
	actual := listBrokenReferences(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#the---plan-flag) [b](docs/a.md#comment) [c](https://example.com)")},
		"docs/a.md": {Data: []byte("# The `--plan` flag\n```\n# comment\n```\n`f[0](x)` [d](..) [e](b.md) [f](#g)")},
		"main.go":   {Data: []byte("// See docs/a.md, and journal/a.md.\npackage main")},
	})
	expected := []string{"README.md: docs/a.md#comment", "docs/a.md: b.md", "docs/a.md: #g", "main.go: journal/a.md"}
	if !slices.Equal(actual, expected) {
		t.Errorf("broken references are %q, expected %q", actual, expected)
	}
}

// listBrokenReferences returns "FILE: TARGET" for each relative link in a Markdown file, and each page named in a
// source file, whose file or anchor does not exist.
func listBrokenReferences(t *testing.T, root fs.FS) (broken []string) {
	testsupport.RequireNoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		isMarkdown := path.Ext(name) == ".md"
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedPaths, name):
			return fs.SkipDir
		case !entry.Type().IsRegular() || !isMarkdown && !slices.Contains(sourceExtensions, path.Ext(name)):
			return nil
		}
		content, err := fs.ReadFile(root, name)
		pattern, directory := pagePattern, "."
		if isMarkdown {
			content = codeSpanPattern.ReplaceAll(codeBlockPattern.ReplaceAll(content, nil), nil)
			pattern, directory = linkPattern, path.Dir(name)
		}
		for _, match := range pattern.FindAllSubmatch(content, -1) {
			targetPath, anchor, _ := strings.Cut(string(match[1]), "#")
			if targetPath == "" {
				targetPath = path.Base(name)
			}
			if !hasTarget(root, path.Join(directory, targetPath), anchor) {
				broken = append(broken, fmt.Sprintf("%s: %s", name, match[1]))
			}
		}
		return err
	}))
	return broken
}

// hasTarget reports whether name exists and, unless anchor is empty, has a heading with that anchor.
func hasTarget(root fs.FS, name, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(root, name)
		return err == nil
	}
	content, err := fs.ReadFile(root, name)
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(content), ""), -1)
	return err == nil && slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(strings.ToLower(punctuationPattern.ReplaceAllString(heading[1], "")), " ",
			"-") == anchor
	})
}
