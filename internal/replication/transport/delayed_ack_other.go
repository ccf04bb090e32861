//go:build !linux

package transport

func (*socket) delayAcks() {}
