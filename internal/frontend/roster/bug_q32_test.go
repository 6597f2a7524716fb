package roster

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugQ32APasswordThatFollowsAnEarlierReleasesRenameStands(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	sides := twoRosters(t, "")
	meet(t, sides, 0)
	must.Succeed(t, sides[0].files.Add(auth.Record{Account: auth.Account{Name: "ann"}, Password: "{PLAIN}leaked"}, "leaked"))
	meet(t, sides, 0)
	tell(t, sides, "b:rename b:passwd")
	rewrite(t, sides[1].files, "ann", func(e *entry) { e.PasswordAt, e.Origin, e.Fresh = time.Time{}, origin{}, false })
	tell(t, sides, "a:hear")
	if got, _ := sides[0].review().contents.Find("anne"); got.Password != "{PLAIN}next" {
		t.Errorf("side a has %q", got.Line())
	}
}
