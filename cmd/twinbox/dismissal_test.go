package main

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A thief on a fast network needs no more than a moment's grace. All that he still gets is what the sockets already hold.
func TestAnEndedDownloadHasNoTimeOfGrace(t *testing.T) {
	t.Parallel()
	const times = 200 // a megabyte each
	ann := pair.User(0)
	for protocol, commands := range map[string]string{
		"IMAP": "a LOGIN " + ann + " " + pair.Password + "\r\nb EXAMINE INBOX\r\nc FETCH 1:* BODY.PEEK[]\r\nd LOGOUT\r\n",
		"POP3": "USER " + ann + "\r\nPASS " + pair.Password + "\r\n" + strings.Repeat("RETR 1\r\n", times) + "QUIT\r\n",
	} {
		for _, command := range [][]string{{"sessions", "end"}, {"account", "passwd"}} {
			t.Run(fmt.Sprint(protocol, command), func(t *testing.T) {
				t.Parallel()
				p := pairtest.Start(t, pair.Options{Users: 1, Config: "[pop3]\n"})
				awaitLink(t, p)
				owner := imapSession(t, p.A, ann)
				must.Get(owner.Append("INBOX", "", []byte("Subject: private\r\n\r\n"+strings.Repeat("x", 1<<20))))(t)
				must.Get(owner.Do("SELECT INBOX"))(t)
				for n := 1; n < times; n *= 2 {
					must.Get(owner.Do("COPY 1:* INBOX"))(t)
				}

				thief := must.Get(net.Dial("tcp", map[string]string{"IMAP": p.A.IMAP, "POP3": p.A.POP3}[protocol]))(t)
				defer thief.Close()
				must.Succeed(t, thief.SetDeadline(time.Now().Add(patience)))
				fmt.Fprint(thief, commands)
				in := bufio.NewReader(thief)
				for !strings.HasPrefix(must.Get(in.ReadString('\n'))(t), "Subject: private") {
				}
				succeeds(t, "another one\n", append(command, ann, "--config", p.A.ConfigFile)...)
				must.Await(t, "an idle session to end", func() bool { _, err := owner.Do("NOOP"); return err != nil })
				if rest, _ := io.Copy(io.Discard, in); rest > times/4<<20 {
					t.Errorf("after its end the session was still sent %d MiB", rest>>20)
				}
			})
		}
	}
}
