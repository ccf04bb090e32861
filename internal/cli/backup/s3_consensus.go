package backup

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// consensusVersion is in the names of a round's objects.
	consensusVersion = 1
	// maxConsensusRounds ends the rounds on a service whose reads miss completed writes.
	maxConsensusRounds = 64
)

// placeholder is the content of an object of which only the existence matters.
var placeholder = []byte("1\n")

// createByConsensus is CreateObject for a service without conditional writes. All callers agree
// on one caller's data, and write only that. A caller that stops at any step blocks no other.
func (s *s3Storage) createByConsensus(ctx context.Context, name string, data []byte) error {
	proposal := data
	for number := range maxConsensusRounds {
		round := s.newRound(name, number)
		isDecided, err := round.propose(ctx, proposal)
		if err != nil {
			return err
		}
		if isDecided {
			if stored, err := s.publishDecision(ctx, name, proposal, number); err != nil || bytes.Equal(stored, data) {
				return err
			}
			return fs.ErrExist
		}
		if proposal, err = round.abandon(ctx, proposal); err != nil {
			return err
		}
		if !concurrent.Sleep(ctx, rand.N(s3FirstBackoff)) {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%s/%s was not created in %d rounds, expected a service whose reads reflect completed writes",
		s.location, name, maxConsensusRounds)
}

// publishDecision writes the object, and then clears the rounds, so that its deletion frees the name. A caller that has
// read a cleared round may have decided otherwise, but it finds the object here. It returns the object.
func (s *s3Storage) publishDecision(ctx context.Context, name string, decision []byte, lastRound int) ([]byte, error) {
	stored, err := s.ReadObject(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		stored, err = decision, s.WriteObject(ctx, name, decision)
	}
	if err != nil {
		return nil, err
	}
	for number := range lastRound + 1 {
		for _, suffix := range []string{"value", "conflict", "closed"} {
			// An empty object counts as absent, because the credentials need not allow DeleteObject.
			_, _, _ = s.send(ctx, http.MethodPut, s.newRound(name, number).prefix+suffix, nil, nil)
		}
	}
	return stored, nil
}

func (s *s3Storage) newRound(name string, number int) consensusRound {
	return consensusRound{s, fmt.Sprintf("%s.v%d-round-%d-", name, consensusVersion, number)}
}

// consensusRound is an adopt-commit object: if one caller decides, every other leaves with its value.
type consensusRound struct {
	storage *s3Storage
	prefix  string
}

// propose writes the value before it reads the conflict, and abandon writes the conflict before it reads the value.
func (r consensusRound) propose(ctx context.Context, proposal []byte) (isDecided bool, err error) {
	if isWinner, err := r.runSplitter(ctx); !isWinner {
		return false, err
	}
	if err := r.storage.WriteObject(ctx, r.prefix+"value", proposal); err != nil {
		return false, err
	}
	return r.isAbsent(ctx, "conflict")
}

// abandon returns the proposal for the next round.
func (r consensusRound) abandon(ctx context.Context, proposal []byte) ([]byte, error) {
	if err := r.storage.WriteObject(ctx, r.prefix+"conflict", placeholder); err != nil {
		return nil, err
	}
	value, err := r.storage.ReadObject(ctx, r.prefix+"value")
	if isCleared(value, err) {
		return proposal, nil
	}
	return value, err
}

// runSplitter is Lamport's splitter. At most one caller wins, and one that is alone does.
func (r consensusRound) runSplitter(ctx context.Context) (isWinner bool, err error) {
	callerID := []byte(cryptorand.Text())
	// A failed attempt may take effect later, so after a retry a second caller could win.
	if _, isRetryable, err := r.storage.send(ctx, http.MethodPut, r.prefix+"caller", nil, callerID); isRetryable {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("PUT %s/%scaller: %w", r.storage, r.prefix, err)
	}
	if isOpen, err := r.isAbsent(ctx, "closed"); !isOpen {
		return false, err
	}
	if err := r.storage.WriteObject(ctx, r.prefix+"closed", placeholder); err != nil {
		return false, err
	}
	lastID, err := r.storage.ReadObject(ctx, r.prefix+"caller")
	return err == nil && bytes.Equal(lastID, callerID), err
}

func (r consensusRound) isAbsent(ctx context.Context, suffix string) (bool, error) {
	value, err := r.storage.ReadObject(ctx, r.prefix+suffix)
	if isCleared(value, err) {
		return true, nil
	}
	return false, err
}

// isCleared takes the result of ReadObject.
func isCleared(value []byte, err error) bool {
	return errors.Is(err, fs.ErrNotExist) || err == nil && len(value) == 0
}
