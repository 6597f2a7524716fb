package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/browser"
	"twinbox.dev/twinbox/internal/lab/must"
)

// upWithConsole returns the address of the first side's console, its token, and the LMTP addresses.
func upWithConsole(t *testing.T, dir string, args ...string) (url, token string, lmtp []string) {
	cmd, _, lmtp := up(t, append(args, "--dir", dir)...)
	t.Cleanup(func() { cmd.Wait() })
	link := succeeds(t, "", "console", "--config", filepath.Join(dir, "pair1", "a", "twinbox.toml"))
	url, token, _ = strings.Cut(strings.TrimSpace(link), "#token=")
	return url, token, lmtp
}

func TestANewcomerSeesAMerge(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	url, token, lmtp := upWithConsole(t, t.TempDir())
	if code, _ := page(t, "POST", url+"api/demo?action=cut"); code != http.StatusUnauthorized {
		t.Errorf("cutting the link without the token: %d", code)
	}
	tab.Visit(url)
	tab.Await(`text("#state") == "linked" && $("#fleet").hidden && $("#cut").disabled && text("#mail").includes("needs the admin token")`)
	tab.Type("#token", "a guess\r")
	tab.Await(`$("#token").placeholder.includes("Wrong") && count(".subject") == 0`)
	tab.Type("#token", token+"\r")

	const markup = `<img src=x onerror="document.title='run'"><b>bold</b>`
	must.Succeed(t, deliver(lmtp[0], "u0@example.test", markup))
	tab.Await(fmt.Sprintf(`text(".folder.b .subject") == %q && count("#mail img, #mail b") == 0 && document.title == "Twinbox"`, markup))

	tab.Click("#load")
	tab.Await(`parseFloat(text("#side-b dd")) > 0 && $("#rate polyline.b").points.length > 1`)
	tab.Click("#cut")
	tab.Await(`text("#state") == "apart"`)
	for _, address := range lmtp { // sooner than the load would
		must.Succeed(t, deliver(address, "u0@example.test", "sent apart to "+address))
	}
	tab.Await(`count(".folder.a .lone") && count(".folder.b .lone") && count("#lag rect")`)
	tab.Await(`(text("#folders").match(/served alone/g)).length == 2`)
	tab.Shoot("apart")
	tab.Click("#load") // off, or new mail would push the promoted out of sight
	tab.Click("#heal")
	tab.Await(`text("#state") == "linked" && text("#verdict") == "identical" && !count(".lone")`)
	tab.Await(`/was \d+ on a/.test(text(".folder.b")) && /was \d+ on b/.test(text(".folder.a"))`)
	tab.Shoot("merged")
	tab.Await(`performance.getEntriesByType("resource").every((r) => r.name.startsWith(location.origin))`)
	tab.Click("#lock")
	tab.Await(`count(".subject") == 0`)
}

func TestTheConsoleReachesOtherPairs(t *testing.T) {
	t.Parallel()
	tab := browser.Open(t)
	dir := t.TempDir()
	url, ownToken, _ := upWithConsole(t, dir, "--pairs", "2")
	tab.Visit(url + "#token=" + strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(dir, "operator.token")))(t))))
	tab.Await(`count("#grid .ok") == 2 && location.hash == ""`)
	tab.Click("#grid a:last-child")
	tab.Await(`text("#name") == "pair2" && $("#account").value == "u3@example.test" && count(".folder.b .subject") == 3`)
	move := func(to string) {
		directory := regexp.MustCompile(`http://[\d.:]+`).Find(must.Get(os.ReadFile(filepath.Join(dir, "pair1", "a", "twinbox.toml")))(t))
		succeeds(t, "", "account", "move", "u3@example.test", to, "--directory", string(directory))
		tab.Await(`text("#name") == "` + to + `" && $("#account").value == "u3@example.test" && count(".folder.b .subject") == 3`)
	}
	move("pair1")
	move("pair2")
	tab.Click("#cut")
	tab.Await(`count("#grid .ok:first-child") && count("#grid .warning:last-child")`)
	tab.Shoot("two-pairs")
	if code, _ := page(t, "GET", url+"pairs/pair2/api/inspect?account=u3@example.test"); code != http.StatusUnauthorized {
		t.Errorf("another pair's mail without the token: %d", code)
	}
	if code, _ := pageWithToken(t, "GET", url+"pairs/pair2/api/inspect?account=u3@example.test", ownToken); code != http.StatusForbidden {
		t.Errorf("another pair's mail with this pair's token: %d", code)
	}
}
