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

// Bug I6. A change may go unanswered, but the answers that do come are true, and the session's later commands are never run.
func TestADismissalInMidPipelineGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	ann := pair.User(0)
	p := pairtest.Start(t, pair.Options{Users: 1})
	awaitLink(t, p)
	thief := must.Get(net.Dial("tcp", p.A.IMAP))(t)
	defer thief.Close()
	must.Succeed(t, thief.SetDeadline(time.Now().Add(patience)))
	go func() {
		_, err := fmt.Fprintf(thief, "a LOGIN %s %s\r\n", ann, pair.Password)
		for i := 0; err == nil; i++ {
			_, err = fmt.Fprintf(thief, "n%d APPEND INBOX {12+}\r\n\r\n%010[1]d\r\n", i)
		}
	}()
	answers, first := make(chan []string, 1), make(chan struct{})
	go func() {
		var all []string
		for in := bufio.NewReader(thief); ; {
			line, err := in.ReadString('\n')
			if err != nil {
				answers <- all
				return
			}
			if strings.HasPrefix(line, "n") {
				if all = append(all, line); len(all) == 1 {
					close(first)
				}
			}
		}
	}()
	select {
	case <-first:
	case <-answers:
		t.Fatal("no APPEND was answered")
	}
	succeeds(t, "", "sessions", "end", ann, "--config", p.A.ConfigFile)
	got := <-answers
	owner := imapSession(t, p.B, ann)
	must.Get(owner.Do("EXAMINE INBOX"))(t)
	stored := map[string]bool{}
	for _, m := range must.Get(owner.Do("UID FETCH 1:* BODY.PEEK[]"))(t).Messages() {
		stored[strings.TrimSpace(string(m.Body))] = true
	}
	for _, line := range got {
		var n int
		var word string
		must.Get(fmt.Sscanf(line, "n%d %s", &n, &word))(t)
		if stored[fmt.Sprintf("%010d", n)] != (word == "OK") {
			t.Errorf("the answer %q is not true", line)
		}
	}
}
