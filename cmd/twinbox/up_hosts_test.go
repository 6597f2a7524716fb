package main

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/browser"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/console"
)

func TestANewcomerDestroysAHostAndWatchesTheFleetHeal(t *testing.T) {
	t.Parallel()
	tab, dir := browser.Open(t), t.TempDir()
	cmd, imap, _ := up(t, "--hosts", "4", "--pairs", "2", "--dir", dir)
	t.Cleanup(func() { cmd.Wait() })
	read := func(name string) string {
		return strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(dir, name)))(t)))
	}
	address := strings.Fields(read("hosts-network"))[0] + ".254:7101"
	if code, _ := page(t, "POST", "http://"+address+"/api/host-controls?action=destroy&name=host1"); code != http.StatusUnauthorized {
		t.Errorf("destroying a host without the token: %d", code)
	}
	tab.Visit(console.Link(address, read("fleet/operator.token"))) // half of all tokens have a +, which a link must escape
	tab.Await(`count(".host.ok") == 4 && count(".host li.ok") == 4 && text("#state") == "linked" && text(".folder.b .subject") == "Welcome to Twinbox"`)
	tab.Click("#host-load")
	tab.Await(`count(".folder.a .subject") > 1`)
	tab.Click(`.host:has(a[href='#pair=pair1']) [value=destroy]`)
	tab.Await(`text("#sites").includes("out of reach") && text("#sites").includes("without its peer")`)
	tab.Shoot("hosts-lost")
	tab.Await(`count(".host.down") == 1 && count(".host li.ok") == 4 && text("#host-hint").includes("two copies again") && !text("#pages")`)
	tab.Click("#host-load")
	tab.Await(`text("#state") == "linked" && text("#verdict") == "identical"`)
	tab.Click(`.site [value=add]`)
	tab.Await(`count(".host.ok") == 4`)
	tab.Shoot("hosts-healed")

	must.Succeed(t, cmd.Process.Signal(os.Interrupt))
	if err := cmd.Wait(); err != nil || listening(imap) {
		t.Errorf("after Ctrl-C: %v; something still listens: %v", err, listening(imap))
	}
	again, _, _ := up(t, "--hosts", "4", "--pairs", "2", "--dir", dir)
	t.Cleanup(func() { again.Wait() })
	tab.Await(`count(".host.ok") == 4 && count(".host li.ok") == 4 && text("#verdict") == "identical" && $("#offline").hidden`)
}
