package jsonapi

const (
	// RequestParameter holds the JSON of a request whose body is a file.
	RequestParameter = "request"
	// StampHeader holds the JSON of the stamp of a reply whose body is a snapshot's pages.
	StampHeader = "Strandline-Stamp"
	// MarkHeader holds the JSON of the mark that an export of those pages bears.
	MarkHeader = "Strandline-Mark"
)
