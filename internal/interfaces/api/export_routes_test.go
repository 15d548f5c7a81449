package api

import (
	"maps"
	"slices"
)

// Patterns lists the routes of the JSON API.
func (s *Server) Patterns() []string { return slices.Sorted(maps.Keys(s.jsonRoutes())) }
