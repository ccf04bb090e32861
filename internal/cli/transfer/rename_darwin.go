package transfer

import "golang.org/x/sys/unix"

func renameExclusively(source, destination string) error {
	return unix.RenamexNp(source, destination, unix.RENAME_EXCL)
}
