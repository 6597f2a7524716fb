package roster

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// Each side pulls for itself, so the erasing side may have merged the other's entry before that one reads the erasure.
func TestBugQ6AnOverruledCommandIsMarkedThoughTheErasingSideHeardFirst(t *testing.T) {
	at := time.Unix(1e9, 0)
	renamed := entry{Key: "first@x", Name: "second@x", Formerly: "first@x", State: active, Turn: 3, At: at, Began: at}
	for name, began := range map[string]time.Time{"never named by a command": {}, "restored later": at.Add(time.Second)} {
		erasure := entry{Key: "first@x", Name: "first@x", State: erased, Turn: 3, At: at.Add(time.Minute), Began: began}
		theirs := history{erasure.Key: erasure.merged(renamed)}
		markOverruled(history{renamed.Key: renamed}, theirs, false)
		if theirs[erasure.Key].Unheard != auth.SinceEver {
			t.Errorf("%s: the renamed account's mail would be erased with no warning", name)
		}
	}
}
