package sieve

import (
	"strings"
	"testing"
)

func TestRenamingFoldersChangesNothingElse(t *testing.T) {
	rename := func(name string) string { return strings.ReplaceAll(strings.TrimPrefix(name, "INBOX."), ".", "/") }
	const head = `require ["variables", "enotify"]; # fileinto "INBOX.A"` + "\n"
	for source, want := range map[string]string{
		`if header "to" "INBOX.A" { fileinto :flags "a.b" /* c */ "INBOX.A.B"; }`: `if header "to" "INBOX.A" { fileinto :flags "a.b" /* c */ "A/B"; }`,
		`if not mailboxexists ["INBOX.A", "INBOX"] { FileInto "INBOX.\"q\""; }`:   `if not mailboxexists ["A", "INBOX"] { FileInto "\"q\""; }`,
		`if specialuse_exists "INBOX.Spam" "\\Junk" { notify "mailto:a@b.c"; }`:   `if specialuse_exists "Spam" "\\Junk" { notify "mailto:a@b.c"; }`,
		`fileinto "INBOX.Lists.${global.list}.${1}";`:                             `fileinto "Lists/${global.list}/${1}";`,
		`set "F" "INBOX.A.B"; fileinto "${f}"; fileinto "${f}.C";`:                `set "F" "A/B"; fileinto "${f}"; fileinto "${f}/C";`,
		`set "to" "a@b.c"; redirect "${to}"; fileinto "INBOX.${to}";`:             `set "to" "a@b.c"; redirect "${to}"; fileinto "${to}";`,
	} {
		got, computed, err := RenameFolders(head+source, rename)
		if got != head+want || computed != strings.Contains(source, "${") || err != nil {
			t.Errorf("got %s (%v, %v), want %s", got, computed, err, want)
		}
	}
}
