package standin

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/replication/registrar"
)

// A Tenant is a pair, as a Handler sees it.
type Tenant struct {
	Pair string
	FS   vfs.FS
	// Dir is the pair's folder. A handler may keep small files there, under names that have no dot but that of ".new".
	Dir string
}

// A Handler answers Client.Call. One pair's calls run one at a time, whichever side makes them, and a full quota doesn't
// stop them. Neither the request nor the answer may be longer than MaxBatch.
type Handler func(ctx context.Context, t Tenant, request []byte) ([]byte, error)

// Calls has every service's handlers, by name.
var Calls = map[string]Handler{
	registrar.CallName: func(_ context.Context, t Tenant, request []byte) ([]byte, error) {
		return registrar.Answer(t.FS, t.Dir, request)
	},
}
