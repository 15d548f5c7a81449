package api

import (
	"path/filepath"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// checkPath refuses a path that would mean one file to the caller and another to the node.
func checkPath(path string) error {
	switch {
	case !filepath.IsAbs(path):
		return failure.New(failure.Invalid, "give an absolute path: the file is on the node's machine, and the node has its own working folder")
	case jsonapi.IsStream(path):
		return failure.New(failure.Invalid, "%s is not an ordinary file: the node opens it, and has its own standard input and output", path)
	}
	return nil
}
