package httpapi

import (
	"context"
	"net/url"
	"time"
)

// TraceLookup is Find with FindResponse.Trace set. timeout must be positive.
func (c *Client) TraceLookup(ctx context.Context, cid string, timeout time.Duration) (FindResponse, error) {
	return call[FindResponse](ctx, c, findPath+url.PathEscape(cid)+formatTimeout(timeout)+"&trace=true", nil)
}
