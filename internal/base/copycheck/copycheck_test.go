package copycheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// newDirectory returns the marked directory "data", with the file "log".
func newDirectory(t *testing.T) Directory {
	d := Directory{FS: vfs.Default, Path: filepath.Join(t.TempDir(), "data")}
	runShell(t, d, "mkdir data && echo first > data/log")
	require.NoError(t, d.Mark())
	return d
}

// runShell runs script in the parent of d, at a later file time than all earlier changes.
func runShell(t *testing.T, d Directory, script string) {
	time.Sleep(2 * maxRenameSkew)
	command := exec.Command("sh", "-c", script)
	command.Dir = filepath.Dir(d.Path)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", script, output)
}

func requireIsCopy(t *testing.T, d Directory, expected bool) {
	t.Helper()
	isCopy, err := d.IsCopy()
	require.NoError(t, err)
	require.Equal(t, expected, isCopy)
}

func TestRestoredCopyIsRecognized(t *testing.T) {
	for method, script := range map[string]string{
		"new files":                  "rm -r data && cp -R copy data",
		"new files with times":       "rm -r data && cp -a copy data",
		"renamed copy":               "rm -r data && mv copy data",
		"existing files":             "cp -R copy/. data",
		"existing files with times":  "cp -a copy/. data",
		"only the log, as rsync can": "cp -p copy/log data/log",
		"only the log, by a rename":  "cp -p copy/log data/new && mv data/new data/log",
		"only the log, without O_TRUNC": "dd if=copy/log of=data/log conv=notrunc && " +
			"truncate -r copy/log data/log && touch -r copy/log data/log",
	} {
		for history, test := range map[string]struct{ isSealedAtCopy, isSealedAtRestore bool }{
			"running, then crashed": {false, false}, "running, then stopped": {false, true},
			"stopped, then crashed": {true, false}, "stopped, then stopped": {true, true},
		} {
			t.Run(method+"/"+history, func(t *testing.T) {
				t.Parallel()
				d := newDirectory(t)
				if test.isSealedAtCopy {
					require.NoError(t, d.Seal())
				}
				runShell(t, d, "cp -a data copy")
				if test.isSealedAtCopy {
					require.NoError(t, d.Mark())
				}
				runShell(t, d, "echo second >> data/log")
				if test.isSealedAtRestore {
					require.NoError(t, d.Seal())
				}
				requireIsCopy(t, d, false)
				runShell(t, d, script)
				requireIsCopy(t, d, true)
				runShell(t, d, "chmod -R g+rw data")
				requireIsCopy(t, d, true)
				require.NoError(t, d.Mark())
				requireIsCopy(t, d, false)
			})
		}
	}
}

func TestCopyFromBeforeTheLastMarkIsRecognizedWithoutItsTimes(t *testing.T) {
	d := newDirectory(t)
	runShell(t, d, "cp -R data copy && echo second >> data/log")
	require.NoError(t, d.Mark())
	runShell(t, d, `cd copy && for name in *; do cmp -s $name ../data/$name || cp $name ../data; done`)
	requireIsCopy(t, d, true)
}

func TestRenamedDirectoryIsNoCopy(t *testing.T) {
	d := newDirectory(t)
	runShell(t, d, "mv data renamed")
	d.Path = filepath.Join(filepath.Dir(d.Path), "renamed")
	requireIsCopy(t, d, false)
}

func TestChangedModeOfASealedDirectoryMattersOnlyWithoutBirthTimes(t *testing.T) {
	d := newDirectory(t)
	require.NoError(t, d.Seal())
	runShell(t, d, "chmod -R g+rw data")
	identity, err := getFileIdentity(d.FS, d.Path)
	require.NoError(t, err)
	requireIsCopy(t, d, identity.BirthTime == 0)
}

func TestChangedModeAfterACrashMattersOnlyWithoutSentinels(t *testing.T) {
	d := newDirectory(t)
	runShell(t, d, "echo second >> data/log")
	runShell(t, d, "chmod -R g+rw data")
	_, isSupported := findSentinel(d.FS, d.getPath("log"))
	requireIsCopy(t, d, !isSupported)
}

func TestDamagedMarkerCountsAsACopy(t *testing.T) {
	for _, script := range []string{"echo damaged > data/origin", "rm data/origin-anchor-*"} {
		d := newDirectory(t)
		runShell(t, d, script)
		requireIsCopy(t, d, true)
	}
}

func TestDirectoryWithoutAMarkerIsACopyOnlyIfBackdated(t *testing.T) {
	d := newDirectory(t)
	runShell(t, d, "rm data/origin*")
	requireIsCopy(t, d, false)
	runShell(t, d, "cp -a data copy && rm -r data && mv copy data")
	requireIsCopy(t, d, true)
}

func TestInterruptedMarkerUpdateLeavesAnOriginal(t *testing.T) {
	for _, update := range []func(Directory) error{Directory.Mark, Directory.Seal} {
		d := newDirectory(t)
		for allowedCount, isComplete := 0, false; !isComplete; allowedCount++ {
			require.NoError(t, d.Seal())
			operationCount := 0
			failing := errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
				operationCount++
				if operationCount > allowedCount {
					return errorfs.ErrInjected
				}
				return nil
			}))
			isComplete = update(Directory{FS: failing, Path: d.Path}) == nil
			requireIsCopy(t, d, false)
		}
		entries, err := os.ReadDir(d.Path)
		require.NoError(t, err)
		require.Len(t, entries, 3, "the log, the marker and one anchor")
	}
}

// simulatedFS gives all files one birth time.
type simulatedFS struct {
	vfs.FS
	birthTime int64
}

func (s *simulatedFS) GetFileIdentity(path string) (FileIdentity, error) {
	_, err := s.Stat(path)
	return FileIdentity{BirthTime: s.birthTime}, err
}

func TestWrappedFileSystemProvidesIdentities(t *testing.T) {
	simulated := &simulatedFS{FS: vfs.NewMem(), birthTime: 1}
	d := Directory{FS: errorfs.Wrap(simulated, errorfs.InjectorFunc(func(errorfs.Op) error { return nil })), Path: "/"}
	require.NoError(t, d.Mark())
	requireIsCopy(t, d, false)
	simulated.birthTime++
	requireIsCopy(t, d, true)
}

// steppedClockFS gives the file "log" its own identity, and all other files the time now.
type steppedClockFS struct {
	vfs.FS
	now int64
	log FileIdentity
}

func (s *steppedClockFS) GetFileIdentity(path string) (FileIdentity, error) {
	if filepath.Base(path) == "log" {
		return s.log, nil
	}
	return FileIdentity{BirthTime: s.now, ChangeTime: s.now, ModificationTime: s.now}, nil
}

func TestClockThatStepsBackMakesNoCopy(t *testing.T) {
	const now, future = int64(time.Hour), int64(2 * time.Hour)
	d := newDirectory(t)
	fileSystem := &steppedClockFS{d.FS, now, FileIdentity{BirthTime: future, ChangeTime: future + 2, ModificationTime: now}}
	d.FS = fileSystem
	require.NoError(t, d.Mark())
	requireIsCopy(t, d, false)

	// The owner creates a file after the mark, and writes it after the step.
	fileSystem.log = FileIdentity{BirthTime: future + 3, ChangeTime: now, ModificationTime: now}
	requireIsCopy(t, d, false)

	// The owner renames it a second after its last write, and changes the directory after the step.
	fileSystem.log = FileIdentity{BirthTime: future + 3, ChangeTime: future + int64(time.Second), ModificationTime: future + 4}
	requireIsCopy(t, d, false)

	// A tool overwrites it, and restores its modification time.
	fileSystem.log = FileIdentity{BirthTime: now, ChangeTime: now + int64(time.Second), ModificationTime: now}
	requireIsCopy(t, d, true)
}
