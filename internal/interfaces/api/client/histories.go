package client

import (
	"context"
	"net/http"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

// Histories has the node save and compare those that an admin must choose between, if any.
func (s *Strand) Histories(ctx context.Context) ([]strandline.History, error) {
	found, err := call[jsonapi.Histories](ctx, s.client, http.MethodPost, s.path+"/histories", nil)
	return found.Histories, err
}

// Choose has one of them go on.
func (s *Strand) Choose(ctx context.Context, history string, o strandline.ChooseOptions) error {
	_, err := call[struct{}](ctx, s.client, http.MethodPost, s.path+"/choose", jsonapi.Choose{History: history, ChooseOptions: o})
	return err
}
