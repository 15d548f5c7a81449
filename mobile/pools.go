package mobile

import "context"

// SetPool has the pool with that address choose the strand's hosts from now on. Its hosts can read the whole strand.
func (s *Strand) SetPool(address string) error {
	_, err := call(s, func(ctx context.Context) (any, error) { return nil, s.strand.SetPool(ctx, address) })
	return err
}

// LeavePool takes that choice back, and returns the commit's position. The present hosts stay.
func (s *Strand) LeavePool() (int64, error) {
	return call(s, func(ctx context.Context) (int64, error) { return position(s.strand.LeavePool(ctx)) })
}

// PoolID is the id of the strand's pool, or empty if it has none.
func (s *Strand) PoolID() string { return s.strand.PoolID() }
