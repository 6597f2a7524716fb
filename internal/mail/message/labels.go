package message

import (
	"regexp"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// decoderFor returns one for a charset's label, or nil. The labels are IANA's and the WHATWG's, which is what browsers take.
func decoderFor(label string) transform.Transformer {
	const longest = 64
	if label == "" || len(label) > longest {
		return nil
	}
	label = strings.ToLower(strings.Trim(label, ` "'`))
	if iso2022Label.MatchString(label) {
		return transform.Chain(new(iso2022Decoder), runes.Map(asInJIS))
	}
	if utf7Label.MatchString(label) {
		return new(utf7Decoder)
	}
	found := listedAs(label)
	if found == nil {
		found = listedAs(respellings(variant.ReplaceAllString(label, ""))...)
	}
	switch {
	case found == nil:
		return nil
	case found == charmap.ISO8859_1: // as mailers and browsers have it: the two differ only where this has control codes
		return charmap.Windows1252.NewDecoder()
	case found == japanese.EUCJP, found == japanese.ShiftJIS && strings.Contains(label, "jis"):
		return transform.Chain(found.NewDecoder(), runes.Map(asInJIS))
	}
	return found.NewDecoder()
}

// listedAs returns the charset of the first label that a table has, or nil.
func listedAs(labels ...string) encoding.Encoding {
	for _, label := range labels {
		if wide[label] != nil {
			return wide[label]
		}
		for _, table := range []func(string) (encoding.Encoding, error){ianaindex.MIME.Encoding, htmlindex.Get} {
			found, _ := table(label)
			if found != nil && found != encoding.Replacement { // which stands for those that browsers refuse
				return found
			}
		}
	}
	return nil
}

var (
	iso2022Label = regexp.MustCompile(`^((x-|cs)?iso[-_]?2022[-_]?(jp|kr|cn)|cp5022[0125]$)`)
	utf7Label    = regexp.MustCompile(`^(x-|cs)?(unicode-?\d-?\d-?)?utf[-_]?7$`)
	variant      = regexp.MustCompile(`[-_]?(ms|win|open|2004|x0213)$`) // of a Japanese charset, which is read as far as it is the same
	codePage     = regexp.MustCompile(`^(?:cp|ms|win|windows|ibm|dos|ansi)?-?(\d+)$`)
	labelWord    = regexp.MustCompile(`euc|mac|[a-z]+|\d+`)
)

// wide has the charsets that the library has, and its tables don't.
var wide = map[string]encoding.Encoding{
	"utf-32": utf32.UTF32(utf32.BigEndian, utf32.UseBOM), "utf-32be": utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM), "utf-32le": utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM),
}

// sameAs has the charsets that the tables know only under another name altogether.
var sameAs = map[string]string{"950": "big5", "51932": "euc-jp", "65001": "utf-8", "uhc": "windows-949", "euccn": "gbk", "ansix31101983": "latin1"}

// respellings returns what may have been meant by a label. Mailers write the names that iconv, Java or Python use: cp932, EUC_KR, ISO8859_2.
func respellings(label string) []string {
	words := labelWord.FindAllString(strings.TrimPrefix(label, "x-"), -1)
	hyphenated, joined := strings.Join(words, "-"), strings.Join(words, "")
	if page := codePage.FindStringSubmatch(hyphenated); page != nil {
		return []string{"windows-" + page[1], "ms" + page[1], "cp" + page[1], "cp00" + page[1], sameAs[page[1]]}
	}
	return []string{strings.ReplaceAll(label, "_", "-"), hyphenated, joined, "cs" + joined, "x-" + hyphenated, "iso-" + hyphenated, sameAs[joined]}
}

// asInJIS gives the characters of JIS X 0208 as the standard and iconv do. The library's table is that of Windows.
func asInJIS(c rune) rune {
	switch c {
	case '～':
		return '〜'
	case '∥':
		return '‖'
	case '－':
		return '−'
	case '￠':
		return '¢'
	case '￡':
		return '£'
	case '￢':
		return '¬'
	}
	return c
}

// likeWindows makes the two tables' characters the same to a search, once they are decomposed: which one a user types depends on the keyboard.
func likeWindows(c rune) rune {
	switch c {
	case '〜':
		return '~'
	case '‖':
		return '∥'
	case '−':
		return '-'
	}
	return c
}
