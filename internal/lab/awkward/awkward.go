// Package awkward is a corpus of mail messages that are legal but rare, or broken but real.
package awkward

import (
	_ "embed"
	"encoding/hex"
	"regexp"
	"strings"

	"golang.org/x/tools/txtar"
)

//go:embed messages.txtar
var archive []byte

// Messages returns each message under a name that says what is odd about it.
func Messages() []txtar.File {
	lineEndings := strings.NewReplacer("\\\n", "", "\n", "\r\n")
	escape := regexp.MustCompile(`\\x[0-9a-f]{2}`)
	files := txtar.Parse(archive).Files
	for i, f := range files {
		files[i].Data = escape.ReplaceAllFunc([]byte(lineEndings.Replace(string(f.Data))), func(e []byte) []byte {
			b, _ := hex.DecodeString(string(e[2:])) // the pattern lets only hex through
			return b
		})
	}
	return files
}
