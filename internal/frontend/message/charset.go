package message

import (
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/emersion/go-message/charset"
	"golang.org/x/text/transform"
)

// ErrUnknownCharset is the reason for IMAP's NO [BADCHARSET].
var ErrUnknownCharset = errors.New("unknown charset")

// Decode turns a SEARCH string into UTF-8. It fails with ErrUnknownCharset.
func Decode(charset, s string) (string, error) {
	r, known := toUTF8(charset, strings.NewReader(s))
	if !known {
		return "", ErrUnknownCharset
	}
	b, err := io.ReadAll(r)
	return string(b), err
}

// toUTF8 converts r. Text in an unknown charset is left as it is, and so is
// "ASCII", since any 8-bit text under that label is most likely UTF-8.
func toUTF8(name string, r io.Reader) (converted io.Reader, known bool) {
	if strings.EqualFold(name, "utf-8") || strings.EqualFold(name, "us-ascii") {
		return r, true
	}
	converted, err := charset.Reader(name, r)
	if err != nil {
		return r, false
	}
	return converted, true
}

// encodedWord captures the charset, the encoding and the text (RFC 2047, section 2;
// RFC 2231, section 5).
var encodedWord = regexp.MustCompile(`=\?([^?*\s]+)(?:\*[^?\s]*)?\?([BbQq])\?([^?]*)\?=`)

// decodeWords turns the encoded words of a header field into UTF-8.
func decodeWords(s string) string {
	var out strings.Builder
	for first := true; ; first = false {
		at := encodedWord.FindStringSubmatchIndex(s)
		if at == nil {
			return out.String() + s
		}
		if gap := s[:at[0]]; first || strings.Trim(gap, " \t") != "" {
			out.WriteString(gap)
		}
		name, encoding, text := s[at[2]:at[3]], s[at[4]:at[5]], s[at[6]:at[7]]
		var decoder transform.Transformer = new(base64Decoder)
		if strings.EqualFold(encoding, "q") {
			decoder, text = quotedPrintableDecoder{}, strings.ReplaceAll(text, "_", "=20")
		}
		text, _, _ = transform.String(decoder, text) // neither decoder ever fails
		if converted, err := Decode(name, text); err == nil {
			text = converted
		}
		out.WriteString(text)
		s = s[at[1]:]
	}
}
