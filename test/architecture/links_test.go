package architecture

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlock         = regexp.MustCompile("(?s)```.*?```")
	relativeLink      = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	headingLine       = regexp.MustCompile(`(?m)^#+ (.+)`)
	explicitAnchor    = regexp.MustCompile(`<a id="([^"]+)">`)
	anchorPunctuation = regexp.MustCompile(`[^\pL\pN_ -]`)
)

// readProse returns a Markdown file without its code blocks.
func readProse(t *testing.T, file string) string {
	content, err := fs.ReadFile(repository, file)
	require.NoError(t, err)
	return codeBlock.ReplaceAllString(string(content), "")
}

func listPages(t *testing.T, directoryPatterns ...string) (pages []string) {
	for _, pattern := range directoryPatterns {
		matches, err := fs.Glob(repository, path.Join(pattern, "*.md"))
		require.NoError(t, err)
		pages = append(pages, matches...)
	}
	require.NotEmpty(t, pages)
	return pages
}

func listAnchors(t *testing.T, page string) (anchors []string) {
	prose := readProse(t, page)
	for _, anchor := range explicitAnchor.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, anchor[1])
	}
	for _, heading := range headingLine.FindAllStringSubmatch(prose, -1) {
		words := anchorPunctuation.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestLinksHaveTargets(t *testing.T) {
	for _, page := range listPages(t, ".", "docs", "docs/*", "journal", "journal/bugs", "clients/python") {
		for _, link := range relativeLink.FindAllStringSubmatch(readProse(t, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			_, err := fs.Stat(repository, target)
			if assert.NoError(t, err, page) && anchor != "" {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, target)
			}
		}
	}
}

func TestEveryPageIsListed(t *testing.T) {
	for _, page := range listPages(t, "docs", "docs/*", "journal", "journal/bugs") {
		index, link := "docs/README.md", strings.TrimPrefix(page, "docs/")
		if strings.HasPrefix(page, "journal/") {
			index, link = path.Join(path.Dir(page), "README.md"), path.Base(page)
		}
		assert.True(t, page == index || strings.Contains(readProse(t, index), "]("+link+")"), "%s omits %s", index, page)
	}
}
