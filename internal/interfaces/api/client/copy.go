package client

import (
	"context"
	"net/http"
)

// DropCopy deletes the node's replica, and keeps its membership.
func (s *Strand) DropCopy(ctx context.Context) error {
	return s.do(ctx, http.MethodDelete, "/copy", nil)
}

// FetchCopy has a node that keeps no replica start on one.
func (s *Strand) FetchCopy(ctx context.Context) error {
	return s.do(ctx, http.MethodPost, "/copy", nil)
}
