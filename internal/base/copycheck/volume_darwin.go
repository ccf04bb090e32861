package copycheck

import "syscall"

func listSystemVolumeIDs(string, *syscall.Stat_t) []string { return nil }
