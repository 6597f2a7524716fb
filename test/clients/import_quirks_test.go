package clients

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// quirky is a source whose answers are spelled out. The subjects of its messages are their folder's number and their UID.
type quirky struct {
	namespace string      // the personal one's prefix and separator
	folders   [][2]string // what LIST says of each, and the name that opens it
	opening   string      // of the answer to EXAMINE
	items     string      // of each message, with UID for its UID
	body      string      // likewise, with TEXT for its literal
	hangsUpAt string      // the item that it can't give for the inbox's second message
	script    string
	messages  uint32                     // in each folder
	edit      func(answer string) string // changes each FETCH response
}

func plainSource() quirky {
	return quirky{
		namespace: `"" "/"`, folders: [][2]string{{`() "/" INBOX`, "INBOX"}, {`() "/" "Work"`, "Work"}},
		opening: "* 3 EXISTS", items: `UID FLAGS () INTERNALDATE "17-Jul-1996 02:44:25 +0000" RFC822.SIZE 99`, body: "UID BODY[] TEXT",
		messages: 3, edit: strings.Clone,
	}
}

func serveLines(t *testing.T, talk func(in *bufio.Reader, out io.Writer)) string {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				talk(bufio.NewReader(conn), conn)
			}()
		}
	}()
	return l.Addr().String()
}

func (q quirky) serveIMAP(in *bufio.Reader, out io.Writer) {
	fmt.Fprint(out, "* OK ready\r\n")
	selected := -1
	for lines := bufio.NewScanner(in); lines.Scan(); {
		tag, command, _ := strings.Cut(lines.Text(), " ")
		verb, rest, _ := strings.Cut(strings.TrimPrefix(command, "UID "), " ")
		switch verb {
		case "CAPABILITY":
			fmt.Fprint(out, "* CAPABILITY IMAP4rev1 NAMESPACE\r\n")
		case "NAMESPACE":
			fmt.Fprintf(out, "* NAMESPACE ((%s)) NIL NIL\r\n", q.namespace)
		case "LIST":
			for _, f := range q.folders {
				fmt.Fprintf(out, "* LIST %s\r\n", f[0])
			}
		case "EXAMINE":
			if rest[0] == '{' {
				fmt.Fprint(out, "+ go on\r\n")
				lines.Scan()
				rest = lines.Text()
			} else if rest[0] == '"' {
				rest, _ = strconv.Unquote(rest)
			}
			selected = slices.IndexFunc(q.folders, func(f [2]string) bool { return f[1] == rest })
			if selected < 0 {
				fmt.Fprintf(out, "%s NO Mailbox doesn't exist\r\n", tag)
				continue
			}
			fmt.Fprintf(out, "%s\r\n* OK [UIDVALIDITY %d] .\r\n", q.opening, 100+selected)
		case "FETCH":
			if !q.fetch(out, selected, rest) {
				return
			}
		}
		fmt.Fprintf(out, "%s OK done\r\n", tag)
	}
}

func (q quirky) fetch(out io.Writer, folder int, request string) (goesOn bool) {
	set, _, _ := strings.Cut(request, " ")
	wanted, _ := client.ParseSet(strings.Replace(set, "*", fmt.Sprint(q.messages), 1))
	for uid := uint32(1); uid <= q.messages; uid++ {
		text, items := letter(fmt.Sprint(folder, ".", uid)), "UID"
		switch {
		case !wanted.Contains(uid):
			continue
		case folder == 0 && uid == 2 && q.hangsUpAt != "" && strings.Contains(request, q.hangsUpAt):
			fmt.Fprint(out, "* 2 FETCH (UID 2 BODY[] {99}\r\ncut short")
			return false
		case strings.Contains(request, "BODY"):
			items = q.body
		case strings.Contains(request, "FLAGS"):
			items = q.items
		}
		items = strings.NewReplacer("UID", fmt.Sprint("UID ", uid), "TEXT", fmt.Sprintf("{%d}\r\n%s", len(text), text)).Replace(items)
		fmt.Fprint(out, q.edit(fmt.Sprintf("* %d FETCH (%s)\r\n", uid, items)))
	}
	return true
}

func (q quirky) serveSieve(in *bufio.Reader, out io.Writer) {
	fmt.Fprint(out, "OK\r\n")
	for lines := bufio.NewScanner(in); lines.Scan(); {
		verb, _, _ := strings.Cut(lines.Text(), " ")
		answers := map[string]string{"LISTSCRIPTS": "\"rules\" ACTIVE\r\n", "GETSCRIPT": fmt.Sprintf("{%d}\r\n%s\r\n", len(q.script), q.script)}
		fmt.Fprint(out, answers[verb]+"OK\r\n")
	}
}

func (q quirky) importTo(t *testing.T, p *pair.Pair, options ...string) (string, error) {
	return importWith(t, &pair.Server{IMAP: serveLines(t, q.serveIMAP)}, p, append(options, "--sieve", serveLines(t, q.serveSieve))...)
}

// Bug J7 is among these: a date that couldn't be read stopped its account.
func TestAnImportTakesAnswersThatAreOddOrOutsideTheGrammar(t *testing.T) {
	t.Parallel()
	const date = ` INTERNALDATE "17-Jul-1996 02:44:25 +0000" RFC822.SIZE 99`
	for name, c := range map[string]struct{ opening, items, body, want string }{
		"the UID comes last": {"* 3 EXISTS", `FLAGS (\SEEN)` + date + " X-GM-MSGID 7 UID", "BODY[] TEXT FLAGS () UID", `[\Seen] 17-Jul-1996`},
		"keywords": {"* FLAGS (Read-[Provider]/Archive a\"b :-( )\r\n* OK [PERMANENTFLAGS (a]b \\* )] .\r\n*  3  exists ",
			"UID FLAGS ( Größe caf\xe9 a]b :-) \"q [x] " + strings.Repeat("long", 99) + " \\Indexed )" + date, "UID BODY[] TEXT",
			`[:-_ Gr&APYA3w-e _q _x_ a_b caf&AOk-] 17-Jul-1996`},
		"a date without a zone": {"* 3 EXISTS\r\n* XNEWS (\"", `UID FLAGS () INTERNALDATE " 4-FEB-2025 08:15:00" RFC822.SIZE 99`, "UID BODY[] TEXT", "[] 04-Feb-2025"},
		"the year 1":            {"* 3 EXISTS", `UID FLAGS () INTERNALDATE "01-Jan-0001 00:00:00 +0000" RFC822.SIZE 99`, "UID BODY[] TEXT", "[] 01-Jan-0001"},
		"no date":               {"* 3 EXISTS", `UID FLAGS () INTERNALDATE NIL RFC822.SIZE -1`, "UID BODY[] TEXT", "[] 01-Jan-1970"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, p := plainSource(), operated(t, stayLinked)
			source.opening, source.items, source.body = c.opening, c.items, c.body
			says(t, must.Get(source.importTo(t, p))(t), "6 new messages")
			says(t, must.Get(source.importTo(t, p))(t), "0 new messages", " 0 changes")
			s := login(t, p.A, user)
			s.do("EXAMINE INBOX")
			m := s.do("UID FETCH 3 (FLAGS INTERNALDATE BODY.PEEK[])").Messages()[0]
			expect(t, "UID 3", []string{string(m.Body)}, string(letter("0.3")))
			says(t, fmt.Sprint(m.Flags, " ", m.Date), c.want)
		})
	}
}

func TestAnImportTakesFoldersOfAnyName(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	names := [][3]string{ // as it is listed, as it is opened, and as it is here
		{`"&BBQAJgQh-"`, "&BBQAJgQh-", "&BBQ-&-&BCE-"},
		{`"&AOQ-&APY-"`, "&AOQ-&APY-", "&AOQA9g-"},
		{`"Q&A-2020"`, "Q&A-2020", "Q&-A-2020"},
		{`"R&D"`, "R&D", "R&-D (2)"},
		{`"R&-D"`, "R&-D", "R&-D"},
		{`"Büro"`, "Büro", "B&APw-ro"},
		{"{4}\r\nCaf\xe9", "Caf\xe9", "Caf&AOk-"},
		{`No quotes (at all)`, "No quotes (at all)", "No quotes (at all)"},
		{`"12" discs"`, `12" discs`, `12" discs`},
		{`~old[1`, "~old[1", "~old[1"},
		{`"a//b"`, "a//b", "a/_/b"},
		{`"../up"`, "../up", "__/up"},
	}
	for _, name := range names {
		source.folders = append(source.folders, [2]string{`(\HasNoChildren ) "/" ` + name[0], name[1]})
	}
	says(t, must.Get(source.importTo(t, p))(t), `"R&D" is called R&D (2) here`)
	says(t, must.Get(source.importTo(t, p))(t), " 0 new messages")
	all := converged(t, p, user)
	for i, name := range names {
		expect(t, name[2], all[name[2]].contents(), fmt.Sprint(i+2, ".1"), fmt.Sprint(i+2, ".2"), fmt.Sprint(i+2, ".3"))
	}
}

func TestAMessageAtWhichTheSourceHangsUpStopsNoOtherAndComesOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		item  string
		inUse bool
	}{{"BODY", false}, {"RFC822.SIZE", false}, {"BODY", true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			source, p := plainSource(), operated(t, stayLinked)
			source.hangsUpAt = c.item
			for range 2 {
				out, err := source.importTo(t, p)
				if err == nil || !strings.Contains(out, "(UID 2)") {
					t.Errorf("the import says: %s", out)
				}
			}
			all := converged(t, p, user)
			expect(t, "Work", all["Work"].contents(), "1.1", "1.2", "1.3")
			expect(t, "INBOX", all["INBOX"].contents(), "0.1", "0.3")
			want := []string{"0.1", "0.2", "0.3"}
			if c.inUse {
				deliver(t, p.A, "ours")
				want = append(want, "ours")
			}

			says(t, must.Get(plainSource().importTo(t, p))(t), "1 new message,")
			says(t, must.Get(plainSource().importTo(t, p))(t), "0 new messages")
			inbox := converged(t, p, user)["INBOX"]
			expect(t, "INBOX", inbox.contents(), want...)
			if inbox.uidOf("0.3") != 3 || inbox.uidOf("0.2") <= 3 {
				t.Errorf("only the repaired message should have a new UID, above the others: %v", inbox)
			}
		})
	}
}

func TestMailThatIsHereStaysWhenTheSourceCanNoLongerReadIt(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	must.Get(source.importTo(t, p))(t)
	for _, source.hangsUpAt = range []string{"BODY", "RFC822.SIZE"} {
		out, _ := source.importTo(t, p)
		expect(t, out+"INBOX", converged(t, p, user)["INBOX"].contents(), "0.1", "0.2", "0.3")
	}
}

// Dovecot hangs up at a Maildir file that is shorter than its name says.
func TestAnImportGoesPastWhatDovecotCannotRead(t *testing.T) {
	t.Parallel()
	source, p := dovecot(t, "mail_location = maildir:~/vmail\n"), operated(t, stayLinked)
	deliver(t, source, "1 bad", "2", "3 bad", "4", "5 bad")
	whileStopped(t, source, func(box string) error {
		for _, file := range must.Get(filepath.Glob(box + "/cur/*"))(t) {
			text := must.Get(os.ReadFile(file))(t)
			must.Succeed(t, os.WriteFile(file, regexp.MustCompile("Subject: . bad.*\n").ReplaceAll(text, nil), 0o600))
		}
		return nil
	}, homeOf(t, source)+"/vmail")
	importRefuses(t, source, p, "2 new messages", "(UID 1,3,5)")

	old := login(t, source, user)
	for _, command := range []string{"SELECT INBOX", `STORE 1,3,5 +FLAGS (\Deleted)`, `STORE 2 +FLAGS (\Seen)`, "CLOSE"} {
		old.do("%s", command)
	}
	deliver(t, source, "6")
	importFrom(t, source, p)
	converged(t, p, user)
	alike(t, source, p.A)
}

func TestAnImportedScriptFollowsItsFolders(t *testing.T) {
	t.Parallel()
	source, p := plainSource(), operated(t, stayLinked)
	source.namespace, source.folders = `"INBOX." "."`, [][2]string{{`() "." INBOX`, "INBOX"}, {`() "." INBOX.B&APw-ro.Bills`, "INBOX.B&APw-ro.Bills"}}
	source.script = `require ["fileinto", "mailbox"]; if mailboxexists "INBOX.Büro.Bills" { fileinto "INBOX.Büro.Bills"; }`
	says(t, must.Get(source.importTo(t, p))(t), `the script "rules" now has`)
	deliver(t, p.A, "invoice")
	expect(t, "the folder", converged(t, p, user)["B&APw-ro/Bills"].contents(), "1.1", "1.2", "1.3", "invoice")
}

func TestAnImportAdvisesOnTheUsersOwnQuota(t *testing.T) {
	t.Parallel()
	for rule, want := range map[string]string{"bytes=1000000000": "", "bytes=0": "--quota unlimited", "storage=2G": "--quota 2GiB"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			source := dovecot(t, "mail_plugins = quota\nprotocol imap {\nmail_plugins = quota imap_quota\n}\nplugin {\nquota_vsizes = yes\n"+
				"quota = count:User quota\nquota_rule = *:"+rule+"\nquota2 = count:Domain quota\nquota2_rule = *:bytes=20000000000\n}\n")
			out := importFrom(t, source, operated(t, "quota.default = \"1000000000B\"\n"+stayLinked))
			says(t, out, `"Domain quota" seems to be shared`, `write "example.test" = "19531250KiB" under [quota.domains]`)
			if advice := regexp.MustCompile(`--quota \w+`).FindAllString(out, -1); strings.Join(advice, ", ") != want {
				t.Errorf("want the advice %q, but the import says: %s", want, out)
			}
		})
	}
}

func TestScriptsSeeDeliveredToAsDovecotWritesIt(t *testing.T) {
	t.Parallel()
	old, source, p := dovecot(t, ""), plainSource(), operated(t, stayLinked)
	send := func(s *pair.Server) {
		c := must.Get(client.DialLMTP(s.LMTP, time.Minute))(t)
		defer c.Close()
		must.Succeed(t, c.Deliver("ann@example.org", "u0+Shop@example.test", append([]byte("Delivered-To: list@example.org\r\n"), letter("tagged")...)))
	}
	send(old)
	s := login(t, old, user)
	s.do("EXAMINE INBOX")
	first := regexp.MustCompile("Delivered-To: (.*)\r").FindSubmatch(s.do("FETCH 1 BODY.PEEK[]").Messages()[0].Body)[1]

	source.script = fmt.Sprintf(`require ["index", "fileinto"]; if header :index 1 :comparator "i;octet" :is "Delivered-To" %q { fileinto "Junk"; }`, first)
	must.Get(source.importTo(t, p))(t)
	send(p.A)
	expect(t, "Junk", converged(t, p, user)["Junk"].contents(), "tagged")
}
