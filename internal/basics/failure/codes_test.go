package failure

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestAllCodesAreListed(t *testing.T) {
	source, err := os.ReadFile("failure.go")
	if err != nil {
		t.Fatal(err)
	}
	var declared []Code
	for _, match := range regexp.MustCompile(`Code = "(\w+)"`).FindAllSubmatch(source, -1) {
		declared = append(declared, Code(match[1]))
	}
	if !slices.Equal(declared, Codes()) {
		t.Errorf("declared are %v, and listed %v", declared, Codes())
	}
}
