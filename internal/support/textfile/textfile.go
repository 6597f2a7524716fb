// Package textfile reads the small files that operators bring by hand: tokens, keys and certificates.
package textfile

import (
	"bytes"
	"encoding/pem"
	"fmt"
	"os"
)

// Read returns a file without byte order marks, and without space around its lines.
func Read(path string) (text []byte, _ error) {
	saved, err := os.ReadFile(path)
	if bytes.HasPrefix(saved, []byte("\xff\xfe")) || bytes.HasPrefix(saved, []byte("\xfe\xff")) {
		return nil, fmt.Errorf("%s is in UTF-16; save it as UTF-8", path)
	}
	for line := range bytes.Lines(bytes.ReplaceAll(saved, []byte("\ufeff"), nil)) { // files that were joined may each have had one
		text = append(append(text, bytes.TrimSpace(line)...), '\n')
	}
	return text, err
}

// ReadPEM is Read, and refuses a file with a block that a PEM reader would pass over in silence.
func ReadPEM(path string) ([]byte, error) {
	text, err := Read(path)
	unread := bytes.Count(text, []byte("-----BEGIN "))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	if commented := bytes.Count(text, []byte("#-----BEGIN ")) + bytes.Count(text, []byte("# -----BEGIN ")); unread > commented {
		return text, fmt.Errorf("%s has a block that is damaged or cut short", path)
	}
	return text, err
}
