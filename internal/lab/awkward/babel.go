package awkward

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"mime"
	"mime/quotedprintable"
	"strings"
)

// A Babel makes up mail in many scripts, and patterns to search it for.
type Babel struct {
	*rand.Rand
	said []string
}

// These have characters that fold to several, to ASCII, to nothing like them, and to other scripts'.
var alphabets = [][]rune{
	[]rune("abcdefghijklmnopqrstuvwxyzABCDE0123"), []rune("aeäÉßﬁİıſ½™Ａe\u0301"), []rune("абвгдеёжЙΣςόα"), []rune("日本語文字検索がかーｶﾞ㍿𠀋"),
	[]rune("한글검색ㅎ"), []rune("ภาษาไทย"), []rune("العربيةﻻ"), []rune("😀€©\ufffd"),
}

var gaps = []string{" ", " ", " ", "", "", "  ", "\t", ", ", "-", "@", "。", "\u00a0", "\xff", "\xe2\x82"}

// Text returns so many words. A few are very long.
func (b *Babel) Text(words int) string {
	var text strings.Builder
	for range words {
		alphabet, letters := alphabets[max(0, b.IntN(len(alphabets)+4)-4)], 1+b.IntN(9)
		if b.IntN(100) == 0 {
			letters = b.IntN(1500)
		}
		for range letters {
			text.WriteRune(alphabet[b.IntN(len(alphabet))])
		}
		text.WriteString(gaps[b.IntN(len(gaps))])
	}
	b.said = append(b.said, text.String())
	return text.String()
}

// Message returns one with about so many words in each of its parts.
func (b *Babel) Message(words int) string {
	var quoted bytes.Buffer
	w := quotedprintable.NewWriter(&quoted)
	fmt.Fprint(w, b.Text(words))
	w.Close()
	return strings.Join([]string{
		"From: " + mime.BEncoding.Encode("utf-8", b.Text(2)) + " <ann(no)@example.org>",
		`To: "` + b.Text(2) + `" <bo @ example.org>`,
		"Subject: " + mime.QEncoding.Encode("utf-8", b.Text(3)), " " + b.Text(2),
		"X-Note:" + b.Text(3),
		"MIME-Version: 1.0", "Content-Type: multipart/mixed; boundary=cut", "",
		"--cut", "Content-Type: text/plain; charset=utf-8", "", b.Text(words),
		"--cut", "Content-Type: text/html; charset=utf-8", "Content-Transfer-Encoding: quoted-printable", "", quoted.String(),
		"--cut", "Content-Type: application/pdf", "Content-Description: " + b.Text(2), "", b.Text(3),
		"--cut", "Content-Type: message/rfc822", "",
		"Subject: " + b.Text(2), "MIME-Version: 1.0", "Content-Type: text/plain; charset=utf-8", "Content-Transfer-Encoding: base64", "",
		base64.StdEncoding.EncodeToString([]byte(b.Text(words))),
		"--cut--", "",
	}, "\r\n")
}

// Pattern returns any stretch of a text that it has made, in valid UTF-8.
func (b *Babel) Pattern() string {
	text := []rune(b.said[b.IntN(len(b.said))])
	start := b.IntN(len(text))
	pattern := string(text[start:min(len(text), start+1+b.IntN(2<<b.IntN(7)))])
	if b.IntN(2) == 0 {
		return strings.ToUpper(pattern)
	}
	return pattern
}
