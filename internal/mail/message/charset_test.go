package message

import (
	"encoding/base64"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Dovecot leaves charsets to iconv.
func TestCharsetsAreReadAsIconvWritesThem(t *testing.T) {
	if _, err := exec.LookPath("iconv"); err != nil {
		t.Skip("install iconv")
	}
	const jis = "請求書 10時〜12時 −5‖¢£¬"
	for _, c := range []struct{ iconv, text, labels string }{
		{"CP932", "請求書①～", "cp932 CP-932 windows-932 MS932 Windows-31J"},
		{"SHIFT_JIS", jis, "Shift_JIS SJIS shiftjis x-sjis SJIS-win Shift_JIS-2004"},
		{"EUC-JP", jis, "EUC-JP eucJP EUC_JP eucJP-ms cp51932"},
		{"ISO-2022-JP", jis, "ISO-2022-JP iso2022jp csISO2022JP ISO-2022-JP-1 ISO-2022-JP-2004 cp50221"},
		{"ISO-2022-JP-2", "打ち合わせ 회의 们 Grüße ½", "ISO-2022-JP-2"},
		{"ISO-2022-JP-3", "打ち合わせ ｶﾅ", "ISO-2022-JP-3"},
		{"ISO-2022-KR", "회의록 a\n보고서", "ISO-2022-KR"},
		{"ISO-2022-CN", "会议 a 记录", "ISO-2022-CN"},
		{"CP949", "회의록 똠", "cp949 ms949 UHC ks_c_5601-1987 euckr x-windows-949"},
		{"CP950", "會議", "cp950 ms950 big-5"},
		{"CP936", "会议", "cp936 gb2312 x-gbk"},
		{"CP874", "ประชุม", "cp874 tis620"},
		{"CP1251", "Счёт", "cp-1251 win-1251 windows1251"},
		{"KOI8-R", "Счёт", "koi8r KOI8_R"},
		{"ISO-8859-2", "Łódź", "ISO8859_2 8859-2 latin-2"},
		{"CP1252", "cœur à 5 €", "ISO-8859-1 latin1"},
		{"UTF-7", "Größe-1 + 😀.é", "utf-7 UTF7 unicode-1-1-utf-7"},
		{"UTF-32", "Łódź", "utf-32 UTF32"},
		{"UTF-8", "Łódź", "utf8 UTF_8 cp65001"},
	} {
		text := strings.Repeat(c.text, 1000) // so that characters straddle buffers
		cmd := exec.Command("iconv", "-f", "UTF-8", "-t", c.iconv)
		cmd.Stdin = strings.NewReader(text)
		encoded := string(must.Get(cmd.Output())(t))
		for label := range strings.FieldsSeq(c.labels) {
			if got, err := Decode(label, encoded); got != text {
				t.Errorf("%s: got %.40q (%v), want %q", label, got, err, c.text)
			}
		}
	}
}

func TestACharacterMayBeSplitBetweenEncodedWords(t *testing.T) {
	if got := decodeWords("=?shift_jis?q?=90=BF=8B?= =?Shift_JIS?q?=81?= =?latin1?q?=E9?= x =?latin1?q?=E9?=."); got != "請求é x é." {
		t.Errorf("got %q", got)
	}
}

func TestSearchFindsOtherFormsOfTheSameText(t *testing.T) {
	for _, forms := range [][2]string{{"보고서", norm.NFD.String("보고서")}, {"10時〜12時", "10時～12時"}} {
		for i, stored := range forms {
			m := fromString("Subject: =?utf-8?b?" + base64.StdEncoding.EncodeToString([]byte(stored)) + "?=\r\n\r\n" + stored)
			p := NewPattern(forms[1-i])
			if !must.Value(m.EnvelopeContains("SUBJECT", p)) || !must.Value(m.BodyContains(p)) {
				t.Errorf("%+q doesn't find %+q", forms[1-i], stored)
			}
		}
	}
}
