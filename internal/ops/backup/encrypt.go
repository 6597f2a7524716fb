package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/support/textfile"
)

// Each file of an encrypted backup is an age file of its own. So the next backup can share it without
// the private key, one account can be read without decrypting the rest, and the age program can open it.
const ageSuffix = ".age"

// Recipients is whom a backup is encrypted to. The zero value is for one that is not encrypted.
type Recipients struct {
	names []string // sorted
	keys  []age.Recipient
}

// ParseRecipients takes public keys, as age-keygen prints them, and files that list such keys.
func ParseRecipients(keysOrFiles []string) (r Recipients, err error) {
	for _, given := range keysOrFiles {
		text := []byte(given)
		if strings.HasPrefix(given, "AGE-SECRET-KEY-") {
			return r, errors.New("that is a private key; encrypt to its public key, which `age-keygen -y` prints")
		} else if !strings.HasPrefix(given, "age1") {
			if text, err = textfile.Read(given); err != nil {
				return r, fmt.Errorf("a recipient is a public key (age1...), or a file of them: %w", err)
			}
		}
		//lint:ignore SA1019 The keys that age-keygen makes by default must go on working. Post-quantum ones are taken too.
		keys, err := age.ParseRecipients(strings.NewReader(string(text)))
		if err != nil {
			return r, fmt.Errorf("the recipient %s: %w", given, err)
		}
		for _, key := range keys {
			r.names, r.keys = append(r.names, fmt.Sprint(key)), append(r.keys, key)
		}
	}
	slices.Sort(r.names)
	return r, nil
}

// save writes one file of a new backup, and describes it as it came and as it is stored.
func (r Recipients) save(dir, name string, content io.Reader) (plain, stored file, err error) {
	if len(r.keys) == 0 {
		plain, err = save(dir, name, content)
		return plain, plain, err
	}
	seen := newTally()
	encrypted, err := age.EncryptReader(io.TeeReader(content, seen), r.keys...)
	if err != nil {
		return plain, stored, err
	}
	stored, err = save(dir, name+ageSuffix, encrypted)
	return seen.file(), stored, err
}

// Names returns the public keys, sorted.
func (r Recipients) Names() []string { return r.names }

// Seal encrypts some bytes, if there is anybody to encrypt them to.
func (r Recipients) Seal(plain []byte) ([]byte, error) {
	if len(r.keys) == 0 {
		return plain, nil
	}
	sealed := bytes.NewBuffer(make([]byte, 0, len(plain)+len(plain)/1024+4096))
	w, err := age.Encrypt(sealed, r.keys...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return sealed.Bytes(), err
}

// HeadOf returns the beginning of an age file, without which none of it can be read: its header and its nonce.
func HeadOf(sealed []byte) ([]byte, error) {
	const nonceSize = 16
	header, err := age.ExtractHeader(bytes.NewReader(sealed))
	if err != nil {
		return nil, err
	}
	return bytes.Clone(sealed[:len(header)+nonceSize]), nil
}

// Identities is private keys.
type Identities []age.Identity

// ErrWrongKey means that something is encrypted to none of them.
var ErrWrongKey = errors.New("no private key fits")

// ReadIdentities reads a file that age-keygen has written. With no file, there are none.
func ReadIdentities(file string) (Identities, error) {
	if file == "" {
		return nil, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	identities, err := age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return identities, nil
}

// Decrypt opens an age file.
func (i Identities) Decrypt(sealed io.ReaderAt, size int64) (*io.SectionReader, error) {
	plain, size, err := age.DecryptReaderAt(sealed, size, i...)
	if _, wrongKey := errors.AsType[*age.NoIdentityMatchError](err); wrongKey {
		err = ErrWrongKey
	}
	return io.NewSectionReader(plain, 0, size), err
}

// Unseal is Decrypt in memory.
func (i Identities) Unseal(sealed []byte) ([]byte, error) {
	r, err := i.Decrypt(bytes.NewReader(sealed), int64(len(sealed)))
	if err != nil {
		return nil, err
	}
	plain := make([]byte, r.Size())
	_, err = io.ReadFull(r, plain)
	return plain, err
}

// UnsealUpToDamage needs nothing of the file's end, as Decrypt does.
func (i Identities) UnsealUpToDamage(sealed []byte) (plain []byte) {
	if r, err := age.Decrypt(bytes.NewReader(sealed), i...); err == nil {
		plain, _ = io.ReadAll(r) // each chunk that it gives is authentic
	}
	return plain
}

// Unlock reads the private keys for an encrypted backup.
func (b *Backup) Unlock(identityFile string) (err error) {
	b.identities, err = ReadIdentities(identityFile)
	return err
}

// Locked reports whether the backup is encrypted, and no private key has been given.
func (b *Backup) Locked() bool { return b.encrypted() && len(b.identities) == 0 }

func (b *Backup) errLocked() error { return LockedError(b.Dir, b.Recipients) }

// LockedError asks the operator for the right key.
func LockedError(backup string, recipients []string) error {
	return lockedError(fmt.Sprintf("%s is encrypted to %s: name the file with the private key, with --identity", backup, strings.Join(recipients, " and ")))
}

// A lockedError is an ErrWrongKey.
type lockedError string

func (e lockedError) Error() string      { return string(e) }
func (lockedError) Is(target error) bool { return target == ErrWrongKey }

// open returns a file as the server had it.
func (b *Backup) open(name string) (vfs.File, error) {
	stored, _ := b.stored(name)
	f, err := vfs.Default.Open(filepath.Join(b.Dir, stored))
	if err != nil || !b.encrypted() {
		return f, err
	}
	plain, err := b.identities.Decrypt(f, b.Encrypted[name].Size)
	if err == nil {
		return decrypted{f, plain}, nil
	}
	f.Close()
	if errors.Is(err, ErrWrongKey) {
		return nil, b.errLocked()
	}
	return nil, fmt.Errorf("%s is damaged: %w", filepath.Join(b.Dir, stored), err)
}

// decrypted is read from an age file, and never touches a disk.
type decrypted struct {
	vfs.File
	plain *io.SectionReader
}

func (d decrypted) Read(p []byte) (int, error) { return d.plain.Read(p) }
func (d decrypted) Fd() uintptr                { return vfs.InvalidFd }

// ReadAt may say EOF after a full read, but a real file never does, and Pebble relies on that.
func (d decrypted) ReadAt(p []byte, at int64) (int, error) {
	n, err := d.plain.ReadAt(p, at)
	if n == len(p) && err == io.EOF {
		return n, nil
	}
	return n, err
}

func (d decrypted) Stat() (vfs.FileInfo, error) {
	info, err := d.File.Stat()
	return resized{info, d.plain.Size()}, err
}
