package backend

import "context"

type onlyFlagsKey struct{}

// ReadingOnlyFlags lets Entries leave out all but UID, ModSeq and Flags.
func ReadingOnlyFlags(ctx context.Context) context.Context {
	return context.WithValue(ctx, onlyFlagsKey{}, true)
}

// ReadsOnlyFlags is for the store.
func ReadsOnlyFlags(ctx context.Context) bool { return ctx.Value(onlyFlagsKey{}) != nil }
