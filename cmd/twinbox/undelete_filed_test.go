package main

import "testing"

// Bug S30.
func TestMailThatWasFiledByCopyReturnsOnceWhereItWasLast(t *testing.T) {
	t.Parallel()
	const mark = `STORE 1:* +FLAGS.SILENT (\Deleted)`
	p, ann := startWithMail(t, "", "one", "two")
	imapSession(t, p.A, ann, "CREATE Work", "CREATE Done", "SELECT INBOX", "COPY 1:2 Work", mark, "CLOSE",
		"SELECT Work", "COPY 1:2 Done", mark, "CLOSE", "SELECT Done", "COPY 1 Trash", mark, "CLOSE", "SELECT Trash", mark, "CLOSE")
	awaitInStep(t, p)
	expect(t, p.A, "undelete "+ann+" --dry-run", 0, "Would bring back 2 messages", "Skipped 5 deleted messages")
	expect(t, p.A, "undelete "+ann+" --folder INBOX --subject two", 0, "Brought back 1 message")
	expect(t, p.B, "undelete "+ann, 0, "Brought back 1 message")
	expect(t, p.A, "undelete "+ann, 0, "Brought back 0 messages")
	expect(t, p.B, "undelete "+ann+" --folder Work", 0, "Brought back 0 messages")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 1, "Work": 0, "Done": 1, "Trash": 0})

	imapSession(t, p.B, ann, "DELETE Done")
	expect(t, p.B, "undelete "+ann, 0, "Brought back 1 message")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 1, "Work": 0, "Done": 1})
}

func TestCopiesThatWereKeptInTwoFoldersBothReturn(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "one")
	imapSession(t, p.A, ann, "CREATE Work", "SELECT INBOX", "COPY 1 Work")
	expect(t, p.A, "mail expunge "+ann+" --folder * --every-message", 0)
	expect(t, p.A, "undelete "+ann, 0)
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 1, "Work": 1})
}
