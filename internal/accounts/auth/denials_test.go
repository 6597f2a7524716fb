package auth

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func keeping(path string) *Denials {
	d := new(Denials)
	d.Keep(path, slog.New(slog.DiscardHandler))
	return d
}

func TestDenialsOutlastARestartUnlessWithdrawn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "details")
	d := keeping(path)
	d.Add("a+kept")
	d.Add("a+withdrawn")
	d.Withdraw("a+withdrawn")
	must.Succeed(t, appendTo(path, []byte("cut")))
	keeping(path).Add("a+later")
	if d = keeping(path); !d.Has("a+kept") || !d.Has("a+later") || d.Has("a+withdrawn") {
		t.Errorf("it has %x", d.order)
	}
}

func TestMadeUpDetailsPushOutNoneThatIsInUse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "details")
	d := keeping(path)
	d.Add("a+used")
	d.Add("a+used")
	for i := range maxDenials {
		d.Add(fmt.Sprint("a+", i))
	}
	if size := must.Get(os.Stat(path))(t).Size(); !keeping(path).Has("a+used") || d.Has("a+0") || size > 8*maxDenials {
		t.Errorf("it keeps %d, in %d bytes", len(d.order), size)
	}
}
