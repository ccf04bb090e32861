package simulation

const (
	stampSource        = "base/rundir/stamp.go"
	confirmationSource = "replication/host/confirmation.go"
	groupSource        = "replication/host/confirmation_group.go"
	nodeSource         = "node/confirmation.go"
)

// listConfirmationHazards returns mistakes in the confirmation of a start that some seed must expose.
func listConfirmationHazards() []revert {
	return []revert{
		{"stamp-of-earlier-epoch", replaceText(stampSource, " && slot.Epoch == last.Epoch", "")},
		{"stamp-after-sending", replaceText(stampSource, "	if d.latest = stamp; !d.isTracking {",
			"	if d.latest, stamp = stamp, d.latest; !d.isTracking || stamp.Epoch == 0 {")},
		{"stamp-while-unconfirmed", replaceText(nodeSource, "!n.isLogConfirmed.Load() ||", "n.host == nil ||")},
		{"stamp-below-vote-floor", replaceText(confirmationSource, "(*Group).isBelowVoteFloor", "(*Group).IsUnconfirmedCopy")},
		{"stamp-without-next-epoch", replaceText(stampSource, "stampSlots{last, next}", "stampSlots{last}")},
		{"expiring-vote-floor", replaceText("replication/replica/restored.go", "IsBehind(last, r.restored.voteFloor)",
			"IsBehind(last, r.restored.voteFloor) && r.environment.Tick < FirstTick+60")},
		{"lazy-epoch", replaceText("replication/host/confirmation_service.go", "h.AdvanceStamp()", "error(nil)")},
	}
}
