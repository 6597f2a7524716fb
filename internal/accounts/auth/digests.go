package auth

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/pbkdf2"
	"crypto/sha1"
	"crypto/subtle"
	"encoding"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"slices"
	"strconv"
	"strings"
)

// These schemes are made of plain digests. Most are weak, and are here so that nobody must choose a new password to move in.

var errDamagedHash = errors.New("damaged password hash")

func sum(newHash func() hash.Hash, parts ...[]byte) []byte {
	h := newHash()
	h.Write(slices.Concat(parts...))
	return h.Sum(nil)
}

func same(x, y []byte) bool { return subtle.ConstantTimeCompare(x, y) == 1 }

// fixed is a scheme with no salt. Its length tells hexadecimal from base64.
func fixed(size int, digest func(user, password string) []byte) scheme {
	return scheme{parse: func(data string) (storedHash, error) {
		decode := base64.StdEncoding.DecodeString
		if len(data) == 2*size {
			decode = hex.DecodeString
		}
		raw, err := decode(data)
		if err != nil || len(raw) != size {
			return storedHash{}, errDamagedHash
		}
		return storedHash{match: func(user, password string) bool { return same(digest(user, password), raw) }}, nil
	}, binary: true}
}

func unsalted(newHash func() hash.Hash) scheme {
	return fixed(newHash().Size(), func(_, password string) []byte { return sum(newHash, []byte(password)) })
}

// salted is the SSHA family: base64 of digest(password + salt) + salt.
func salted(newHash func() hash.Hash) scheme {
	digest := func(password string, salt []byte) []byte {
		return append(sum(newHash, []byte(password), salt), salt...)
	}
	size := newHash().Size()
	parse := func(data string) (storedHash, error) {
		raw, err := base64.StdEncoding.DecodeString(data)
		if err != nil || len(raw) <= size {
			return storedHash{}, errDamagedHash
		}
		return storedHash{match: func(_, password string) bool { return same(digest(password, raw[size:]), raw) }}, nil
	}
	return scheme{parse: parse, hash: func(password, salt string) (string, error) {
		return base64.StdEncoding.EncodeToString(digest(password, []byte(salt[:8]))), nil
	}, binary: true}
}

// digestMD5 is RFC 2831's H(user:realm:password), where the realm is the domain.
func digestMD5(user, password string) []byte {
	local, realm, _ := strings.Cut(user, "@")
	return sum(md5.New, []byte(local+":"+realm+":"+password))
}

// cramMD5 is the state of HMAC-MD5's outer and inner hashes once they have taken the key (RFC 2195, section 2).
func cramMD5(_, password string) (states []byte) {
	key := []byte(password)
	if len(key) > md5.BlockSize {
		key = sum(md5.New, key)
	}
	for _, pad := range []byte{0x5c, 0x36} {
		block := bytes.Repeat([]byte{pad}, md5.BlockSize)
		subtle.XORBytes(block, block, key)
		h := md5.New()
		h.Write(block)
		// After a mark of four bytes come the state's words, in the other byte order than Dovecot's.
		state, _ := h.(encoding.BinaryMarshaler).MarshalBinary()
		for word := range slices.Chunk(state[4:4+md5.Size], 4) {
			states = append(states, word[3], word[2], word[1], word[0])
		}
	}
	return states
}

// stretched is a hash that begins with PBKDF2, whose result finish turns into what is stored.
func stretched(newHash func() hash.Hash, salt []byte, rounds string, stored []byte, finish func([]byte) []byte) (storedHash, error) {
	n, err := strconv.Atoi(rounds)
	if err != nil || n < 1 || len(stored) != newHash().Size() {
		return storedHash{}, errDamagedHash
	}
	if n > maxRounds {
		return storedHash{}, ErrTooCostly
	}
	return storedHash{slow: true, match: func(_, password string) bool {
		key, err := pbkdf2.Key(newHash, password, salt, n, len(stored))
		return err == nil && same(finish(key), stored)
	}}, nil
}

// parsePBKDF2 reads $1$salt$rounds$key.
func parsePBKDF2(data string) (storedHash, error) {
	fields := strings.Split(data, "$")
	if len(fields) != 5 || fields[1] != "1" {
		return storedHash{}, errDamagedHash
	}
	key, err := hex.DecodeString(fields[4]) // stretched checks its length
	if err != nil {
		return storedHash{}, errDamagedHash
	}
	return stretched(sha1.New, []byte(fields[2]), fields[3], key, func(key []byte) []byte { return key })
}

// scram reads rounds,salt,StoredKey,ServerKey (RFC 5802, section 3).
func scram(newHash func() hash.Hash) scheme {
	return scheme{parse: func(data string) (storedHash, error) {
		fields := strings.Split(data, ",")
		if len(fields) != 4 {
			return storedHash{}, errDamagedHash
		}
		salt, saltErr := base64.StdEncoding.DecodeString(fields[1])
		storedKey, keyErr := base64.StdEncoding.DecodeString(fields[2])
		if _, err := base64.StdEncoding.DecodeString(fields[3]); err != nil || saltErr != nil || keyErr != nil {
			return storedHash{}, errDamagedHash
		}
		return stretched(newHash, salt, fields[0], storedKey, func(saltedPassword []byte) []byte {
			clientKey := hmac.New(newHash, saltedPassword)
			clientKey.Write([]byte("Client Key"))
			return sum(newHash, clientKey.Sum(nil))
		})
	}}
}
