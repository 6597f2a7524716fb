// Package reach picks the server that a command should ask about an account's mail.
package reach

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Finder returns the two servers of the account with a key, in the order in which to try them. In a fleet, pair overrides the directory's word.
type Finder func(ctx context.Context, account, pair string) ([2]transfer.Client, error)

// EitherSide returns a server of an account that can answer.
func EitherSide(ctx context.Context, find Finder, account, pair string) (transfer.Client, error) {
	servers, err := find(ctx, account, pair)
	if err != nil {
		return transfer.Client{}, err
	}
	for _, s := range servers {
		problem := s.Ready(ctx)
		if err = errors.Join(err, problem); problem == nil {
			return s, nil
		}
	}
	return transfer.Client{}, err
}

// ErrOnlyDeletedLeft is InStep's for a pair whose live mail is on both sides.
var ErrOnlyDeletedLeft = errors.New("the pair is catching up on deleted mail")

// InStep returns an error unless a server is linked and caught up, and no stand-in may have more. Only then does it hold all of its pair's mail.
func InStep(ctx context.Context, server transfer.Client) error {
	p, err := admin.Client(server).Status(ctx)
	for _, side := range p.Sides {
		if side.StandIn != nil && side.StandIn.Unread != "" {
			return fmt.Errorf("on side %s %s", side.Side, side.StandIn.Unread)
		}
	}
	switch {
	case err != nil:
		return err
	case p.OnlyDeletedLeft:
		return ErrOnlyDeletedLeft
	case p.State != status.Linked:
		return fmt.Errorf("the pair is %s", p.State)
	case p.Sides[0].Error+p.Sides[1].Error != "":
		return errors.New("one side doesn't answer, and may be apart")
	}
	return nil
}
