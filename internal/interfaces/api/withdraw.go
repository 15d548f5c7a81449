package api

import (
	"context"

	"github.com/strandline/strandline/internal/interfaces/api/jsonapi"
)

func withdraw(ctx context.Context, c call, request jsonapi.Withdraw) (any, error) {
	return committed(c.strand.Withdraw(ctx, request.Key))
}
