package auth

import (
	"errors"
	"fmt"
)

// ErrExists means that an account has the name already.
var ErrExists = errors.New("the name is an account's already")

// Exists returns an ErrExists in other words.
func Exists(format string, args ...any) error { return exists(fmt.Sprintf(format, args...)) }

type exists string

func (e exists) Error() string { return string(e) }
func (exists) Unwrap() error   { return ErrExists }
