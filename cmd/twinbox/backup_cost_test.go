package main

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// deliverNoise delivers messages that each take at least so many bytes on disk.
func deliverNoise(t *testing.T, s *pair.Server, user string, messages, size int) {
	c := must.Get(client.DialLMTP(s.LMTP, patience))(t)
	defer c.Close()
	for range messages {
		text, line := []byte("Subject: noise\r\n\r\n"), make([]byte, 33)
		for range size / len(line) {
			rand.Read(line)
			text = append(hex.AppendEncode(text, line), "\r\n"...)
		}
		must.Succeed(t, c.Deliver("s@sender.test", user, text))
	}
}

// breakingProxy ends each connection once so many bytes have come back.
func breakingProxy(t *testing.T, to string, after int64) string {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { l.Close() })
	go func() {
		for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
			go func() {
				defer caller.Close()
				server, err := net.Dial("tcp", to)
				if err == nil {
					defer server.Close()
					go io.Copy(server, caller)
					_, _ = io.CopyN(caller, server, after)
				}
			}()
		}
	}()
	return l.Addr().String()
}

func TestABackupThatBrokeOffIsResumed(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 0), t.TempDir()
	deliverNoise(t, p.A, pair.User(0), 8, 3<<20)
	awaitCalm(t, p)
	expect(t, p.A, "backup "+root+" --admin "+breakingProxy(t, p.A.Admin, 20<<20), 1)
	out := expect(t, p.A, "backup "+root, 0)
	copied := must.Get(strconv.ParseFloat(string(regexp.MustCompile(`([\d.]+) MiB is new`).FindSubmatch(out)[1]), 64))(t)
	if copied > 15 {
		t.Errorf("20 MiB had crossed already: %s", out)
	}
	expect(t, p.A, "backup --check "+root, 0, "is sound")
}

func TestDamageThatACheckHasFoundIsNotShared(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 0), t.TempDir()
	deliverNoise(t, p.A, pair.User(0), 6, 3<<20) // too much for each run to read
	awaitCalm(t, p)
	expect(t, p.A, "backup "+root, 0)
	file := must.Get(filepath.Glob(root + "/2*/bodies/*.seg"))(t)[0]
	data, written := must.Get(os.ReadFile(file))(t), must.Get(os.Stat(file))(t).ModTime()
	data[len(data)/2] ^= 1
	must.Succeed(t, errors.Join(os.WriteFile(file, data, 0o600), os.Chtimes(file, written, written)))

	expect(t, p.A, "backup --check "+root, 1, "is damaged", "the next one won't")
	expect(t, p.A, "backup "+root, 0)
	expect(t, p.A, "backup --check "+root, 0, "is sound")
}

func TestABackupWithNoChangesReadsNoTable(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 0)
	deliverNoise(t, p.A, pair.User(0), 1, 100)
	session := imapSession(t, p.A, pair.User(0))
	must.Get(session.Do("SELECT INBOX"))(t)
	for range 13 {
		must.Get(session.Do("COPY 1:* INBOX"))(t)
	}
	awaitCalm(t, p)
	must.Succeed(t, p.A.Stop()) // so that the log becomes a table
	start(t, p.A)
	awaitCalm(t, p)
	var read [2]int64
	tables := func() []string { return must.Get(filepath.Glob(filepath.Join(p.A.Dir, "data", "meta", "*.sst")))(t) }
	must.Await(t, "no compaction makes new tables during two backups", func() bool {
		root, had := t.TempDir(), tables()
		for i := range read {
			before := p.A.Usage().Asked
			expect(t, p.A, "backup "+root, 0)
			read[i] = p.A.Usage().Asked - before
		}
		return slices.Equal(tables(), had)
	})
	if read[1] > read[0]/5 {
		t.Errorf("the server read %d bytes for the first backup, and %d for the next", read[0], read[1])
	}
}

func TestTheOtherSidesBackupIsRefusedBeforeItIsCopied(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 1), t.TempDir()
	expect(t, p.A, "backup "+root, 0)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	expect(t, p.B, "restore server "+root, 1, "is a backup of side a")
}
