package copycheck

import "syscall"

func getSystemIdentity(_ string, stat *syscall.Stat_t) FileIdentity {
	return FileIdentity{
		Inode: stat.Ino, BirthTime: stat.Birthtimespec.Nano(),
		ChangeTime: stat.Ctimespec.Nano(), ModificationTime: stat.Mtimespec.Nano(),
	}
}
