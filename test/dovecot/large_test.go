package dovecot

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

const largeFolder = 50_000

// BenchmarkLargeFolder prints what a webmail's commands cost on both servers: the first time, when repeated, and
// after a restart. The two take turns, so a busy machine slows both. Run it with -benchtime 1x.
func BenchmarkLargeFolder(b *testing.B) {
	twinbox := pairtest.Start(b, pair.Options{})
	dovecot := pairtest.New(b, pair.Options{Dovecot: true, Config: dovecotConfig()}).A
	must.Succeed(b, dovecot.Start())
	must.Succeed(b, dovecot.WaitReady(b.Context()))
	servers := [...]*pair.Server{twinbox.A, dovecot}
	var sessions [len(servers)]*session
	connect := func() {
		for i, s := range servers {
			sessions[i] = dial(b, s.IMAP)
			sessions[i].skim("LOGIN " + pair.User(0) + " " + pair.Password)
			sessions[i].skim("SELECT INBOX")
		}
	}
	connect()
	for batch := range slices.Chunk(largeConversations(), 500) {
		for _, s := range sessions {
			s.skim("APPEND INBOX" + strings.Join(batch, ""))
		}
	}
	measure := func(command string, times int) (report string) {
		var took [len(servers)][]time.Duration
		var cpu [len(servers)]time.Duration
		for range times {
			for i, s := range servers {
				sessions[i].skim("APPEND INBOX " + literal("Subject: news\r\n\r\n")) // a folder that never changes would be too easy
				before, began := s.Usage().CPU, time.Now()
				sessions[i].skim(command)
				took[i], cpu[i] = append(took[i], time.Since(began)), cpu[i]+s.Usage().CPU-before
			}
		}
		for i := range servers {
			report += fmt.Sprintf(" %5d (%4d)", slices.Sorted(slices.Values(took[i]))[times/2].Milliseconds(), cpu[i].Milliseconds()/int64(times))
		}
		return report + " |"
	}
	commands := []string{"UID SORT (ARRIVAL) UTF-8 ALL", "UID SORT (DATE) UTF-8 ALL", "UID SORT (SUBJECT) UTF-8 ALL", "UID SORT (DISPLAYFROM) UTF-8 UNDELETED",
		"UID THREAD REFERENCES UTF-8 ALL", "UID THREAD ORDEREDSUBJECT UTF-8 ALL", "UID SEARCH FROM writer123", "UID SEARCH SUBJECT nothing", "FETCH 1:* ENVELOPE",
		"FETCH 1:* BODYSTRUCTURE", "FETCH 1:* BODY.PEEK[HEADER.FIELDS (Date From To Subject Content-Type)]", "FETCH 1:* PREVIEW"}
	reports := make([]string, len(commands))
	for i, command := range commands {
		reports[i] = measure(command, 1) + measure(command, 7)
	}
	restart := func() {
		for _, s := range servers {
			must.Succeed(b, s.Stop())
			must.Succeed(b, s.Start())
			must.Succeed(b, s.WaitReady(b.Context()))
		}
		connect()
	}
	restart()
	fmt.Println("\nms (and CPU ms) of Twinbox, then Dovecot: first | median of seven more | after a restart")
	for i, command := range commands {
		fmt.Printf("%s%s %.40s\n", reports[i], measure(command, 1), command)
	}
	fmt.Println("MB read from a cold disk by Twinbox, then Dovecot")
	for _, command := range []string{"UID SEARCH FROM writer123", "UID SORT (DATE) UTF-8 ALL", "FETCH 1:* BODYSTRUCTURE"} {
		restart()
		for i, s := range servers {
			evict(b, s.Data)
			before := evict(b, s.Data) // what is in use stays
			sessions[i].skim(command)
			fmt.Printf(" %5d", (evict(b, s.Data)-before)/1e6)
		}
		fmt.Println(" |", command)
	}
}

// evict takes a folder's files out of the kernel's cache, and returns how many of their bytes were there.
func evict(b *testing.B, dir string) (cached int) {
	must.Succeed(b, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		if err != nil {
			return nil // the server has deleted it
		}
		defer file.Close()
		info := must.Get(file.Stat())(b)
		if !info.Mode().IsRegular() || info.Size() == 0 {
			return nil
		}
		mapped := must.Get(unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED))(b)
		pages := make([]byte, len(mapped)/os.Getpagesize()+1)
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&pages[0])))
		if errno != 0 {
			return errno
		}
		cached += bytes.Count(pages, []byte{1}) * os.Getpagesize()
		return errors.Join(unix.Munmap(mapped), file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	}))
	return cached
}

// largeConversations returns APPEND's arguments for a folder in which two messages of three answer a recent one.
func largeConversations() (messages []string) {
	source, r := mail.NewSource(1, 8<<10), rand.New(rand.NewPCG(1, 0))
	var subjects, references [largeFolder]string
	for i := range largeFolder {
		header, rest, _ := strings.Cut(string(source.Message(mail.Token(i))), "Subject: ")
		subject, rest, _ := strings.Cut(rest, "\r\n")
		id, _, _ := strings.Cut(strings.TrimPrefix(header, "Message-ID:"), "\r\n")
		subjects[i], references[i] = subject, id
		if parent := i - 1 - r.IntN(100); parent >= 0 && r.IntN(3) > 0 {
			subjects[i], references[i] = subjects[parent], references[parent]+"\r\n"+id
			header, subject = header+"References:"+references[parent]+"\r\n", "Re: "+subjects[parent]
		}
		messages = append(messages, " "+literal(header+"Subject: "+subject+"\r\n"+rest))
	}
	return messages
}

// skim runs a command that must succeed, and reads the answer without parsing it.
func (s *session) skim(command string) {
	s.conn.SetDeadline(time.Now().Add(5 * time.Minute))
	fmt.Fprintf(s.conn, "the-tag %s\r\n", command)
	for {
		line, err := s.in.ReadSlice('\n')
		if status, tagged := bytes.CutPrefix(line, []byte("the-tag ")); tagged && bytes.HasPrefix(status, []byte("OK")) {
			return
		} else if tagged || len(line) == 0 {
			s.t.Fatalf("%.60s: got %q, %v", command, line, err)
		}
	}
}
