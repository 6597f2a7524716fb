package message

import (
	"errors"
	"io"
	"regexp"
	"strings"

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
	decoder := decoderFor(name)
	if decoder == nil {
		return r, false
	}
	return transform.NewReader(r, tolerant{decoder}), true
}

// A tolerant decoder puts U+FFFD for each byte that it can't get past. So a reader's only errors are those of its source.
type tolerant struct{ transform.Transformer }

func (t tolerant) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	const replacement = "\uFFFD"
	for {
		w, r, err := t.Transformer.Transform(dst[written:], src[read:], atEOF)
		written, read = written+w, read+r
		switch {
		case err == nil, err == transform.ErrShortDst, err == transform.ErrShortSrc && !atEOF:
			return written, read, err
		case read == len(src):
			return written, read, nil
		case len(dst)-written < len(replacement):
			return written, read, transform.ErrShortDst
		}
		written += copy(dst[written:], replacement)
		read++
	}
}

// encodedWord captures the charset, the encoding and the text (RFC 2047, section 2;
// RFC 2231, section 5).
var encodedWord = regexp.MustCompile(`=\?([^?*\s]+)(?:\*[^?\s]*)?\?([BbQq])\?([^?]*)\?=`)

// decodeWords turns the encoded words of a header field into UTF-8. Neighbours in one charset are converted together, as some mailers split a character between two.
func decodeWords(s string) string {
	var out strings.Builder
	var charset string
	var pending []byte // in that charset
	flush := func() {
		if len(pending) == 0 {
			return
		}
		text := string(pending)
		if converted, err := Decode(charset, text); err == nil {
			text = converted
		}
		out.WriteString(text)
		pending = pending[:0]
	}
	for first := true; ; first = false {
		at := encodedWord.FindStringSubmatchIndex(s)
		if at == nil {
			flush()
			return out.String() + s
		}
		gap, name, encoding, text := s[:at[0]], s[at[2]:at[3]], s[at[4]:at[5]], s[at[6]:at[7]]
		if !first && strings.Trim(gap, " \t") == "" {
			gap = ""
		}
		if gap != "" || !strings.EqualFold(name, charset) {
			flush()
			out.WriteString(gap)
		}
		var decoder transform.Transformer = new(base64Decoder)
		if strings.EqualFold(encoding, "q") {
			decoder, text = quotedPrintableDecoder{}, strings.ReplaceAll(text, "_", "=20")
		}
		text, _, _ = transform.String(decoder, text)                                    // neither decoder ever fails
		if strings.HasPrefix(text, "\xfe\xff") || strings.HasPrefix(text, "\xff\xfe") { // UTF-16 begins anew
			flush()
		}
		charset, pending, s = name, append(pending, text...), s[at[1]:]
	}
}
