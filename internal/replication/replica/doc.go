// Package replica makes the decisions of one Raft replica, on top of etcd's RawNode with
// asynchronous storage writes. It has no lock, goroutine, clock or I/O, apart from diagnostic
// logging: Step takes an Event, and returns the Effects that its caller must perform.
//
// The library's contract, and where it is met:
//
//	Writes reach the log in order.                             Effects.Writes, Written
//	A write's responses follow its sync, and all earlier ones. outbox
//	Committed entries are applied in order, then acknowledged. applyQueue, Applied
//	ApplyConfChange follows each applied membership entry.     handleApplied
//	Storage returns what completed writes have stored.         storage
//	Config.Applied and the ConfState describe one index.       startNode
//	A Raft ID is never used with a log that forgot a write.    PrepareLog, restored.go
//	Step gets no message that would make it panic.             Message.IsValid, admitMessage
//
// Snapshots bypass the library. A replica asks for transfers, and is suspended while its
// caller installs one. It then resumes in the same way as after a crash.
package replica
