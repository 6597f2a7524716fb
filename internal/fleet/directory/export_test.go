package directory

import (
	"context"
	"time"
)

// NoteListing is AfterListing, with no slack.
var NoteListing = (*Client).noteListing

func MembersInUse(c *Client) []string { return c.etcd.Endpoints() }

func CatchUp(ctx context.Context, s *Portion) error { return s.copy.catchUp(ctx) }

func SetSavePause(a *Atlas, pause time.Duration) { a.places.savePause = pause }

func RevisionOf(a *Atlas) int64 { return a.places.at() }
