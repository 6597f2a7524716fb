package client

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Sieve is a connection to a ManageSieve server (RFC 5804). After any error other than a SieveRefusal it is spent.
type Sieve struct {
	conn
	// Capabilities is what the server said last, by name.
	Capabilities map[string]string
}

// A SieveRefusal is a command's NO or BYE, with its response code and its text.
type SieveRefusal string

func (r SieveRefusal) Error() string { return string(r) }

// DialSieve connects and reads the greeting. Unless secure is nil it then starts TLS.
func DialSieve(addr string, timeout time.Duration, secure *tls.Config) (*Sieve, error) {
	plain, err := dial(addr, timeout, nil)
	if err != nil {
		return nil, err
	}
	c := &Sieve{conn: plain}
	if err = c.greeting(); err == nil && secure != nil {
		err = c.startTLS(secure)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Sieve) startTLS(secure *tls.Config) error {
	if _, err := c.Do("STARTTLS"); err != nil {
		return err
	}
	if err := c.Secure(secure); err != nil {
		return err
	}
	return c.greeting()
}

func (c *Sieve) greeting() error {
	lines, err := c.answer()
	c.Capabilities = map[string]string{}
	for _, words := range lines {
		c.Capabilities[strings.ToUpper(words[0])] = strings.Join(words[1:], " ")
	}
	return err
}

// Login logs in, on behalf of account unless that is "".
func (c *Sieve) Login(account, user, password string) error {
	_, err := c.Do("AUTHENTICATE", "PLAIN", plain(account, user, password))
	return err
}

// Do sends a command with some strings, and returns the words of each line that came before the OK.
func (c *Sieve) Do(verb string, arguments ...string) ([][]string, error) {
	for _, s := range arguments {
		if len(s) > 1000 || strings.ContainsAny(s, "\r\n") {
			verb += fmt.Sprintf(" {%d+}\r\n%s", len(s), s)
		} else {
			verb += " " + Quote(s)
		}
	}
	if err := c.write([]byte(verb + "\r\n")); err != nil {
		return nil, err
	}
	return c.answer()
}

// Scripts returns every script by its name, and the name of the active one or "".
func (c *Sieve) Scripts() (scripts map[string]string, active string, err error) {
	listed, err := c.Do("LISTSCRIPTS")
	if err != nil {
		return nil, "", err
	}
	scripts = map[string]string{}
	for _, words := range listed {
		text, err := c.Do("GETSCRIPT", words[0])
		if err != nil || len(text) != 1 {
			return nil, "", errors.Join(fmt.Errorf("the server did not hand over the script %q", words[0]), err)
		}
		if scripts[words[0]] = text[0][0]; len(words) > 1 {
			active = words[0]
		}
	}
	return scripts, active, nil
}

var (
	sieveWord    = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[^ ]+`)
	sieveEscape  = regexp.MustCompile(`\\(.)`)
	sieveLiteral = regexp.MustCompile(`^\{(\d{1,7})\+?\}$`)
	sieveEnd     = regexp.MustCompile(`(?i)^(OK|NO|BYE)\b`)
)

func (c *Sieve) answer() (lines [][]string, err error) {
	for {
		c.extend()
		line, err := c.line()
		if err != nil {
			return nil, err
		}
		words, err := c.words(line)
		switch end := strings.ToUpper(sieveEnd.FindString(line)); {
		case err != nil || end == "OK":
			return lines, err
		case end != "":
			return lines, SieveRefusal(strings.Join(words, " "))
		case len(words) > 0:
			lines = append(lines, words)
		}
	}
}

// words takes a line apart, and reads on if it ends with a literal.
func (c *Sieve) words(line string) (words []string, err error) {
	for _, word := range sieveWord.FindAllString(line, -1) {
		if size := sieveLiteral.FindStringSubmatch(word); size != nil {
			n, _ := strconv.Atoi(size[1])
			text := make([]byte, n)
			if _, err = io.ReadFull(c.in, text); err == nil {
				_, err = c.line() // nothing that we need follows a literal
			}
			return append(words, string(text)), err
		}
		if len(word) > 1 && word[0] == '"' {
			word = sieveEscape.ReplaceAllString(word[1:len(word)-1], "$1")
		}
		words = append(words, word)
	}
	return words, nil
}
