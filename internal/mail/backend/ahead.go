package backend

import "context"

// Pending is a change that has been made, but that no client may hear of until this has returned.
// It is one of its account's calls, and belongs to the same command as the change.
type Pending func() (Placed, error)

type aheadKey struct{}

// Ahead makes one call of Store, Expunge, Remove, Append, Copy, Move or a Copier's File, and returns before that has waited for
// any disk. So several changes can share the wait. Until a change's Pending has returned, the command's other calls need not reflect it.
func Ahead(ctx context.Context, change func(context.Context) (Placed, error)) (Pending, error) {
	var rest Pending
	placed, err := change(context.WithValue(ctx, aheadKey{}, &rest))
	if rest == nil {
		rest = func() (Placed, error) { return placed, nil }
	}
	return rest, err
}

// PutOff is for the store. It leaves the rest of a change to Ahead's caller, and reports false if there is none.
func PutOff(ctx context.Context, rest func() Pending) bool {
	later, ahead := ctx.Value(aheadKey{}).(*Pending)
	if ahead {
		*later = rest()
	}
	return ahead
}
