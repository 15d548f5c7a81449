package doctor

import (
	"regexp"
	"slices"
	"strings"

	"github.com/strandline/strandline/internal/basics/lists"
)

// maxRepeats is how many strands may each have a finding of their own for one cause.
const maxRepeats = 3

// groupByCause merges the findings that differ only in their strand and its figures.
func groupByCause(findings []Finding) (grouped []Finding) {
	causes, strands := lists.Map(findings, Finding.cause), map[string][]string{}
	for i, f := range findings {
		strands[causes[i]] = append(strands[causes[i]], f.Strand)
	}
	for i, f := range findings {
		if sharing := strands[causes[i]]; len(sharing) <= maxRepeats || sharing[0] == sharing[len(sharing)-1] {
			grouped = append(grouped, f)
		} else if f.Strand == sharing[0] {
			f.Strands = slices.Compact(slices.Clone(sharing))
			grouped = append(grouped, f)
		}
	}
	return grouped
}

// figure matches a count, size or position, and no address or id.
var figure = regexp.MustCompile(`^[\d.,]+%?[.,]?$`)

func (f Finding) cause() string {
	words := strings.Fields(string(f.Severity) + " " + f.Summary + " " + f.Advice)
	return strings.Join(slices.DeleteFunc(words, func(word string) bool {
		return strings.Trim(word, "`\".,") == f.Strand || figure.MatchString(word)
	}), " ")
}
