package peerpb

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"time"
)

type startTimeKey struct{}

// WithStartTime records that a client's request began at or before start. The time reaches
// only the node's own data service, which then reuses any read barrier sent after it.
func WithStartTime(ctx context.Context, start time.Time) context.Context {
	return context.WithValue(ctx, startTimeKey{}, start)
}

type batchSizeKey struct{}

// WithBatchSize records that a peer call is one of size calls in its message.
func WithBatchSize(ctx context.Context, size int) context.Context {
	return context.WithValue(ctx, batchSizeKey{}, size)
}

// GetBatchSize returns the size of WithBatchSize, or else 1.
func GetBatchSize(ctx context.Context) int {
	size, _ := ctx.Value(batchSizeKey{}).(int)
	return max(size, 1)
}

// GetStartTime returns the time of WithStartTime, or else the current time.
func GetStartTime(ctx context.Context) (start time.Time, isRecorded bool) {
	if start, isRecorded = ctx.Value(startTimeKey{}).(time.Time); !isRecorded {
		start = time.Now()
	}
	return start, isRecorded
}

// A start token is tokenPrefix, which identifies this process, followed by a
// reading of its monotonic clock in nanoseconds since tokenOrigin.
var tokenPrefix, tokenOrigin = []byte(rand.Text()[:16]), time.Now()

// NewStartToken encodes the result of GetStartTime, which only this process can decode.
func NewStartToken(ctx context.Context) []byte {
	start, _ := GetStartTime(ctx)
	token := append(make([]byte, 0, len(tokenPrefix)+8), tokenPrefix...)
	return binary.LittleEndian.AppendUint64(token, uint64(start.Sub(tokenOrigin)))
}

// ApplyStartToken returns the earlier of start and the time in token. It ignores
// a token of another process.
func ApplyStartToken(start time.Time, token []byte) time.Time {
	if issuedAt, isOwn := decodeStartToken(token); isOwn && issuedAt.Before(start) {
		return issuedAt
	}
	return start
}

func decodeStartToken(token []byte) (issuedAt time.Time, isOwn bool) {
	reading, isOwn := bytes.CutPrefix(token, tokenPrefix)
	if !isOwn || len(reading) != 8 {
		return time.Time{}, false
	}
	return tokenOrigin.Add(time.Duration(binary.LittleEndian.Uint64(reading))), true
}

// ToTime returns the deadline on this process's clock, or the zero time if d is nil.
func (d *Deadline) ToTime() (deadline time.Time, hasPassed bool) {
	issuedAt, isOwn := decodeStartToken(d.GetStartToken())
	if !isOwn {
		return time.Time{}, d != nil
	}
	deadline = issuedAt.Add(time.Duration(d.OffsetMs) * time.Millisecond)
	return deadline, time.Now().After(deadline)
}
