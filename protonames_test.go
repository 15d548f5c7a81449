package strandline_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// A program panics at its start if two of its packages register one path.
func TestNoProtocolFileTakesANameThatAnApplicationMayUse(t *testing.T) {
	own := 0
	protoregistry.GlobalFiles.RangeFiles(func(f protoreflect.FileDescriptor) bool {
		if strings.HasPrefix(string(f.Package()), "strandline.") {
			if own++; !strings.HasPrefix(f.Path(), "strandline/") {
				t.Errorf("%s is registered as %s", f.Package(), f.Path())
			}
		}
		return true
	})
	if own == 0 {
		t.Error("found none of the project's files")
	}
}
