package localcluster

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// ExitError reports that a node's process has ended.
type ExitError struct {
	Name  string
	State *os.ProcessState
	// LogTail is the end of the node's log.
	LogTail string
}

func (e *ExitError) Error() string {
	return fmt.Sprintf("node %s exited (%s); its log ends with:\n%s", e.Name, e.State, e.LogTail)
}

func (n *Node) describeExit(child *process) *ExitError {
	tail, err := readTail(n.LogPath)
	if err != nil {
		tail = err.Error()
	}
	return &ExitError{Name: n.Name, State: child.command.ProcessState, LogTail: tail}
}

// readTail returns the complete lines in the last logTailBytes of a file.
func readTail(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	offset := max(0, info.Size()-logTailBytes)
	data, err := io.ReadAll(io.NewSectionReader(file, offset, logTailBytes))
	tail := strings.TrimSpace(string(data))
	if _, rest, found := strings.Cut(tail, "\n"); found && offset > 0 {
		tail = rest
	}
	return tail, err
}
