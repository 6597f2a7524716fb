package message

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

type ignoredTexts struct{}

func (ignoredTexts) Begin(Scope)     {}
func (ignoredTexts) Add([]byte) bool { return false }

// Bug CL2. Only a failed read is an error, whatever a message contains.
func FuzzAnyTextInAnyCharset(f *testing.F) {
	for label := range strings.FieldsSeq("utf-32 utf-32be utf-32le utf-16 utf-16le utf-7 iso-2022-jp iso-2022-kr euc-jp shift_jis gb18030 hz-gb-2312 big5 euc-kr koi8-r") {
		for _, body := range []string{"", "x", "\r\n", "\xff\xfe\x00", "\x1b$", "+AG", "~{", "\x00\x00\x00a\x81"} {
			f.Add(label, body)
		}
	}
	f.Fuzz(func(t *testing.T, label, body string) {
		if _, err := Decode(label, body); err != nil && !errors.Is(err, ErrUnknownCharset) {
			t.Errorf("as a search key: %v", err)
		}
		for _, encoding := range []string{"8bit", "base64", "quoted-printable"} {
			for _, kind := range []string{"plain", "html"} {
				m := fromString("Content-Transfer-Encoding: " + encoding + "\r\nContent-Type: text/" + kind + "; charset=" + label + "\r\n\r\n" + body)
				_, searchErr := m.TextContains(NewPattern("absent"))
				_, previewErr := m.Preview()
				if err := errors.Join(searchErr, previewErr, m.Texts(ignoredTexts{})); err != nil {
					t.Errorf("as %s in %s: %v", kind, encoding, err)
				}
			}
		}
		badDisk := errors.New("input/output error")
		r, _ := toUTF8(label, io.MultiReader(strings.NewReader(body), iotest.ErrReader(badDisk)))
		if _, err := io.ReadAll(r); !errors.Is(err, badDisk) {
			t.Errorf("a failed read gave %v", err)
		}
	})
}
