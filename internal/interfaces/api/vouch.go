package api

import (
	"context"

	"github.com/strandline/strandline"
)

func (s *Server) vouch(ctx context.Context, _ call) (any, error) { return s.node.Vouch(ctx), nil }

func vouchInStrand(ctx context.Context, c call) (any, error) {
	result := strandline.Vouching{Vouched: []string{}}
	vouched, err := c.strand.Vouch(ctx)
	if vouched {
		result.Vouched = append(result.Vouched, c.strand.Name())
	}
	return result, err
}
