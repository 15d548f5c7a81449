package check

import (
	"errors"
	"regexp"
	"strings"

	"github.com/strandline/strandline/internal/basics/failure"
)

// The lab's admins recover and choose as a careful person does: by default, and with more only once a refusal asks for it.

var askedTrust = regexp.MustCompile(`add --trust (\w+)`)

// AskedToTrust returns the id of the device that the refusal of a recovery asks an admin to trust, or "".
func AskedToTrust(refusal error) string {
	if errors.Is(refusal, failure.Invalid) {
		if match := askedTrust.FindStringSubmatch(refusal.Error()); match != nil {
			return match[1]
		}
	}
	return ""
}

var askedLost = regexp.MustCompile(`only unknown members hold, add (.*)`)

// AskedToGiveUp returns the ids of the storage devices for want of whose lists of copies a recovery has been refused.
func AskedToGiveUp(refusal error) []string {
	if errors.Is(refusal, failure.NoQuorum) {
		if match := askedLost.FindStringSubmatch(refusal.Error()); match != nil {
			return strings.Fields(strings.ReplaceAll(match[1], "--lost", ""))
		}
	}
	return nil
}

// Chooser makes one choice of a history, however many tries that takes.
type Chooser struct {
	// Removed is the short id of the one device that only the losing history has removed, or "".
	Removed string
	// Report is told of a choice that has readmitted it unasked.
	Report func(p Promise, format string, args ...any)

	readmits bool
}

// Try passes readmit only after a refusal that has named just that device. Any other refusal must pass by itself,
// as one for a history that can't be read does.
func (c *Chooser) Try(choose func(readmit bool) error) error {
	err := choose(c.readmits)
	switch {
	case c.readmits || c.Removed == "":
	case err == nil:
		c.Report(RemovedWrites, "a choice went on without a word on %s, whom the other history has removed", c.Removed)
	case errors.Is(err, failure.Invalid):
		_, named, _ := strings.Cut(err.Error(), "add --readmit. They are ")
		if c.readmits = strings.HasPrefix(named, c.Removed) && !strings.Contains(named, ", "); c.readmits {
			return choose(true)
		}
	}
	return err
}
