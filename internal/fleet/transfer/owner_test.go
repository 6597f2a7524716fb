package transfer

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

// Bug OP11.
func TestAServerRefusesAKeyThatItKnowsAsAnotherOwners(t *testing.T) {
	var m Mux
	var served bool
	ServeKeys(&m, func(name string) string { return name + "#2" })
	m.Handle("purge", func(context.Context, Reader, *Writer) error {
		served = true
		return nil
	})
	for key, want := range map[string]bool{"ann@x": false, "ann@x#2": true} {
		served = false
		query := ForOwner(t.Context(), "Ann@x", key).Value(ownerKey{}).(string)
		m.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, Prefix+"purge?"+query, nil))
		if served != want {
			t.Errorf("with the key %s, served is %v", key, served)
		}
	}
}
