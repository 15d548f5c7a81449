package mobile

import (
	"context"
	"strings"
)

// Call runs a route of the JSON API inside the app, and returns its JSON. body may be empty. It is all that a bridge to
// React Native or Flutter needs to pass on. The routes that stream, which are watch, changes and pages, are refused.
func (n *Node) Call(method, path, body string) (string, error) {
	timeout := n.timeout
	if strings.HasSuffix(path, "/migrate") {
		timeout = max(timeout, migrationTime)
	}
	return within(n, timeout, func(ctx context.Context) (string, error) { return n.routes.Call(ctx, method, path, body) })
}
