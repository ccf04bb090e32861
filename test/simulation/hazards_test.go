package simulation

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/overlay"
)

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
		{"stamp-while-unconfirmed", replaceText(nodeSource,
			"n.host.RequireConfirmation(", "_ = n.runDirectory.StartTracking()\nn.host.RequireConfirmation(")},
		{"stamp-below-vote-floor", replaceText(confirmationSource, "(*Group).isBelowVoteFloor", "(*Group).IsUnconfirmedCopy")},
		{"stamp-without-next-epoch", replaceText(stampSource, "stampSlots{last, next}", "stampSlots{last}")},
		{"expiring-vote-floor", replaceText("replication/replica/restored.go", "IsBehind(last, r.restored.voteFloor)",
			"IsBehind(last, r.restored.voteFloor) && r.environment.Tick < FirstTick+60")},
		{"lazy-epoch", replaceText("replication/host/confirmation_service.go", "h.AdvanceStamp()", "error(nil)")},
	}
}

// listSharingHazards returns mistakes in the sharing of the Raft log's files that some seed must expose.
func listSharingHazards() []revert {
	return []revert{
		{"shared-blob-at-entry-start", replaceText("shard/statemachine/source.go",
			"+= uint32(offset)", "+= 0 * uint32(offset)")},
		{"shared-blob-of-older-file", replaceText("storage/store/shared_blobs.go",
			"current.isShared && blob.sourceNumber == current.number", "current.isShared && blob.sourceNumber != 0")},
		{"unlisted-shared-file", replaceText("storage/datalog/open.go", "] = segment.Stream == SharedBlobs", "] = false")},
	}
}

// directedHazard is a mistake that one regular test must expose, because the simulation rarely or never does.
type directedHazard struct {
	name, packagePath, testName string
	patches                     []overlay.Patch
}

func listDirectedHazards() []directedHazard {
	const host, operations = "./internal/replication/host", "./test/operations"
	const cluster, anonymousTest = "./internal/control/cluster", "TestAnonymousCallerInstallsNoMetadataOrAddress"
	const machine = "./internal/shard/statemachine"
	return []directedHazard{
		{"shared-before-sync", "./internal/replication/wal", "TestDataIsLocatedOnlyAfterBothSyncs",
			replaceText("replication/wal/location.go", "> g.log.syncedEnd.Load()", "== 0")},
		{"shared-file-of-another-log", machine, "TestStoreRefusesAMissingOrReplacedSharedFile",
			replaceText("storage/datalog/open.go", "return l.checkShared(segment)", "return nil")},
		{"cleaning-that-frees-nothing", machine, "TestCleanerRemovesSharedFilesOnlyAfterTheRaftLog",
			replaceText("storage/store/shared_blobs.go", "return numbers", "return numbers[:0]")},
		{"stamp-after-sending", "./internal/replication/wal", "TestLocalStampPrecedesDone", replaceText("replication/wal/writer.go",
			"if err := l.recordSync();", "defer l.recordSync()\nif err := error(nil);")},
		{"majority-without-new-entry", host, "TestMajorityConfirmsOnlyByCommittingANewEntry", replaceText(groupSource,
			"h.requestEmptyEntry(ctx, node, id)", "(wal.EntryID{}), slices.Clone(answering), error(nil)")},
		{"voter-with-newer-metadata", host, "TestCopyCountsNoVoterThatHasNewerMetadata",
			replaceText(confirmationSource, "c.config.Metadata.ExcludeNewerNodes(ctx, pending)", "pending")},
		{"epoch-before-all-handshakes", host, "TestUnconfirmedCopyLeavesItsOriginalUsable", replaceText(groupSource,
			"replies, isComplete := round.storeEpochOnAll(witnesses)",
			"round.storeEpoch(witnesses)\nreplies, isComplete := round.storeEpochOnAll(witnesses)")},
		{"sole-survivor-confirms-itself", host, "TestSoleSurvivorNeedsAnotherRecovery",
			replaceText(groupSource, "isSoleSurvivor && !config.TrustsDisk", "isSoleSurvivor && false")},
		{"resume-in-data-directory", host, "TestWaiverEndsWithItsProcess", slices.Concat(
			replaceText(confirmationSource, "wasWaiting = true",
				"wasWaiting = true\nh.log.WitnessStamp(uint64(node)+100, h.log.GetStamp())"),
			replaceText(groupSource, "for _, node := range witnesses {", `for _, node := range witnesses {
				if h := g.host; h.log.GetWitnessedStamp(uint64(node)+100).Counter > 0 { h.WaiveWitnesses([]transport.NodeID{node}) }`))},
		{"mismatch-sets-data-aside", operations, "TestRollbackInPlaceExpiresUndoneCursorsAndRepeatsNoVersion", slices.Concat(
			replaceText(nodeSource, "import (", "import (\n\"github.com/lagbound/lagbound/internal/base/safefile\""),
			replaceText(nodeSource, "GetVerdict()", "GetVerdict()\nif verdict == rundir.Mismatched { return safefile.ErrCorrupt }"))},
		{"stamp-outlasts-successor", operations, "TestRecoverStopsPausedNodes",
			replaceText("node/outdated_proof.go", "n.runDirectory.RevokeStamp()", "error(nil)")},
		{"lost-nodes-await-no-survivor", operations, "TestLostNodesAwaitASurvivorThatIsNoMember",
			replaceText(nodeSource, "n.proof.get().listSurvivors()", "[]transport.NodeID(nil)")},
		{"reboot-awaits-no-replaced-member", operations, "TestLostNodesAwaitASurvivorThatIsNoVoter",
			replaceText(nodeSource, "n.cluster.ListReplacedMembers", "nil")},
		{"former-replicas-are-forgotten", operations, "TestLostNodesAwaitASurvivorThatIsNoVoter",
			replaceText("control/cluster/update.go", "next.RecordFormerReplicas(base)", "")},
		{"emptied-node-takes-any-name", cluster, "TestNodeThatSetsItsDataAsideReplacesOnlyItself",
			replaceText("control/cluster/manager.go", "Former: config.Former,", "")},
		{"undone-state-is-adopted", cluster, "TestRollbackOfTheClusterIgnoresLaterNodes",
			replaceText("control/cluster/discovery/newer_state.go", "own.AcceptsStateFrom(peer.ID)", "true")},
		{"undone-node-is-a-witness", cluster, "TestRollbackOfTheClusterIgnoresLaterNodes",
			replaceText("replication/host/startup.go", "h.config.IsKnownNode == nil", "true")},
		{"anonymous-caller-installs-metadata", cluster, anonymousTest, replaceText("control/cluster/manager.go",
			"peerpb.Cluster_Join_FullMethodName", "peerpb.Cluster_Join_FullMethodName, peerpb.Cluster_Publish_FullMethodName")},
		{"anonymous-caller-installs-address", cluster, anonymousTest, replaceText("control/cluster/discovery/exchange.go",
			"if request.IncarnationId == response.IncarnationId {", `if peer := metadata.NewNode(request.Node); peer.ID != 0 {
				d.config.Transport.SetAddress(peer.ID, peer.PeerAddress)`)},
		{"emptied-node-ignores-former-members", cluster, "TestEmptiedNodeJoinsItsFormerMembersOnlyInTheirIncarnation",
			replaceText("control/cluster/discovery/join.go", "= former.MemberAddresses,", "= nil,")},
		{"recovery-does-not-finalize", operations, "TestLostNodesOfRelease050ChangeNothingAndStopOnceUpgraded",
			replaceText("control/cluster/metadata/incarnation.go", "s.ClusterVersion = version.Current", "")},
		{"predecessor-is-refused", operations, "TestClientsFollowARecoveryAndNeverReturnToLostNodes",
			replaceText("frontend/auth/cluster.go", " || slices.Contains(c.PredecessorIDs, expectedID)", "")},
	}
}

// listDirectedReverts returns the reverts that few seeds expose, so that no change of the simulation's
// draws leaves one untested.
func listDirectedReverts() (hazards []directedHazard) {
	const host = "./internal/replication/host"
	for _, hazard := range []directedHazard{
		{name: "mixed-files", packagePath: "./internal/storage/store", testName: "TestMixedFilesAreRefusedOrRecoveredExactly"},
		{name: "leaderless-child", packagePath: host, testName: "TestGroupRecoversFromAMinorityOfCreatedReplicas"},
		{
			name: "abandoned-split-with-stale-members", packagePath: "./internal/shard/dataservice",
			testName: "TestAnswersAreCompleteWhileARangeChangesOwner",
		},
		{name: "stop-in-membership-entry", packagePath: host, testName: "TestStopDuringAMembershipChangeKeepsIt"},
		{name: "uncommitted-snapshot", packagePath: host, testName: "TestUnneededSnapshotCommitsItsEntry"},
		{name: "sender-term", packagePath: host, testName: "TestDeposedLeaderDoesNotFenceASnapshotRecipient"},
		{name: "install-after-fence", packagePath: host, testName: "TestFencedReplicaDiscardsAQueuedSnapshot"},
	} {
		reverts := listReverts()
		hazard.patches = reverts[slices.IndexFunc(reverts, func(r revert) bool { return r.name == hazard.name })].patches
		hazards = append(hazards, hazard)
	}
	return hazards
}

// TestDirectedHazards only compiles the patches without -reverts, so that an edit of patched source fails at once.
func TestDirectedHazards(t *testing.T) {
	for _, hazard := range slices.Concat(listDirectedHazards(), listDirectedReverts()) {
		t.Run(hazard.name, func(t *testing.T) {
			t.Parallel()
			build := overlay.Build{
				Root: repositoryRoot, Package: hazard.packagePath, Tags: "integration", Patches: hazard.patches, IsTest: true,
			}
			if !*testsReverts {
				require.NoError(t, overlay.Build{Root: repositoryRoot, Patches: hazard.patches}.CompilePatches(t.TempDir()))
				return
			}
			program := filepath.Join(t.TempDir(), hazard.name)
			require.NoError(t, build.Run(program))
			command := exec.CommandContext(t.Context(), program, "-test.v", "-test.run", "^"+hazard.testName+"$")
			// A fault test that fails keeps its files.
			command.Dir, command.Env = filepath.Join(repositoryRoot, hazard.packagePath), append(os.Environ(), "TMPDIR="+t.TempDir())
			output, err := command.CombinedOutput()
			if strings.Contains(string(output), "--- SKIP: "+hazard.testName+" ") {
				t.Skipf("%s", output)
			}
			// An assertion on another goroutine than the test's ends the process.
			require.Regexp(t, "--- FAIL: "+hazard.testName+" |panic: invariant violated", string(output), "exit error: %v", err)
		})
	}
}
