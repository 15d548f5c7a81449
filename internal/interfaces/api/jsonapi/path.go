package jsonapi

import (
	"os"
	"path/filepath"
	"regexp"
)

var ownDescriptor = regexp.MustCompile(`^/dev/(std(in|out|err)$|fd/)|^/proc/(self|thread-self)/`)

// IsStream reports whether an absolute path names a pipe, a device, or a descriptor of whichever process opens it.
// The API takes no such path.
func IsStream(path string) bool {
	link, _ := os.Readlink(path) // most paths are none
	info, err := os.Stat(path)
	return ownDescriptor.MatchString(filepath.Clean(path)) || ownDescriptor.MatchString(link) || err == nil && !info.Mode().IsRegular() && !info.IsDir()
}
