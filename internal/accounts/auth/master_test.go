package auth

import (
	"errors"
	"net/netip"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug AC1.
func TestAMasterIsShutOutOnceTheFileLacksTheLine(t *testing.T) {
	for how, change := range map[string]func(path string) error{
		"emptied":   func(path string) error { return os.Truncate(path, 0) },
		"deleted":   os.Remove,
		"cut":       func(path string) error { return os.Truncate(path, int64(len("other:{PLAIN}x"))) },
		"in UTF-16": func(path string) error { return os.WriteFile(path, []byte("\xff\xfe"), 0o600) },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			a, _ := open(t, "ann:{PLAIN}hers\n")
			masters, path := open(t, "other:{PLAIN}x\nboss:{PLAIN}his\n")
			a.SetMasters(Masters{File: masters.source.(*File), Opened: func(string, Account, netip.Addr) {}})
			grant := must.Get(a.Login(t.Context(), nil, "ann*boss", "", "his"))(t)
			must.Succeed(t, change(path))
			if _, err := a.Login(t.Context(), nil, "ann*boss", "", "his"); !errors.Is(err, ErrDenied) || a.Holds(grant) {
				t.Errorf("a new login gets %v; the session goes on: %v", err, a.Holds(grant))
			}
		})
	}
}
