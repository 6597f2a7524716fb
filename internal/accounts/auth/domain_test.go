package auth_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug PR8.
func TestBothFormsOfADomainLogIn(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.WriteFile(path, []byte("ann@xn--bcher-kva.test:{PLAIN}p\nbob@bücher.test:{PLAIN}p\n"), 0o600))
	accounts := auth.New(must.Get(auth.OpenFile(path, slog.New(slog.DiscardHandler)))(t))
	for typed, want := range map[string]string{"ann@BÜCHER.test": "ann@xn--bcher-kva.test", "bob@xn--bcher-kva.test": "bob@bücher.test"} {
		if grant, err := accounts.Login(t.Context(), nil, typed, "", "p"); grant.Name != want {
			t.Errorf("%s opens %q: %v", typed, grant.Name, err)
		}
	}
}
