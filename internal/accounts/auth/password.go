package auth

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/go-crypt/crypt/algorithm"
	libargon2 "github.com/go-crypt/crypt/algorithm/argon2"
	"github.com/go-crypt/crypt/algorithm/bcrypt"
	"github.com/go-crypt/crypt/algorithm/md5crypt"
	"github.com/go-crypt/crypt/algorithm/shacrypt"

	"twinbox.dev/twinbox/internal/support/argon2"
)

// storedHash is a password as the account file holds it.
type storedHash struct {
	match  func(user, password string) bool
	slow   bool
	memory int64 // bytes that match needs, if they are many
}

// scheme is one of Dovecot's ways to store a password.
type scheme struct {
	parse  func(data string) (storedHash, error)
	hash   func(password, salt string) (string, error) // nil if it is too weak for new passwords
	binary bool                                        // parse takes base64, and not text
	plain  bool                                        // the data is the password itself
	// anyCrypt says that the data names the algorithm, as Dovecot hands it to crypt(3).
	anyCrypt bool
}

// schemes has all that `doveadm pw -l` lists, but for OTP, PLAIN-TRUNC and PLAIN-MD4, and one of our own.
var schemes = map[string]scheme{
	"PLAIN":         {parse: parsePlain, hash: hashPlain, plain: true},
	"CLEAR":         {parse: parsePlain, hash: hashPlain, plain: true},
	"CLEARTEXT":     {parse: parsePlain, hash: hashPlain, plain: true},
	"ARGON2ID":      {parse: parseArgon2, hash: hashArgon2id},
	"ARGON2I":       {parse: parseArgon2},
	"ARGON2":        {parse: parseArgon2},
	"BLF-CRYPT":     {parse: parseBcrypt, hash: hashBcrypt},
	"SHA512-CRYPT":  {parse: parseCrypt, hash: hashSHA512Crypt, anyCrypt: true},
	"SHA256-CRYPT":  {parse: parseCrypt, hash: hashSHA256Crypt, anyCrypt: true},
	"MD5-CRYPT":     {parse: parseMD5Crypt},
	"DES-CRYPT":     {parse: parseCrypt, anyCrypt: true},
	"CRYPT":         {parse: parseCrypt, anyCrypt: true},
	"MD5":           {parse: parseMD5},
	"PBKDF2":        {parse: parsePBKDF2},
	"SCRAM-SHA-1":   scram(sha1.New),
	"SCRAM-SHA-256": scram(sha256.New),
	"SSHA":          salted(sha1.New),
	"SSHA256":       salted(sha256.New),
	"SSHA512":       salted(sha512.New),
	"SMD5":          {parse: salted(md5.New).parse, binary: true},
	"SHA":           unsalted(sha1.New),
	"SHA1":          unsalted(sha1.New),
	"SHA256":        unsalted(sha256.New),
	"SHA512":        unsalted(sha512.New),
	"PLAIN-MD5":     unsalted(md5.New),
	"LDAP-MD5":      unsalted(md5.New),
	"CRAM-MD5":      fixed(2*md5.Size, cramMD5),
	"HMAC-MD5":      fixed(2*md5.Size, cramMD5),
	bindScheme: {parse: func(string) (storedHash, error) {
		return storedHash{match: func(_, _ string) bool { return false }}, nil
	}},
	"DIGEST-MD5": fixed(md5.Size, digestMD5),
}

// encodings may follow a scheme's name, as in {SSHA.HEX}.
var encodings = map[string]func(string) ([]byte, error){
	"HEX": hex.DecodeString, "B64": base64.StdEncoding.DecodeString, "BASE64": base64.StdEncoding.DecodeString,
}

// CheckScheme says if a scheme's name is none that can be read.
func CheckScheme(name string) error {
	_, _, err := findScheme("{" + name + "}")
	if errors.Is(err, errUnknownCrypt) { // as there is no data
		return nil
	}
	return err
}

// cutScheme splits "{SCHEME}data". As in Dovecot, no prefix means CRYPT.
func cutScheme(stored string) (name, data string) {
	if end := strings.IndexByte(stored, '}'); end > 0 && stored[0] == '{' {
		return strings.ToUpper(stored[1:end]), stored[end+1:]
	}
	return "CRYPT", stored
}

// Salted reports whether a stored password has so much chance in it that only a copy can be the same.
func Salted(stored string) bool {
	name, data := cutScheme(stored)
	return strings.HasPrefix(name, "SSHA") || strings.HasPrefix(name, "ARGON2") || strings.HasSuffix(name, "CRYPT") && strings.Count(data, "$") >= 3
}

// findScheme is cheap enough for every lookup, and so doesn't notice a damaged hash.
func findScheme(stored string) (s scheme, data string, err error) {
	whole, data := cutScheme(stored)
	name, encoding, encoded := strings.Cut(whole, ".")
	s, known := schemes[name]
	if !known || encoded && encodings[encoding] == nil {
		return s, "", fmt.Errorf("unknown password scheme %q; set a new password, or see docs/configuration.md for the schemes", whole)
	}
	if encoded {
		raw, err := encodings[encoding](data)
		if err != nil {
			return s, "", errDamagedHash
		}
		if data = string(raw); s.binary {
			data = base64.StdEncoding.EncodeToString(raw)
		}
	}
	if s.anyCrypt && cryptParser(data) == nil {
		return s, "", errUnknownCrypt
	}
	return s, data, nil
}

var errUnknownCrypt = errors.New("unknown kind of CRYPT password; if it is plain text, put {PLAIN} before it")

// cryptParser returns the one for a crypt(3) string, or nil.
func cryptParser(data string) func(string) (storedHash, error) {
	if isDESCrypt(data) {
		return parseDESCrypt
	}
	switch id, _, _ := strings.Cut(strings.TrimPrefix(data, "$"), "$"); id {
	case "1":
		return parseMD5Crypt
	case "2a", "2b", "2y":
		return parseBcrypt
	case "5", "6":
		return parseSHACrypt
	case "argon2i", "argon2id":
		return parseArgon2
	}
	return nil
}

func parseCrypt(data string) (storedHash, error) { return cryptParser(data)(data) }

// parseMD5 reads what Dovecot writes under that name, and what OpenLDAP does.
func parseMD5(data string) (storedHash, error) {
	if strings.HasPrefix(data, "$1$") {
		return parseMD5Crypt(data)
	}
	return unsalted(md5.New).parse(data)
}

// CheckHash says if a stored password is one that nothing can match.
func CheckHash(stored string) error {
	_, err := parseHash(stored)
	return err
}

// cryptKeys has the length of the last field in some kinds of crypt string.
var cryptKeys = map[string]int{"1": 22, "5": 43, "6": 86, "2a": 53, "2b": 53, "2y": 53}

// hasMark reports whether a crypt string has something before it, or in its key, as a lock leaves. The library would take it for sound.
func hasMark(data string) bool {
	fields := strings.Split(data, "$")
	if len(fields) == 1 || fields[0] != "" {
		return len(fields) > 1
	}
	length, known := cryptKeys[fields[1]]
	isPBKDF2 := fields[1] == "1" && len(fields) == 5
	key := fields[len(fields)-1]
	return known && !isPBKDF2 && (len(key) != length || strings.Trim(key, "./0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz") != "")
}

func parseHash(stored string) (storedHash, error) {
	s, data, err := findScheme(stored)
	if err != nil {
		return storedHash{}, err
	}
	if !s.plain && hasMark(data) {
		return storedHash{}, errDamagedHash
	}
	h, err := s.parse(data)
	if err != nil && !errors.Is(err, ErrTooCostly) {
		return h, errDamagedHash // a library's own words may quote it
	}
	return h, err
}

// Hash returns a password as the account file stores it, in one of Dovecot's schemes.
func Hash(schemeName, password string) (string, error) {
	return HashAlike(schemeName, password, []byte(rand.Text()), "")
}

// HashAlike is Hash, with a salt that follows from a secret and a name. Two sides that are each given an account can then tell whether it has one password.
func HashAlike(schemeName, password string, secret []byte, name string) (string, error) {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("twinbox salt " + Canonical(name)))
	salt := base64.NewEncoding(cryptAlphabet).EncodeToString(mac.Sum(nil)[:12])
	if password == "" || len(password) > maxPassword {
		return "", fmt.Errorf("a password has 1 to %d bytes", maxPassword)
	}
	schemeName = strings.ToUpper(schemeName)
	switch s, known := schemes[schemeName]; {
	case !known:
		return "", fmt.Errorf("unknown password scheme %q; use ARGON2ID, BLF-CRYPT, SHA512-CRYPT, SHA256-CRYPT, SSHA or PLAIN", schemeName)
	case s.hash == nil:
		return "", fmt.Errorf("%s is only read, not written; use ARGON2ID", schemeName)
	}
	data, err := schemes[schemeName].hash(password, salt)
	return "{" + schemeName + "}" + data, err
}

// Matches reports whether a stored password is this one. It is for commands: logins go by a verifier.
func Matches(stored, user, password string) bool {
	h, err := parseHash(stored)
	return err == nil && h.match(user, password)
}

func parsePlain(data string) (storedHash, error) {
	return storedHash{match: func(_, password string) bool { return same([]byte(password), []byte(data)) }}, nil
}

func hashPlain(password, _ string) (string, error) {
	if strings.ContainsAny(password, ":\r\n") {
		return "", errors.New("a PLAIN password can't hold a colon or a line break; use another scheme")
	}
	return password, nil
}

var argon2Variants = map[string]argon2.Variant{"argon2d": argon2.D, "argon2i": argon2.I, "argon2id": argon2.ID}

func parseArgon2(data string) (storedHash, error) {
	d, err := libargon2.Decode(data)
	if err != nil {
		return storedHash{}, err
	}
	if costsTooMuch(d.Encode()) {
		return storedHash{}, ErrTooCostly
	}
	fields := strings.Split(d.Encode(), "$") // which has every parameter, and in order
	p := argon2.Params{Variant: argon2Variants[fields[1]]}
	if _, err := fmt.Sscanf(fields[3], "m=%d,t=%d,p=%d", &p.KiB, &p.Passes, &p.Lanes); err != nil {
		return storedHash{}, err
	}
	return storedHash{slow: true, memory: int64(p.KiB) << 10, match: func(_, password string) bool {
		key, err := p.Key([]byte(password), d.Salt(), len(d.Key()))
		return err == nil && same(key, d.Key())
	}}, nil
}

func parseBcrypt(data string) (storedHash, error)   { return slowHash(bcrypt.Decode(data)) }
func parseSHACrypt(data string) (storedHash, error) { return slowHash(shacrypt.Decode(data)) }
func parseMD5Crypt(data string) (storedHash, error) { return slowHash(md5crypt.Decode(data)) }

func slowHash(d algorithm.Digest, err error) (storedHash, error) {
	if err != nil {
		return storedHash{}, err
	}
	if costsTooMuch(d.Encode()) {
		return storedHash{}, ErrTooCostly
	}
	return storedHash{match: func(_, password string) bool { return d.Match(password) }, slow: true}, nil
}

const argon2Memory = 19 << 20

// hashArgon2id uses OWASP's parameters: 19 MiB, two passes, one thread.
func hashArgon2id(password, salt string) (string, error) {
	return encode(libargon2.New(libargon2.WithVariantID(), libargon2.WithM(argon2Memory>>10), libargon2.WithT(2), libargon2.WithP(1)))(password, salt)
}

func hashBcrypt(password, salt string) (string, error) {
	return encode(bcrypt.New(bcrypt.WithCost(10)))(password, salt)
}

func hashSHA512Crypt(password, salt string) (string, error) {
	return encode(shacrypt.New(shacrypt.WithSHA512(), shacrypt.WithRounds(shaCryptRounds)))(password, salt)
}

func hashSHA256Crypt(password, salt string) (string, error) {
	return encode(shacrypt.New(shacrypt.WithSHA256(), shacrypt.WithRounds(shaCryptRounds)))(password, salt)
}

const shaCryptRounds = 50_000

func encode(hasher algorithm.Hash, err error) func(password, salt string) (string, error) {
	return func(password, salt string) (string, error) {
		if err != nil {
			return "", err
		}
		d, err := hasher.HashWithSalt(password, []byte(salt))
		if err != nil {
			return "", err
		}
		return d.Encode(), nil
	}
}
