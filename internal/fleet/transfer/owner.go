package transfer

import (
	"context"
	"fmt"
	"net/url"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

type ownerKey struct{}

// ForOwner has the calls of a context say which name their key was found under. While the
// sides are apart that key may be another person's on the server that gets them, which then refuses.
func ForOwner(ctx context.Context, name, key string) context.Context {
	return context.WithValue(ctx, ownerKey{}, url.Values{"owner": {name}, "key": {key}}.Encode())
}

func (m *Mux) checkOwner(query url.Values) error {
	name := query.Get("owner")
	if name == "" || m.keyOf == nil || m.keyOf(auth.Canonical(name)) == query.Get("key") {
		return nil
	}
	return fmt.Errorf("this side knows %s as another account, so nothing was done: run the command on the side that you mean, while it is running", name)
}
