package clients

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug F11. An import is to undo nothing that a user has done here. The first run after an UNSUBSCRIBE respects it, but
// stamps the name as the import's own. So the second run takes the source's subscription again.
func TestRepeatedImportsLeaveASubscriptionAlone(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	old := login(t, source, user)
	old.do("CREATE Old")
	old.do("SUBSCRIBE Old")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("UNSUBSCRIBE Old")
	for run := 2; run <= 3; run++ {
		if importFrom(t, source, p); len(now.do(`LSUB "" Old`).Untagged) > 0 {
			t.Fatalf("run %d has subscribed to the folder again", run)
		}
	}
}

// Bug F5. The import of public folders logs in as the public account, so that account is in the old server's passwd-file.
// The next run of the ordinary import, which is given that file, takes the public folders for deleted at the source.
// It deletes them with all their mail, counts no change, and exits with 0.
func TestTheLastImportOfAllAccountsKeepsThePublicFolders(t *testing.T) {
	t.Parallel()
	source := dovecot(t, "namespace {\ntype = public\nseparator = /\nprefix = Team/\nlocation = maildir:~/team\n}\n")
	home := homeOf(t, source)
	for _, dir := range []string{"cur", "new", "tmp"} {
		must.Succeed(t, os.MkdirAll(home+"/team/.News/"+dir, 0o700))
	}
	run(t, home, "chown", "-R", "--reference", home, "team")
	login(t, source, user).append("Team/News", "", "news")
	p := operated(t, stayLinked+"[sharing]\npublic = \""+user+"\"\n")

	importFrom(t, source, p) // all accounts, while the old server works
	must.Get(twinbox(t, p.A, user+":"+pair.Password+"\n", "import", "imap", "--plain", "--namespace", "Team/", "imap://"+source.IMAP, "-"))(t)
	expect(t, "the public folder", converged(t, p, user)["News"].contents(), "news")

	t.Log(importFrom(t, source, p)) // "run the same command again", at the switch
	expect(t, "the public folder after the last run", converged(t, p, user)["News"].contents(), "news")
}

// Bug F6. Dovecot lets a folder's name hold a C1 control (as from a Windows dash that was read as Latin-1), DEL or U+2028.
// The import takes such a name as it is, and says that all is up to date. But no IMAP command here may name
// that folder: it is listed, and can be neither opened nor renamed, so its mail is out of its owner's reach.
func TestAnImportedFolderCanBeOpened(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	old := login(t, source, user)
	const name = "2019 &AJY- 2020"
	old.do(`CREATE "%s"`, name)
	old.append(name, "", "kept")
	old.do(`EXAMINE "%s"`, name)
	if _, err := twinbox(t, p.A, user+":"+pair.Password+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-"); err != nil {
		return // to name the folder, and fail, would do as well
	}
	folders, err := survey(p.A, user)
	for _, f := range folders {
		if f.uidOf("kept") != 0 {
			return
		}
	}
	t.Errorf("the import has succeeded, and no folder shows the message: %v", err)
}

// Bug L20. An import gives rights to whichever folder has the name here, even if that is not the one that it has imported. The user has put the
// shared folder aside, and given its name to a private one. The next run shares that with the source's guests, without a note.
func TestAnImportSharesNoFolderThatItHasNotBrought(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	old := login(t, source, user)
	old.do("CREATE Work")
	old.do("SETACL Work %s lr", bob)
	importFrom(t, source, p)
	now, guest := login(t, p.A, user), login(t, p.B, bob)
	now.do(`RENAME Work "Old work"`)
	now.do("CREATE Work")
	now.append("Work", "", "private")
	guest.hasRights("Shared/"+user+"/Work", "")

	t.Log(importFrom(t, source, p))
	if f, err := look(guest.IMAP, "Shared/"+user+"/Work"); err == nil {
		t.Errorf("the guest reads %q", f.contents())
	}
}

func TestAnImportSharesNoMailThatAFolderHadBeforeItsSource(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	old := login(t, source, user)
	old.do("CREATE Remade")
	old.do("SETACL Remade %s li", bob)
	importFrom(t, source, p)
	now, guest := login(t, p.A, user), login(t, p.B, bob)
	now.do("CREATE Own")
	old.do("DELETE Remade")
	for _, name := range []string{"Remade", "Own"} {
		now.append(name, "", "private")
		old.do("CREATE %s", name)
		old.do("SETACL %s %s lr", name, bob)
	}

	t.Log(importFrom(t, source, p))
	guest.hasRights("Shared/"+user+"/Remade", "l")
	guest.hasRights("Shared/"+user+"/Own", "")
}

// Bug EB3. The source makes Team again with the same mail, and Gone without it.
func TestAnImportSharesAFolderInUseThatHasOnlyTheSourcesMail(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	old := login(t, source, user)
	for _, name := range []string{"Team", "Gone"} {
		old.do("CREATE %s", name)
		old.append(name, "", name)
	}
	importFrom(t, source, p)
	now, guest := login(t, p.A, user), login(t, p.B, bob)
	old.do("CREATE Next")
	old.do("EXAMINE Team")
	old.do("COPY 1 Next")
	old.do("UNSELECT")
	for name, remake := range map[string]string{"Team": "RENAME Next", "Gone": "CREATE"} {
		now.do("SELECT %s", name)
		now.do(`STORE 1 +FLAGS (\Seen)`)
		old.do("DELETE %s", name)
		old.do("%s %s", remake, name)
		old.do("SETACL %s %s lr", name, bob)
	}

	t.Log(importFrom(t, source, p))
	guest.hasRights("Shared/"+user+"/Team", "lr")
	guest.hasRights("Shared/"+user+"/Gone", "")
}

// Bug OG11.
func TestALaterImportSharesNoMailThatHasLeftTheSourcesFolder(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	old := login(t, source, user)
	old.do("CREATE Team")
	old.append("Team", "", "salaries")
	old.append("Team", "", "lunch")
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("SELECT Team")
	now.do(`STORE 2 +FLAGS (\Seen)`)
	old.do("SELECT Team")
	old.do("MOVE 1 INBOX")
	old.do("SETACL Team %s lr", bob)
	says(t, importFrom(t, source, p), "did not give "+bob+" more rights to Team")
	login(t, p.B, bob).hasRights("Shared/"+user+"/Team", "")
}

// Bug EB2.
func TestALaterImportSharesNoMailOfADefaultFolder(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	importFrom(t, source, p)
	old, now, guest := login(t, source, user), login(t, p.A, user), login(t, p.B, bob)
	now.do("RENAME Drafts Plans")
	for _, name := range []string{"Plans", "Sent"} {
		now.append(name, "", "private")
		old.do("CREATE %s", name)
		old.do("SETACL %s %s lr", name, bob)
	}

	t.Log(importFrom(t, source, p))
	guest.hasRights("Shared/"+user+"/Plans", "")
	guest.hasRights("Shared/"+user+"/Sent", "")
}

// Bug K290.
func TestAnImportPutsNoPrivateMailInAFolderThatIsSharedHere(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, withACL), operated(t, stayLinked)
	old, now := login(t, source, user), login(t, p.A, user)
	for _, name := range []string{"Private", "Team"} {
		old.do("CREATE %s", name)
		old.append(name, "", "first of "+name)
		now.do("CREATE %s", name)
		now.do("SETACL %s %s lr", name, bob)
	}
	old.do("SETACL Team %s lr", bob)
	t.Log(importFrom(t, source, p))
	old.append("Private", "", "second")
	for range 2 {
		t.Log(importFrom(t, source, p))
	}
	folders := converged(t, p, user)
	expect(t, "the shared folder", folders["Private"].contents())
	expect(t, "the private one", folders["Private (recovered)"].contents(), "first of Private", "second")
	expect(t, "the one that is shared there too", folders["Team"].contents(), "first of Team")
}
