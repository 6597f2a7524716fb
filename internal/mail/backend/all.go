package backend

import "context"

type needsAllKey struct{}

// NeedingAll says whether the calls that copy or move must refuse, with mailbox.ErrExpunged,
// where they would pass over a UID. A command by sequence numbers must (RFC 2180, section 4.4.1).
func NeedingAll(ctx context.Context, all bool) context.Context {
	return context.WithValue(ctx, needsAllKey{}, all)
}

// NeedsAll reports what NeedingAll was told.
func NeedsAll(ctx context.Context) bool {
	all, _ := ctx.Value(needsAllKey{}).(bool)
	return all
}
