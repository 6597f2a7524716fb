package formats_test

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/store"
)

var record = flag.String("record", "", "the `program` of an earlier release, with which TestRecord writes the fixture of that one's format")

// When the format is raised, run this once with the last release:
//
//	go test ./test/formats -run Record -record /usr/bin/twinbox
//
// Side b is stopped in good order. Side a then takes changes alone, and is killed, so those are only in its log and its outbox.
func TestRecord(t *testing.T) {
	p := stockedPair(t)
	must.Succeed(t, p.B.Stop())
	seen := changeAlone(t, p)
	p.A.Kill()
	pack(t, fixture("format", formatOf(t, p.A)), p, seen, p.A.Data, p.A.Witness, p.B.Data, p.B.Witness)
}

// The backup and the seed are of side a. The stream is all that is left of its data folder, beside a side b that lacks what is in it.
func TestRecordCopies(t *testing.T) {
	p := stockedPair(t)
	format, seen := formatOf(t, p.A), map[string]account{}
	for _, user := range users {
		seen[user] = look(t, p.A, user)
	}
	command(t, p.A, "backup", backupOf(p))
	pack(t, fixture("backup", format), p, seen, backupOf(p))

	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Snapshot("stopped"), p.B.Wipe()))
	command(t, p.B, "seed")
	pack(t, fixture("seed", format), p, seen, seedOf(p))

	must.Succeed(t, p.B.Restore("stopped"))
	seen = changeAlone(t, p)
	p.A.Kill()
	pack(t, fixture("stream", format), p, seen, p.A.Witness, p.A.Witness+".stand-in", filepath.Join(filepath.Dir(p.A.Dir), "pair.key"), p.B.Data, p.B.Witness)
}

func stockedPair(t *testing.T) *pair.Pair {
	if *record == "" {
		t.Skip("it is for making a fixture, with -record")
	}
	p := pairtest.Start(t, pair.Options{Program: *record, Config: sieve})
	for _, user := range users {
		deliver(t, p.A, user, "flagged", "moved", "deleted")
		deliver(t, p.B, user, "plain", "late")
		change(t, p.B, user, `CREATE Work`, `CREATE Work/Old`, `CREATE Gone`, `RENAME Work/Old Work/2026`, `DELETE Gone`, `SUBSCRIBE Work`,
			`SELECT INBOX`, `STORE 1 +FLAGS (\Seen \Flagged $Label)`, `COPY 1 Work/2026`, `STORE 3 +FLAGS (\Deleted)`, `EXPUNGE`, `MOVE 2 Work`)
		must.Get(login(t, p.A, user).Append("Work", `\Draft`, []byte(message(user, "appended"))))(t)
		scripts := loginToSieve(t, p.A, user)
		must.Get(scripts.Do("PUTSCRIPT", "main", `require "fileinto"; if header :is "subject" "filed" { fileinto "Work"; }`))(t)
		must.Get(scripts.Do("SETACTIVE", "main"))(t)
	}
	must.Succeed(t, p.Stop()) // a start moves the log into a table
	pairtest.Link(t, p)
	return p
}

// changeAlone returns what side a shows afterwards.
func changeAlone(t *testing.T, p *pair.Pair) map[string]account {
	seen := map[string]account{}
	for _, user := range users {
		deliver(t, p.A, user, "unconfirmed", "filed")
		change(t, p.A, user, `CREATE Alone`, `SELECT INBOX`, `STORE 2 +FLAGS (\Answered)`, `STORE 1 -FLAGS (\Seen)`, `COPY 2 Alone`, `STORE 3 +FLAGS (\Deleted)`, `EXPUNGE`)
		seen[user] = look(t, p.A, user)
		if inbox, work := seen[user].Folders["INBOX"].Mail, seen[user].Folders["Work"].Mail; len(inbox) != 3 || len(work) != 3 {
			t.Fatalf("the recipe has left %+v", seen[user])
		}
	}
	return seen
}

func formatOf(t *testing.T, s *pair.Server) (format int) {
	must.Get(fmt.Sscanf(string(must.Get(os.ReadFile(filepath.Join(s.Data, store.LabelFile)))(t)), "twinbox format %d", &format))(t)
	return format
}

func change(t *testing.T, s *pair.Server, user string, commands ...string) {
	c := login(t, s, user)
	for _, command := range commands {
		must.Get(c.Do("%s", command))(t)
	}
}

// onlyTakesRoom reports whether a file is one of those that keep blocks for a full disk. A start makes them again.
func onlyTakesRoom(name string) bool { return name == "ballast" || strings.HasPrefix(name, "spare") }

func pack(t *testing.T, archive string, p *pair.Pair, seen map[string]account, paths ...string) {
	root := filepath.Dir(p.A.Dir)
	paths = append(paths, filepath.Join(root, seenFile))
	must.Succeed(t, os.WriteFile(filepath.Join(root, seenFile), must.Get(json.Marshal(seen))(t), 0o600))
	file := must.Get(os.Create(archive))(t)
	packed := must.Get(gzip.NewWriterLevel(file, gzip.BestCompression))(t)
	w := tar.NewWriter(packed)
	for _, path := range paths {
		must.Succeed(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() || onlyTakesRoom(entry.Name()) {
				return err
			}
			data := must.Get(os.ReadFile(path))(t)
			must.Succeed(t, w.WriteHeader(&tar.Header{Name: must.Get(filepath.Rel(root, path))(t), Mode: 0o600, Size: int64(len(data))}))
			_, err = w.Write(data)
			return err
		}))
	}
	must.Succeed(t, errors.Join(w.Close(), packed.Close(), file.Close()))
}

func unpack(t *testing.T, archive, root string) {
	file := must.Get(os.Open(archive))(t)
	defer file.Close()
	r := tar.NewReader(must.Get(gzip.NewReader(file))(t))
	for {
		header, err := r.Next()
		if err == io.EOF {
			return
		}
		must.Succeed(t, err)
		path := filepath.Join(root, header.Name)
		must.Succeed(t, os.MkdirAll(filepath.Dir(path), 0o700))
		must.Succeed(t, os.WriteFile(path, must.Get(io.ReadAll(r))(t), 0o600))
	}
}
