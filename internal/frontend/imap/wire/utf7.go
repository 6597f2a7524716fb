package wire

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
	"unicode/utf16"
)

func printable(c rune) bool { return ' ' <= c && c <= '~' }

// EncodeUTF7 returns a folder name in IMAP4rev1's modified UTF-7 (RFC 3501, section 5.1.3).
func EncodeUTF7(name string) string {
	var out strings.Builder
	var units []byte
	shift := func() {
		if len(units) > 0 {
			out.WriteString("&" + strings.ReplaceAll(base64.RawStdEncoding.EncodeToString(units), "/", ",") + "-")
			units = units[:0]
		}
	}
	for _, c := range name {
		if !printable(c) {
			for _, unit := range utf16.AppendRune(nil, c) {
				units = binary.BigEndian.AppendUint16(units, unit)
			}
			continue
		}
		shift()
		out.WriteRune(c)
		if c == '&' {
			out.WriteByte('-')
		}
	}
	shift()
	return out.String()
}

// DecodeUTF7 undoes EncodeUTF7. It accepts only the one spelling that EncodeUTF7 gives
// a name, as the RFC requires; otherwise a client would not find again what it created.
func DecodeUTF7(text string) (name string, ok bool) {
	var out strings.Builder
	for rest, shifted := text, true; shifted; {
		var plain, coded string
		plain, rest, shifted = strings.Cut(rest, "&")
		out.WriteString(plain)
		coded, rest, _ = strings.Cut(rest, "-")
		if shifted && coded == "" {
			out.WriteByte('&')
		}
		raw, _ := base64.RawStdEncoding.DecodeString(strings.ReplaceAll(coded, ",", "/")) // the comparison below catches a failure
		units := make([]uint16, len(raw)/2)
		for i := range units {
			units[i] = binary.BigEndian.Uint16(raw[2*i:])
		}
		out.WriteString(string(utf16.Decode(units)))
	}
	return out.String(), EncodeUTF7(out.String()) == text
}
