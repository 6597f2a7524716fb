package fulltext

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/mail/message"
)

type badAtItsEnd struct{ *strings.Reader }

func (r badAtItsEnd) ReadAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) >= r.Size() {
		return 0, errors.New("input/output error")
	}
	return r.Reader.ReadAt(p, offset)
}

// Bug CL14. Left unlisted, it would take up the room of every later pass.
func TestABodyThatFailsMidwayIsListedAndNeverRuledOut(t *testing.T) {
	b, k, text := newBuilder(), key{1}, strings.NewReader("\r\n"+strings.Repeat("word\r\n", 100_000))
	b.add(k, message.New(badAtItsEnd{text}, text.Size()))
	if !slices.Equal(b.keys, []key{k}) || !slices.Equal(b.opaque, []doc{0}) {
		t.Errorf("it lists %v, of which searches open %v", b.keys, b.opaque)
	}
}
