package auth

import (
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"strings"

	"github.com/go-crypt/crypt/algorithm"
	"github.com/go-crypt/crypt/algorithm/argon2"
	"github.com/go-crypt/crypt/algorithm/bcrypt"
	"github.com/go-crypt/crypt/algorithm/md5crypt"
	"github.com/go-crypt/crypt/algorithm/shacrypt"
)

// storedHash is a password as the account file holds it.
type storedHash struct {
	match  func(password string) bool
	slow   bool
	memory int64 // bytes that match needs, if they are many
}

// scheme is one of Dovecot's ways to store a password.
type scheme struct {
	parse func(data string) (storedHash, error)
	hash  func(password string) (string, error) // nil if it is too weak for new passwords
}

// findScheme splits "{SCHEME}data". As in Dovecot, no prefix means CRYPT.
func findScheme(stored string) (s scheme, data string, err error) {
	name, data := "CRYPT", stored
	if end := strings.IndexByte(stored, '}'); end > 0 && stored[0] == '{' {
		name, data = strings.ToUpper(stored[1:end]), stored[end+1:]
	}
	if name == "CRYPT" {
		if name = cryptScheme(data); name == "" {
			return s, "", errors.New("unknown kind of CRYPT password; if it is plain text, put {PLAIN} before it")
		}
	}
	switch name {
	case "PLAIN", "CLEAR", "CLEARTEXT":
		return scheme{parsePlain, hashPlain}, data, nil
	case "ARGON2ID":
		return scheme{parseArgon2, hashArgon2id}, data, nil
	case "ARGON2", "ARGON2I":
		return scheme{parse: parseArgon2}, data, nil
	case "BLF-CRYPT":
		return scheme{parseBcrypt, hashBcrypt}, data, nil
	case "SHA512-CRYPT":
		return scheme{parseSHACrypt, hashSHA512Crypt}, data, nil
	case "SHA256-CRYPT":
		return scheme{parseSHACrypt, hashSHA256Crypt}, data, nil
	case "MD5-CRYPT":
		return scheme{parse: parseMD5Crypt}, data, nil
	case "SSHA":
		return salted(sha1.New), data, nil
	case "SSHA256":
		return salted(sha256.New), data, nil
	case "SSHA512":
		return salted(sha512.New), data, nil
	}
	return s, "", fmt.Errorf("unknown password scheme %q; use ARGON2ID, BLF-CRYPT, SHA512-CRYPT, SHA256-CRYPT, SSHA or PLAIN", name)
}

// cryptScheme names the scheme of a crypt(3) string.
func cryptScheme(data string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(data, "$"), "$")
	switch id {
	case "1":
		return "MD5-CRYPT"
	case "2a", "2b", "2y":
		return "BLF-CRYPT"
	case "5":
		return "SHA256-CRYPT"
	case "6":
		return "SHA512-CRYPT"
	case "argon2i", "argon2id":
		return "ARGON2"
	}
	return ""
}

func parseHash(stored string) (storedHash, error) {
	s, data, err := findScheme(stored)
	if err != nil {
		return storedHash{}, err
	}
	return s.parse(data)
}

// Hash returns a password as the account file stores it, in one of Dovecot's schemes.
func Hash(schemeName, password string) (string, error) {
	if password == "" || len(password) > maxPassword {
		return "", fmt.Errorf("a password has 1 to %d bytes", maxPassword)
	}
	prefix := "{" + strings.ToUpper(schemeName) + "}"
	s, _, err := findScheme(prefix)
	if err != nil {
		return "", err
	}
	if s.hash == nil {
		return "", fmt.Errorf("%s is only read, not written; use ARGON2ID", schemeName)
	}
	data, err := s.hash(password)
	return prefix + data, err
}

// Matches reports whether a stored password is this one. It is for commands: logins go by a verifier.
func Matches(stored, password string) bool {
	h, err := parseHash(stored)
	return err == nil && h.match(password)
}

func parsePlain(data string) (storedHash, error) {
	return storedHash{match: func(password string) bool {
		return subtle.ConstantTimeCompare([]byte(password), []byte(data)) == 1
	}}, nil
}

func hashPlain(password string) (string, error) {
	if strings.ContainsAny(password, ":\r\n") {
		return "", errors.New("a PLAIN password can't hold a colon or a line break; use another scheme")
	}
	return password, nil
}

// salted is the SSHA family: base64 of digest(password + salt) + salt.
func salted(newHash func() hash.Hash) scheme {
	digest := func(password string, salt []byte) []byte {
		h := newHash()
		h.Write([]byte(password))
		h.Write(salt)
		return append(h.Sum(nil), salt...)
	}
	parse := func(data string) (storedHash, error) {
		raw, err := base64.StdEncoding.DecodeString(data)
		size := newHash().Size()
		if err != nil || len(raw) <= size {
			return storedHash{}, errors.New("damaged salted hash")
		}
		return storedHash{match: func(password string) bool {
			return subtle.ConstantTimeCompare(digest(password, raw[size:]), raw) == 1
		}}, nil
	}
	return scheme{parse, func(password string) (string, error) {
		return base64.StdEncoding.EncodeToString(digest(password, []byte(rand.Text()[:8]))), nil
	}}
}

func parseArgon2(data string) (storedHash, error) {
	h, err := slowHash(argon2.Decode(data))
	if err != nil {
		return h, err
	}
	_, params, _ := strings.Cut(data, "$m=")
	if _, err := fmt.Sscanf(params, "%d", &h.memory); err != nil {
		return h, errors.New("the Argon2 hash names no memory size")
	}
	h.memory <<= 10
	return h, nil
}

func parseBcrypt(data string) (storedHash, error)   { return slowHash(bcrypt.Decode(data)) }
func parseSHACrypt(data string) (storedHash, error) { return slowHash(shacrypt.Decode(data)) }
func parseMD5Crypt(data string) (storedHash, error) { return slowHash(md5crypt.Decode(data)) }

func slowHash(d algorithm.Digest, err error) (storedHash, error) {
	if err != nil {
		return storedHash{}, err
	}
	return storedHash{match: d.Match, slow: true}, nil
}

// hashArgon2id uses OWASP's parameters: 19 MiB, two passes, one thread.
func hashArgon2id(password string) (string, error) {
	return encode(argon2.New(argon2.WithVariantID(), argon2.WithM(19<<10), argon2.WithT(2), argon2.WithP(1)))(password)
}

func hashBcrypt(password string) (string, error) {
	return encode(bcrypt.New(bcrypt.WithCost(10)))(password)
}

func hashSHA512Crypt(password string) (string, error) {
	return encode(shacrypt.New(shacrypt.WithSHA512(), shacrypt.WithRounds(shaCryptRounds)))(password)
}

func hashSHA256Crypt(password string) (string, error) {
	return encode(shacrypt.New(shacrypt.WithSHA256(), shacrypt.WithRounds(shaCryptRounds)))(password)
}

const shaCryptRounds = 50_000

func encode(hasher algorithm.Hash, err error) func(password string) (string, error) {
	return func(password string) (string, error) {
		if err != nil {
			return "", err
		}
		d, err := hasher.Hash(password)
		if err != nil {
			return "", err
		}
		return d.Encode(), nil
	}
}
