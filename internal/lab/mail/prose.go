package mail

import (
	"encoding/base64"
	"errors"
	"fmt"
	"html"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"unicode/utf8"
)

// Prose is real text, from which messages are cut. Its lines end in CRLF.
type Prose string

var htmlTag = regexp.MustCompile(`<[^>]*>`)

// ReadProse joins all the files of UTF-8 text or HTML under a folder.
func ReadProse(dir string) (Prose, error) {
	var all strings.Builder
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		text := string(data)
		if err != nil || !utf8.Valid(data) || strings.ContainsRune(text, 0) {
			return err
		}
		if filepath.Ext(path) == ".html" {
			text = html.UnescapeString(htmlTag.ReplaceAllString(text, " "))
		}
		wrap(&all, text)
		return nil
	})
	if err == nil && all.Len() == 0 {
		err = errors.New("there is no text in " + dir)
	}
	return Prose(all.String()), err
}

func wrap(to *strings.Builder, text string) {
	const width = 72
	line := to.Len()
	for word := range strings.FieldsSeq(text) {
		to.WriteString(word)
		if to.Len()-line < width {
			to.WriteByte(' ')
			continue
		}
		to.WriteString("\r\n")
		line = to.Len()
	}
	to.WriteString("\r\n")
}

// An Excerpt is some whole lines of prose.
type Excerpt struct{ Start, End int }

// Excerpt picks one. Sizes are log-normal, with that mean.
func (p Prose) Excerpt(dice *rand.Rand, mean int) Excerpt {
	lineAfter := func(at int) int { return at + strings.IndexByte(string(p[at:]), '\n') + 1 }
	size := min(int(float64(mean)*math.Exp(dice.NormFloat64()-0.5)), len(p)-1)
	start := dice.IntN(len(p) - size)
	return Excerpt{lineAfter(start), lineAfter(start + size)}
}

// ProseID returns the Message-ID of the nth message.
func ProseID(n int) string {
	return fmt.Sprintf("<%016x@mail.example.net>", rand.NewPCG(uint64(n), 1).Uint64())
}

// ProseSender returns who wrote it.
func ProseSender(n int) string { return fmt.Sprintf("writer%d@example.net", n%5000) }

// Message returns the nth message, with an excerpt for its text. Like real mail it has signatures, whose words are in no other.
func (p Prose) Message(n int, e Excerpt) []byte {
	noise := rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)})
	line := func() string {
		var raw [54]byte
		_, _ = noise.Read(raw[:]) // never fails
		return base64.StdEncoding.EncodeToString(raw[:])
	}
	text := string(p[e.Start:e.End])
	subject, _, _ := strings.Cut(text, "\r\n")
	var m []byte
	for _, name := range []string{"ARC-Seal", "DKIM-Signature"} {
		m = fmt.Appendf(m, "%s: v=1; a=rsa-sha256; d=example.net; s=mail; b=\r\n", name)
		for range 5 {
			m = fmt.Appendf(m, "\t%s\r\n", line())
		}
	}
	return fmt.Appendf(m, "From: %s\r\nTo: reader@example.test\r\nDate: 1 May 2026 12:00 +0000\r\nMessage-ID: %s\r\nSubject: =?utf-8?b?%s?=\r\n"+
		"MIME-Version: 1.0\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Transfer-Encoding: 8bit\r\n\r\n%s",
		ProseSender(n), ProseID(n), base64.StdEncoding.EncodeToString([]byte(subject)), text)
}
