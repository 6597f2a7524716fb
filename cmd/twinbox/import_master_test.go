package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// showOneMailbox is a server behind a proxy that drops the account's name.
func showOneMailbox(conn net.Conn) {
	defer conn.Close()
	fmt.Fprint(conn, "* OK ready\r\n")
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		words := strings.Fields(lines.Text())
		switch words[1] {
		case "AUTHENTICATE":
			fmt.Fprint(conn, "+ \r\n")
			lines.Scan()
		case "LIST":
			fmt.Fprint(conn, "* LIST () \"/\" INBOX\r\n")
		case "EXAMINE":
			fmt.Fprint(conn, "* 0 EXISTS\r\n* OK [UIDVALIDITY 7] x\r\n* OK [UIDNEXT 1] x\r\n")
		}
		fmt.Fprintf(conn, "%s OK done\r\n", words[0])
	}
}

// Bug UP2.
func TestAnImportRefusesASourceThatShowsOneMailboxForAllAccounts(t *testing.T) {
	t.Parallel()
	source := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer source.Close()
	go func() {
		for conn, err := source.Accept(); err == nil; conn, err = source.Accept() {
			go showOneMailbox(conn)
		}
	}()
	names := filepath.Join(t.TempDir(), "names")
	must.Succeed(t, os.WriteFile(names, []byte(pair.User(0)), 0o600))
	line := fmt.Sprintf("import imap --plain imap://%s %s --master admin --master-password-file %[2]s", source.Addr(), names)
	expect(t, patientPair(t).A, line, 1, "mailbox of admin for every account")
}
