package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bugs PR3 and OP1.
func TestEveryFlagRefusesAnEmptyValueAndKeepsCommasInText(t *testing.T) {
	t.Parallel()
	// No address, port, account or public key has a comma.
	lists := strings.Fields("add-member admin allow directory encrypt-to http imap imaps listen lmtp members metrics pop3 pop3s proxy-from quota remove-member sasl sieve socketmap")
	parser := must.Get(kong.New(&commands{}, parserOptions()...))(t)
	for _, command := range parser.Model.Leaves(true) {
		for _, flag := range command.Flags {
			if flag.IsBool() {
				continue
			}
			if flag.IsSlice() && flag.Tag.Sep == ',' && !slices.Contains(lists, flag.Name) {
				t.Errorf("%s --%s is split at commas", command.Path(), flag.Name)
			}
			for _, empty := range [][]string{{"--" + flag.Name, ""}, {"--" + flag.Name + "="}} {
				_, err := parser.Parse(append(strings.Fields(command.Path()), empty...))
				if err == nil || !strings.Contains(err.Error(), "is empty") {
					t.Errorf("%s %q: got %v", command.Path(), empty, err)
				}
			}
		}
	}
}

// Bug PR3.
func TestNoPartOfACommandLineIsDropped(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "backups")
	refuses(t, "is empty", "backup", "--encrypt-to", "", dir)
	refuses(t, "is empty", "backup", "--follow", "--encrypt-to", "age1first,", dir)
	refuses(t, "is empty", "account", "list", "")
	refuses(t, "only once", "acl", "remove", "ann", "--folder", "INBOX", "--user", "bob", "--user", "carol")
}

// Bug OP1.
func TestRightsChangeInJustTheFoldersThatAreNamed(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	c := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer c.Close()
	must.Succeed(t, c.Login(pair.User(0), pair.Password))
	must.Get(c.Do("CREATE Clients"))(t)
	must.Get(c.Do(`CREATE "Clients, public"`))(t)
	whose := []string{pair.User(0), "--user", pair.User(1), "--config", p.A.ConfigFile}

	out := succeeds(t, "", append([]string{"acl", "set", "--json", "--rights=lr", "--folder", "Clients, public"}, whose...)...)
	if !strings.Contains(out, `"Clients, public"`) || strings.Contains(out, `"Clients"`) {
		t.Errorf("the wrong folder is shared:\n%s", out)
	}
	refuses(t, `no folder matches --folder "Clinets"`, append([]string{"acl", "remove", "--folder", "Clinets", "--folder", "Clients, public"}, whose...)...)
	if out := string(expect(t, p.A, "acl list "+pair.User(0), 0)); strings.Contains(out, pair.User(1)) {
		t.Errorf("rights are left:\n%s", out)
	}
}
