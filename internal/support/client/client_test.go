package client

import (
	"io"
	"net"
	"reflect"
	"strings"
	"testing"
	"time"
)

// script serves one connection with fixed answers, and returns its address and what it hears.
func script(t *testing.T, answers string) (string, <-chan string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	heard := make(chan string, 1)
	go func() {
		c, err := l.Accept()
		if err != nil {
			return
		}
		defer c.Close()
		io.WriteString(c, strings.ReplaceAll(answers, "\n", "\r\n"))
		text, _ := io.ReadAll(c)
		heard <- strings.ReplaceAll(string(text), "\r\n", "\n")
	}()
	return l.Addr().String(), heard
}

func TestIMAPAnswersAreParsed(t *testing.T) {
	addr, _ := script(t, `* OK ready
* 2 EXISTS
* OK [UIDVALIDITY 7] ok
* OK [UIDNEXT 12] ok
* OK [HIGHESTMODSEQ 99] ok
* VANISHED (EARLIER) 1,5:3
* 2 FETCH (BODY[HEADER.FIELDS (TO)] {4}
a)
 FLAGS (\Seen \Recent $Junk) UID 11 MODSEQ (98))
t1 OK [READ-WRITE] done
t2 NO [UNAVAILABLE] later
`)
	c, err := DialIMAP(addr, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Send("SELECT INBOX")
	c.Send("NOOP")
	result, err := c.Wait()
	if got := result.Folder(); err != nil || got != (Folder{Messages: 2, UIDValidity: 7, UIDNext: 12, HighestModSeq: 99}) {
		t.Fatalf("%+v, %v", got, err)
	}
	want := []Message{{Seq: 2, UID: 11, ModSeq: 98, Flags: []string{"$Junk", `\Seen`}, Body: []byte("a)\r\n")}}
	if got := result.Messages(); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
	if gone, earlier, err := result.Untagged[4].Vanished(); err != nil || !earlier || !gone.Contains(4) || gone.Contains(2) {
		t.Errorf("vanished %v, %v, %v", gone, earlier, err)
	}
	result, err = c.Wait()
	if _, coded := result.Code("UNAVAILABLE"); err == nil || !coded {
		t.Errorf("%+v, %v", result, err)
	}
}

func TestLMTPGivesEachRecipientItsReply(t *testing.T) {
	addr, heard := script(t, "220 hi\n250 no chunks\n250 from\n250 x\n550 y\n250 z\n354 go\n452 x\n250 z\n")
	c, err := DialLMTP(addr, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	replies, err := c.DeliverAll("f", []string{"x", "y", "z"}, []byte(".a\r\n.\r\n"))
	if want := []Reply{{452, "x"}, {550, "y"}, {250, "z"}}; err != nil || !reflect.DeepEqual(replies, want) {
		t.Errorf("%v, %v", replies, err)
	}
	c.tcp.Close()
	if text := <-heard; !strings.HasSuffix(text, "DATA\n..a\n..\n.\n") {
		t.Errorf("sent %q", text)
	}
}
