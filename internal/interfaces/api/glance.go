package api

import (
	"bytes"
	"hash/maphash"
	"strconv"

	"github.com/strandline/strandline/internal/interfaces/api/hrana"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// glance is what the gate needs to know of a request that would start SQL. It is read with no allocation, and
// understands only the plain requests that clients usually send. Package http deals with all others.
type glance struct {
	plea
	isHrana       bool
	authorization []byte
	// head and size are the lengths of the request without its body, and with it.
	head, size int
}

var hashSeed = maphash.MakeSeed()

// glanceAt reads the head of a request, and reports false if it is incomplete or is not one for the gate.
func glanceAt(request []byte) (g glance, ok bool) {
	rest, isPost := bytes.CutPrefix(request, []byte("POST /"))
	path, rest, isHTTP11 := bytes.Cut(rest, []byte(" HTTP/1.1\r\n"))
	if !isPost || !isHTTP11 || bytes.IndexByte(path, '\n') >= 0 || !g.readPath(path) {
		return g, false
	}
	length := -1
	for {
		var line []byte
		if line, rest, ok = bytes.Cut(rest, []byte("\r\n")); !ok || len(line) == 0 {
			g.head = len(request) - len(rest)
			g.size = g.head + length
			return g, ok && length >= 0
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		switch value = bytes.TrimSpace(value); {
		case bytes.IndexByte(line, '\n') >= 0:
			return g, false // package http ends a line there
		case is(name, "Content-Length"):
			n, err := strconv.ParseUint(string(value), 10, 30)
			if err != nil || length >= 0 {
				return g, false
			}
			length = int(n)
		case is(name, "Authorization"):
			g.authorization = value
		case is(name, hrana.KeyHeader):
			g.key = maphash.Bytes(hashSeed, value)
		case is(name, jsonapi.TimeoutHeader):
			g.patience, _ = parseTimeout(string(value)) // a bad one is reported if the request is admitted
		case is(name, "Transfer-Encoding"), is(name, "Expect"), is(name, "Connection") && !is(value, "keep-alive"):
			return g, false
		}
	}
}

func is(text []byte, word string) bool {
	return len(text) == len(word) && bytes.EqualFold(text, []byte(word))
}

// readPath takes v1/strands/NAME/sql, v1/strands/NAME/outbox and LEVEL/NAME/VERSION/pipeline.
func (g *glance) readPath(path []byte) bool {
	var parts [4][]byte
	n := 0
	for part := range bytes.SplitSeq(path, []byte("/")) {
		if len(part) == 0 {
			continue // the doubled slash that some clients make
		}
		if n == len(parts) {
			return false
		}
		parts[n], n = part, n+1
	}
	last := string(parts[3])
	if g.isHrana = levels[string(parts[0])] != ""; g.isHrana {
		g.strand = maphash.Bytes(hashSeed, parts[1])
		return last == "pipeline" || last == "cursor"
	}
	g.strand, g.queues = maphash.Bytes(hashSeed, parts[2]), last == "outbox"
	return string(parts[0]) == "v1" && string(parts[1]) == "strands" && (last == "sql" || g.queues)
}

// mayContinueAStream reports whether a whole request may hold the baton of a stream that has any state.
// Inside a JSON string the quotes would be escaped.
func (g *glance) mayContinueAStream(request []byte) bool {
	if !g.isHrana {
		return false
	}
	_, value, found := bytes.Cut(request[g.head:g.size], []byte(`"baton"`))
	value = bytes.TrimLeft(value, ": ")
	return found && !bytes.HasPrefix(value, []byte("null")) && !bytes.HasPrefix(value, []byte(`"`+blankBaton))
}

// mayNeedAnswer reports whether a whole request's first statement is a ROLLBACK, or a BEGIN as the serverless client sends it.
// [onlyRollsBack] and [opensTransaction] then decide.
func (g *glance) mayNeedAnswer(request []byte) bool {
	body := request[g.head:g.size]
	_, value, _ := bytes.Cut(body, []byte(`"sql"`))
	value = bytes.TrimLeft(value, `: "`)
	startsWith := func(word string) bool { return g.isHrana && len(value) > len(word) && is(value[:len(word)], word) }
	return startsWith("ROLLBACK") || startsWith("BEGIN") && (bytes.Contains(body, []byte(`"sequence"`)) || bytes.Contains(body, []byte(`"SELECT 1"`)))
}
