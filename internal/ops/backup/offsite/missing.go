package offsite

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// A wary target calls an object missing only if a listing agrees. A proxy that has lost its route says 404 to everything,
// and a folder that is unmounted has nothing, and neither is damage.
type wary struct{ target.Target }

func (t wary) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	err := t.Target.ReadAt(ctx, name, p, offset)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	others, listErr := t.List(ctx, path.Dir(name))
	if listErr != nil || len(others) == 0 || slices.ContainsFunc(others, func(o target.Object) bool { return o.Name == name }) {
		return fmt.Errorf("%v can't be read just now: %v", t.Target, err)
	}
	return err
}
