package directory

import "context"

// PairsOrOnly returns all pairs or, unless only is "", the one of that name.
func (c *Client) PairsOrOnly(ctx context.Context, only string) ([]Pair, error) {
	if only == "" {
		return c.Pairs(ctx)
	}
	p, err := c.Pair(ctx, only)
	return []Pair{p}, err
}
