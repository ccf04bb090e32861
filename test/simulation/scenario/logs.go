package scenario

import (
	"context"
	"log/slog"
	"strings"

	"github.com/lagbound/lagbound/internal/base/invariant"
)

func (m *machine) newLogger() *slog.Logger {
	return slog.New(eventHandler{slog.NewTextHandler(logChecker{m}, nil), m})
}

// eventHandler reports each log message as an event.
type eventHandler struct {
	slog.Handler
	machine *machine
}

func (h eventHandler) Handle(ctx context.Context, record slog.Record) error {
	defer h.machine.reportEvent(record.Message)
	return h.Handler.Handle(ctx, record)
}

func (h eventHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return eventHandler{h.Handler.WithAttrs(attributes), h.machine}
}

// logChecker receives a node's log. A node repairs many faults by itself, so its answers alone would hide them.
type logChecker struct{ *machine }

func (l logChecker) Write(record []byte) (int, error) {
	_, line, _ := strings.Cut(strings.TrimSpace(string(record)), " level=")
	l.cluster.logEvent("%s %s", l.machine, line)
	if !l.isExpected(line) {
		l.cluster.failf("%s logged %s", l.machine, line)
	}
	if _, attributes, isStart := strings.Cut(line, " node_id="); isStart {
		nodeID, _, _ := strings.Cut(attributes, " ")
		if l.nodeID != "" && l.nodeID != nodeID {
			l.cluster.replacedNodeIDs = append(l.cluster.replacedNodeIDs, l.nodeID)
		}
		l.nodeID = nodeID
	}
	if strings.Contains(line, "msg=ready") {
		l.stamped = l.getStampScope()
	}
	l.cluster.Recorder.RecordSplits(line)
	if l.cluster.observeLogLine != nil {
		l.cluster.observeLogLine(l.machine, line)
	}
	return len(record), nil
}

func (l logChecker) isExpected(line string) bool {
	isInLine := func(text string) bool { return strings.Contains(line, text) }
	switch {
	case isInLine("panic") || isInLine(invariant.Prefix):
		return false
	case l.cluster.isOutsideFaultModel:
		return true
	case isInLine("fenced") || isInLine("found a divergence"):
		return false
	case isInLine("damaged or out of date"):
		return l.mayBeDamaged
	case isInLine("each replica waits until"):
		return l.stamped != l.getStampScope() || l.machine == l.cluster.corruptMachine || l.isLeaving
	default:
		return !strings.HasPrefix(line, "ERROR") || l.mayBeDamaged || l.isLeaving || l.hasSeenDiskError()
	}
}
