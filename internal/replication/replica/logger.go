package replica

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. The library's information and
// warnings can occur once per message, so they are logged at debug level.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) Debugf(format string, values ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logger.Debug(fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(values ...any)                   { l.Debugf("%v", values) }
func (l raftLogger) Info(values ...any)                    { l.Debug(values...) }
func (l raftLogger) Infof(format string, values ...any)    { l.Debugf(format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.Debug(values...) }
func (l raftLogger) Warningf(format string, values ...any) { l.Debugf(format, values...) }
func (l raftLogger) Error(values ...any)                   { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.Error(fmt.Sprintf(format, values...)) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
