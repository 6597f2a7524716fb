package fleet_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/trust"
)

// hosting is a fleet of two pairs. The first has ann@acme.test and eve@sub.acme.test, and the second bob@acme.test.
type hosting struct {
	*fleet.Fleet
	t         *testing.T
	tokenFile string
}

func startHosting(t *testing.T, config string) hosting {
	t.Parallel()
	token, h := rand.Text(), hosting{t: t, tokenFile: filepath.Join(t.TempDir(), "token")}
	must.Succeed(t, os.WriteFile(h.tokenFile, []byte(token), 0o600))
	config += fmt.Sprintf("\nadmin.operators.alice = %q", trust.KeyOfToken(token))
	h.Fleet = fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: config}})
	for name, i := range map[string]int{"ann@acme.test": 0, "eve@sub.acme.test": 0, "bob@acme.test": 1} {
		h.says("account add " + name + " --scheme PLAIN --pair " + fleet.PairName(i))
		must.Eventually(t, func() error { return delivers(h.Pairs[i].A, name, 250) })
		must.Eventually(t, func() error { return holds(h.Pairs[i].B, name, pair.Password, 1) })
	}
	return h
}

func (h hosting) run(line string) (string, error) {
	cmd := h.Command(h.t.Context(), strings.Fields(line)...)
	cmd.Env, cmd.Stdin = append(cmd.Env, "TWINBOX_CONFIG=/nonexistent", "TWINBOX_TOKEN_FILE="+h.tokenFile), strings.NewReader(pair.Password+"\n")
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// says runs a command that must succeed. Its output must have each phrase, or lack one that begins with "!".
func (h hosting) says(line string, phrases ...string) {
	h.t.Helper()
	must.Succeed(h.t, h.try(line, phrases...))
}

func (h hosting) try(line string, phrases ...string) error {
	out, err := h.run(line)
	right := err == nil
	for _, phrase := range phrases {
		phrase, unwanted := strings.CutPrefix(phrase, "!")
		right = right && strings.Contains(out, phrase) != unwanted
	}
	if !right {
		return fmt.Errorf("%s: want %q, got %v:\n%s", line, phrases, err, out)
	}
	return nil
}

func (h hosting) refuses(line, why string) {
	h.t.Helper()
	out, err := h.run(line)
	if err == nil || !strings.Contains(out, why) {
		h.t.Fatalf("%s: want a refusal with %q, got %v:\n%s", line, why, err, out)
	}
}

func TestCommandsTakeAWholeDomain(t *testing.T) {
	h := startHosting(t, `peer.lease = "1m"`)
	both := []string{"ann@", "bob@", "!eve@", "!example.test"}
	for _, line := range []string{"account list *@ACME.test", "account set *@acme.test --quota 1MiB", "quota *@acme.test", "folders *@acme.test", "mail search *@acme.test"} {
		h.says(line, both...)
	}
	h.says("account list *@sub.acme.test", "eve@", "!quota")
	dir := t.TempDir()
	must.Eventually(t, func() error { return h.try("export *@acme.test "+dir, "of 2 accounts") }) // once the sides are in step
	for _, pattern := range []string{"*", "*@", "*@*", "a*@acme.test", "*@*.test", "*acme.test"} {
		h.refuses("mail expunge --folder INBOX --every-message "+pattern, "neither an account nor a whole domain")
	}
	h.refuses("quota *@none.test", "no account has the domain")
	h.refuses("account set *@none.test --quota 1MiB", "no account has the domain")
	h.refuses("account set *@acme.test --quota 2MiB --add-member nobody@acme.test", "nothing was changed")
	for _, flag := range []string{"", " --dry-run"} { // Bug RA1: this domain has one account.
		h.refuses("account set *@sub.acme.test --add-member nobody@acme.test"+flag, "nothing was changed: eve@sub.acme.test")
	}
	h.refuses("account remove *@acme.test", "no such account")

	for name, s := range map[string]*pair.Server{"ann@acme.test": h.Pairs[0].B, "eve@sub.acme.test": h.Pairs[0].A, "bob@acme.test": h.Pairs[1].A} {
		c := must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
		defer c.Close()
		must.Succeed(t, c.Login(name, pair.Password))
	}
	h.says("sessions list *@acme.test", both...)
	h.says("sessions end *@acme.test", both...)
	must.Eventually(t, func() error { return h.try("sessions list", "eve@", "!ann@", "!bob@") })

	h.says("mail expunge *@acme.test --folder INBOX --every-message", "Expunged 2 messages")
	h.says("mail search --all", "eve@", "!ann@", "!bob@")

	must.Eventually(t, func() error { return h.try("account lock bob@acme.test") })
	h.says("account lock *@acme.test", "bob@acme.test was locked already", "!ann@") // Bug G42.
}

func TestADomainIsKeptOnOnePair(t *testing.T) {
	h := startHosting(t, `quota.domains."acme.test" = "2KiB"`)
	for range 3 { // each small message counts for 256 bytes, so together they fill it
		must.Succeed(t, delivers(h.Pairs[0].A, "ann@acme.test", 250))
		must.Succeed(t, delivers(h.Pairs[1].A, "bob@acme.test", 250))
	}
	h.refuses("domain keep acme.test nowhere", "no such pair")
	h.refuses("domain keep @acme.test p0000", "not a domain")
	h.refuses("domain release acme.test", "not kept")
	h.says("domain keep acme.test p0000 --dry-run", "bob@acme.test would move")
	h.says("domain list", "!acme")

	h.says("domain keep ACME.test p0000", "bob@acme.test is on pair p0000")
	h.says("domain list", "acme.test  on p0000\n")
	isTogetherOn := func(p *pair.Pair) {
		t.Helper()
		must.Eventually(t, func() error { return askAs(p.A, "ann@acme.test", "SETACL INBOX bob@acme.test lr") })
		for _, s := range p.Servers() {
			must.Eventually(t, func() error { return askAs(s, "bob@acme.test", "EXAMINE Shared/ann@acme.test/INBOX") })
			c := must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
			defer c.Close()
			must.Succeed(t, c.Login("bob@acme.test", pair.Password))
			must.Await(t, "both accounts count", func() bool {
				r, _ := c.Do(`GETQUOTA "Domain quota"`)
				return len(r.Untagged) > 0 && r.Untagged[0].Fields.At(1).List.At(1).Uint() == 2
			})
			must.Succeed(t, delivers(s, "bob@acme.test", 452))
		}
	}
	isTogetherOn(h.Pairs[0])

	h.says("account add cy@acme.test --scheme PLAIN")
	must.Get(h.Run(t.Context(), "di@acme.test:{PLAIN}x\n", "account", "import", "-"))(t)
	h.refuses("account add ed@acme.test --pair p0001", "kept on pair p0000")
	h.refuses("account move cy@acme.test p0001", "kept on pair p0000")
	h.says("account rename " + pair.User(1) + " flo@acme.test")
	h.says("domain list", "1 account elsewhere")
	h.says("rebalance")
	h.says("account list *@acme.test", "cy@", "di@", "flo@", "!ed@", "!p0001")

	h.says("pair drain p0000")
	h.says("domain list", "acme.test  on p0001\n")
	isTogetherOn(h.Pairs[1])
	h.refuses("domain keep acme.test p0000", "being drained")
	h.says("domain release acme.test")
	h.says("domain list", "!acme")
}

// Bug G41. The move that could never end was left under way, and held up every later plan.
func TestDomainsThatShareFoldersMoveOnlyTogether(t *testing.T) {
	h := startHosting(t, `sharing.between = "all"`)
	h.shareAcrossDomains()
	h.says("domain keep sub.acme.test p0000")
	h.says("pair drain p0000 --dry-run", "3 accounts to move")
	const why = "ann@acme.test stays, as it shares folders with eve@sub.acme.test, and sub.acme.test is kept on pair p0000"
	h.refuses("account move ann@acme.test p0001", why)
	h.refuses("domain keep acme.test p0001", why)
	h.says("domain keep sub.acme.test p0001")
	h.says("domain list", "!elsewhere")
	must.Eventually(t, func() error { return askAs(h.Pairs[1].A, "eve@sub.acme.test", "EXAMINE Shared/ann@acme.test/INBOX") })
}

// Bug G41.
func TestKeepingADomainResumesAmongAccountsThatShareFolders(t *testing.T) {
	h := startHosting(t, `sharing.between = "all"`)
	h.shareAcrossDomains()
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{h.Endpoint}}))(t)
	defer d.Close()
	// As the command leaves it, if it is stopped before it has heard of the partner.
	must.Succeed(t, d.Keep(t.Context(), directory.Kept{"acme.test": "p0001"}))
	must.Succeed(t, move.Start(t.Context(), d, "ann@acme.test", "p0001", false))
	h.says("domain keep acme.test p0001", "ann@acme.test is on pair p0001", "eve@sub.acme.test is on pair p0001")
}

func (h hosting) shareAcrossDomains() {
	p := h.Pairs[0]
	must.Eventually(h.t, func() error { return askAs(p.A, "ann@acme.test", "SETACL INBOX eve@sub.acme.test lr") })
	must.Eventually(h.t, func() error { return askAs(p.B, "eve@sub.acme.test", "EXAMINE Shared/ann@acme.test/INBOX") })
}
