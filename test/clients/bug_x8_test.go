// RENAME of INBOX has two ways. A small one's mail goes to a folder that is shared with nobody, as "rights follow a renamed
// folder". A large one's goes to a folder made as by CREATE, which takes the rights of the folder above it. So whether a
// guest of that folder can read all of the owner's inbox depends on how many messages it held.

package clients

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestBugX8ARenamedInboxIsSharedWithNobodyNew(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, messages := range map[string]int{"control": 3, "large": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{})
			owner := login(t, p.A, user)
			for i := range messages {
				must.Get(owner.Append("INBOX", "", letter(fmt.Sprint("private ", i))))(t)
			}
			owner.do("CREATE Archive")
			owner.do("SETACL Archive %s lr", bob)
			owner.do("RENAME INBOX Archive/Old")

			if result, err := login(t, p.A, bob).Do("EXAMINE Shared/%s/Archive/Old", user); err == nil {
				t.Errorf("a guest who had no right to the inbox reads its %d messages", result.Folder().Messages)
			}
		})
	}
}
