package auth

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

const (
	reloadInterval = time.Second
	minTokenBytes  = 16
	maxFileBytes   = 64 << 10
)

var errFileTooLarge = fmt.Errorf("size exceeds the limit of %d bytes", maxFileBytes)

var rolesByName = map[string]Role{Read.String(): Read, Write.String(): Write, Admin.String(): Admin}

type grant struct {
	digest [sha256.Size]byte
	role   Role
}

func newGrant(token string, role Role) grant { return grant{sha256.Sum256([]byte(token)), role} }

// Tokens holds the tokens of a file with one "ROLE TOKEN" pair on each line.
// Blank lines and lines that start with # are ignored. A change to the file takes
// effect within a second. While the file is unreadable, no token is accepted. An invalid
// file only revokes, once it is a second old. A nil *Tokens allows everything.
type Tokens struct {
	path   string
	logger *slog.Logger
	grants atomic.Pointer[[]grant]
	// loadedAt is when the latest completed read of the file began.
	loadedAt atomic.Pointer[time.Time]
	// isUnreadable is true from a failed read until a later one has replaced grants.
	isUnreadable atomic.Bool

	reloadMutex sync.Mutex
	lastFailure string
}

// LoadTokens reads the token file at path.
func LoadTokens(path string, logger *slog.Logger) (*Tokens, error) {
	tokens := &Tokens{path: path, logger: logger}
	tokens.grants.Store(new([]grant))
	if err := tokens.load(); err != nil {
		return nil, err
	}
	return tokens, nil
}

// Authorize checks the value of an Authorization header against a required role.
// Its errors are *apierror.Error.
func (t *Tokens) Authorize(authorization string, required Role) error {
	if t == nil || required == Anonymous {
		return nil
	}
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return apierror.New(apierror.Unauthenticated,
			`the request needs the header "Authorization: Bearer TOKEN" with a token of role %s`, required)
	}
	if err := t.CheckReadable(); err != nil {
		return err
	}
	switch role := t.findRole(strings.TrimSpace(token)); {
	case role == Anonymous:
		return apierror.New(apierror.Unauthenticated, "the bearer token is unknown")
	case role < required:
		return apierror.New(apierror.PermissionDenied,
			"the bearer token has role %s, and the request needs role %s", role, required)
	default:
		return nil
	}
}

// CheckReadable returns an error while the file cannot be read, so that any token may have been revoked.
// The error is retryable, because another node may serve, or the file may be in the middle of a replacement.
func (t *Tokens) CheckReadable() error {
	if t == nil {
		return nil
	}
	t.reloadIfStale()
	if t.isUnreadable.Load() {
		return apierror.New(apierror.Unavailable, "the node cannot read its --tokens-file, and its log has the cause")
	}
	return nil
}

// findRole takes the same time whichever token matches, if any.
func (t *Tokens) findRole(token string) Role {
	digest := sha256.Sum256([]byte(token))
	role := int(Anonymous)
	for _, grant := range *t.grants.Load() {
		role = subtle.ConstantTimeSelect(subtle.ConstantTimeCompare(digest[:], grant.digest[:]), int(grant.role), role)
	}
	return Role(role)
}

func (t *Tokens) isStale() bool {
	return time.Since(*t.loadedAt.Load()) >= reloadInterval || t.isUnreadable.Load()
}

// reloadIfStale makes concurrent callers wait, so that none accepts a token that
// was revoked while the node was idle.
func (t *Tokens) reloadIfStale() {
	if !t.isStale() {
		return
	}
	t.reloadMutex.Lock()
	defer t.reloadMutex.Unlock()
	if !t.isStale() {
		return
	}
	if err := t.load(); err == nil {
		t.lastFailure = ""
	} else if err.Error() != t.lastFailure {
		t.lastFailure = err.Error()
		t.logger.Error("token file reload failed; no token is added until the file is valid",
			"accepts_tokens", !t.isUnreadable.Load(), "error", err)
	}
}

func (t *Tokens) load() error {
	defer t.loadedAt.Store(new(time.Now()))
	lines, err := readLines(t.path)
	if err == nil || errors.Is(err, errFileTooLarge) {
		grants, parseError := parseGrants(lines)
		if err = cmp.Or(err, parseError); err != nil {
			grants = t.selectRemainingGrants(lines)
		}
		if err == nil || !mayBeIncomplete(t.path) {
			t.grants.Store(&grants)
			t.isUnreadable.Store(false)
		}
	} else {
		t.isUnreadable.Store(true)
	}
	if err != nil {
		return fmt.Errorf("token file %s: %w", t.path, err)
	}
	return nil
}

// mayBeIncomplete reports whether the file changed so recently that its writer may not have finished.
func mayBeIncomplete(path string) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()).Abs() < reloadInterval
}

// selectRemainingGrants returns the current grants whose tokens the lines of an invalid file
// still have, each with at most the role of its line. A typo must not undo a revocation.
func (t *Tokens) selectRemainingGrants(lines [][]string) (grants []grant) {
	for _, words := range lines {
		for _, word := range words {
			if role := t.findRole(word); role != Anonymous {
				grants = append(grants, newGrant(word, min(role, cmp.Or(rolesByName[words[0]], role))))
			}
		}
	}
	return grants
}

// readLines returns the words of each line. A comment has none.
// With errFileTooLarge, it returns the lines of the first maxFileBytes.
func readLines(path string) (lines [][]string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxFileBytes {
		err = errFileTooLarge
	}
	for line := range strings.Lines(strings.TrimPrefix(string(data), "\ufeff")) {
		words := strings.Fields(line)
		if len(words) > 0 && words[0][0] == '#' {
			words = nil
		}
		lines = append(lines, words)
	}
	return lines, err
}

// parseGrants never quotes a line in an error, since it may hold a secret.
func parseGrants(lines [][]string) ([]grant, error) {
	var grants []grant
	lineNumbers := map[string]int{}
	for index, words := range lines {
		switch {
		case len(words) == 0:
			continue
		case len(words) != 2 || rolesByName[words[0]] == Anonymous:
			return nil, fmt.Errorf(`line %d is not "ROLE TOKEN" with a ROLE of read, write or admin`, index+1)
		case len(words[1]) < minTokenBytes:
			return nil, fmt.Errorf("line %d has a token of %d bytes, expected at least %d", index+1, len(words[1]), minTokenBytes)
		case lineNumbers[words[1]] != 0:
			return nil, fmt.Errorf("line %d repeats the token of line %d", index+1, lineNumbers[words[1]])
		}
		lineNumbers[words[1]] = index + 1
		grants = append(grants, newGrant(words[1], rolesByName[words[0]]))
	}
	if len(grants) == 0 {
		return nil, errors.New(`no tokens, expected at least one "ROLE TOKEN" line`)
	}
	return grants, nil
}
