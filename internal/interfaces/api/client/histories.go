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

// Choose has one of them go on, on the authority of an admin's recovery key unless that is empty.
func (s *Strand) Choose(ctx context.Context, key, history string) error {
	_, err := call[struct{}](ctx, s.client, http.MethodPost, s.path+"/choose", jsonapi.Choose{History: history, RecoveryKey: key})
	return err
}
