package client

import (
	"context"
	"net/http"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// DropCopy deletes the node's replica, and keeps its membership.
func (s *Strand) DropCopy(ctx context.Context) error {
	return s.do(ctx, http.MethodDelete, "/copy", nil)
}

// FetchCopy has a node that keeps no replica start on one.
func (s *Strand) FetchCopy(ctx context.Context) error {
	return s.do(ctx, http.MethodPost, "/copy", nil)
}

// KeepViews has a node that keeps no replica keep some views, and returns their names.
func (s *Strand) KeepViews(ctx context.Context, names []string) ([]string, error) {
	reply, err := call[jsonapi.Kept](ctx, s.client, http.MethodPut, s.path+"/copy", jsonapi.Keep{Keep: names})
	return reply.Kept, err
}
