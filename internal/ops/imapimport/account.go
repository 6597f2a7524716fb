package imapimport

import (
	"context"
	"errors"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// endPatience bounds the call that ends a run, as nothing else interrupts that.
const endPatience = time.Minute

// Account imports one into the account with a key, by way of its home side. progress hears of each message that is fetched.
// A folder that fails doesn't stop the others.
func (s Source) Account(ctx context.Context, l Login, key string, home transfer.Client, save Saver, progress func(bytes int64)) (Result, error) {
	result, failure := s.run(ctx, l, key, home, save, progress)
	// A run that has failed, or been stopped, may be the last too.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endPatience)
	defer cancel()
	if failure != nil && s.More {
		return result, failure
	}
	if err := home.EndRun(ctx, key, s.More); err != nil {
		return result, errors.Join(failure, fmt.Errorf("run this again, or the account may be served only while the sides are linked: %w", err))
	}
	return result, failure
}
