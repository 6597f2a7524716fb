package target_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/backup/target"
)

// Bug K75.
func TestALackOfRightsIsNotTakenForALock(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "a password")
	err := must.Get(target.Open("s3://mail"))(t).Remove(t.Context(), "packs/one")
	if err == nil || errors.Is(err, target.ErrLocked) {
		t.Errorf("got %v", err)
	}
}
