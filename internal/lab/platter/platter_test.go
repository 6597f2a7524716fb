package platter

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/iosched"
)

func TestWhatRequestsCost(t *testing.T) {
	const page, megabyte = 4096, 1_000_000
	start := time.Now()
	for name, c := range map[string]struct {
		second request
		ends   time.Duration
		seeks  int64
	}{
		"more of the same":       {request{offset: page, length: megabyte, came: start}, Seek + transfer(page) + transfer(megabyte), 1},
		"elsewhere":              {request{offset: 1 << 30, length: page, came: start}, 2 * (Seek + transfer(page)), 2},
		"the same page again":    {request{length: page, came: start}, 2 * (Seek + transfer(page)), 2},
		"a write after the read": {request{offset: page, length: page, write: true, came: start}, 2 * (Seek + transfer(page)), 2},
	} {
		h := head{last: request{offset: 1 << 40}}
		h.charge(&request{length: page, came: start})
		if h.charge(&c.second); h.ended.Sub(start) != c.ends || h.use.Seeks != c.seeks {
			t.Errorf("%s: it ends at %v after %d seeks, want %v and %d", name, h.ended.Sub(start), h.use.Seeks, c.ends, c.seeks)
		}
	}
	var h head
	for i := range int64(201) {
		h.charge(&request{offset: i * page, length: page, came: later(start, h.ended).Add(time.Microsecond)})
	}
	if took := h.ended.Sub(start); took < time.Second {
		t.Errorf("201 requests in sequence, one at a time, took %v", took)
	}
}

func TestAServerFindsThatItSeeks(t *testing.T) {
	d, err := Mount(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Skip(err)
	}
	defer func() { must.Succeed(t, d.Close()) }()
	d.SetSlow(true)
	t.Setenv(iosched.Override, "")
	found := iosched.New()
	defer found.Close()
	if found.Open(d.Path, true); !found.Seeks() || d.Use().Seeks == 0 {
		t.Errorf("Seeks is %v, after %+v", found.Seeks(), d.Use())
	}
	text, name := bytes.Repeat([]byte("mail"), 1<<18), filepath.Join(d.Path, "file")
	must.Succeed(t, os.WriteFile(name, text, 0o600))
	if !bytes.Equal(must.Get(os.ReadFile(name))(t), text) {
		t.Error("a file came back changed")
	}
}
