package clients

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugV4CommandsNameLostMailThatTheyPassOver(t *testing.T) {
	t.Parallel()
	p, late := operated(t, ""), t.TempDir()
	deliver(t, p.A, "precious")
	deliver(t, p.A, "sound")
	awaitSafe(t, p)
	spoil(t, p.A, "precious", rotOf("precious"))
	spoil(t, p.B, "precious", rotOf("precious"))
	must.Succeed(t, errors.Join(p.A.Start(), p.B.Start()))
	awaitStatus(t, p.A, "linked")
	must.Eventually(t, func() error {
		_, _ = twinbox(t, p.A, "", "verify") // it fails, as the mail is lost
		if out, _ := twinbox(t, p.A, "", "status", "--json"); strings.Count(out, `"lost_bodies":1`) != 2 {
			return errors.New(out)
		}
		if out, _ := twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "*", "--since", "1d", "--dry-run"); !strings.Contains(out, "is hidden") {
			return errors.New(out)
		}
		return nil
	})
	says(t, fails(t, p.A, "mail", "search", user, "--folder", "*", "--since", "1d"), "is hidden")
	must.Get(twinbox(t, p.A, "", "mail", "search", user, "--folder", "*", "--larger", "1MiB"))(t)

	fails(t, p.A, "backup", late)
	must.Get(twinbox(t, p.A, "", "loss", "acknowledge", "--yes"))(t)
	says(t, fails(t, p.A, "restore", "account", late, user), "INBOX: the backup has no sound copy of a hidden message", "this backup lacks 1 message too")
}

// rotOf damages only the letter with that subject.
func rotOf(subject string) func(string, []byte) error {
	return func(path string, data []byte) error {
		return os.WriteFile(path, bytes.ReplaceAll(data, []byte("About "+subject), []byte("Abuot "+subject)), 0o600)
	}
}
