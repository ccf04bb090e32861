package identity

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

type nodeIDs = []transport.NodeID

// The incarnations of one cluster and another. Node 1 is the survivor of every command.
var (
	initial        = Incarnation{ID: 10}
	recovered      = Incarnation{ID: 11, Predecessors: []uint64{10}, Survivors: nodeIDs{1}}
	recoveredTwice = Incarnation{ID: 12, Predecessors: []uint64{10, 11}, Survivors: nodeIDs{1}}
	recoveredAgain = Incarnation{ID: 13, Predecessors: []uint64{10}, Survivors: nodeIDs{1}}
	forked         = Incarnation{ID: 14, Survivors: nodeIDs{1}}
	recoveredFork  = Incarnation{ID: 15, Predecessors: []uint64{14}, Survivors: nodeIDs{1}}
	otherCluster   = Incarnation{ID: 20}

	incarnations = []Incarnation{initial, recovered, recoveredTwice, recoveredAgain, forked, recoveredFork, otherCluster}
)

// expectedRelations has a row for each own element of incarnations, and a column for each of the peer.
var expectedRelations = [][]Relation{
	{Same, Successor, Successor, Successor, Unrelated, Unrelated, Unrelated},
	{Predecessor, Same, Successor, Sibling, Unrelated, Unrelated, Unrelated},
	{Predecessor, Predecessor, Same, Sibling, Unrelated, Unrelated, Unrelated},
	{Predecessor, Sibling, Sibling, Same, Unrelated, Unrelated, Unrelated},
	{Unrelated, Unrelated, Unrelated, Unrelated, Same, Successor, Unrelated},
	{Unrelated, Unrelated, Unrelated, Unrelated, Predecessor, Same, Unrelated},
	{Unrelated, Unrelated, Unrelated, Unrelated, Unrelated, Unrelated, Same},
}

// expectedStops is the result of listStops for each relation.
var expectedStops = map[Relation][]string{
	Successor: {
		"1 for 1 finished", "1 for 1 finished confirmed", "1 for 3 finished", "1 for 3 finished confirmed",
		"2 for 1 pending", "2 for 1 pending confirmed", "2 for 1 finished", "2 for 1 finished confirmed",
		"2 for 3 pending", "2 for 3 pending confirmed", "2 for 3 finished", "2 for 3 finished confirmed",
	},
	Sibling: {
		"1 for 1 pending confirmed", "1 for 1 finished confirmed",
		"2 for 1 pending confirmed", "2 for 1 finished confirmed", "2 for 3 pending confirmed", "2 for 3 finished confirmed",
	},
}

// listStops describes which nodes of own stop for which nodes of other, in each phase of the latter.
func listStops(own, other Incarnation) (stops []string) {
	for _, pair := range [][2]transport.NodeID{{1, 1}, {1, 3}, {2, 1}, {2, 3}} {
		for _, phase := range []string{"pending", "pending confirmed", "finished", "finished confirmed"} {
			peer := Identity{NodeID: pair[1], Incarnation: other, IsConfirmed: strings.HasSuffix(phase, "confirmed")}
			if strings.HasPrefix(phase, "finished") {
				peer.MetadataIncarnationID = other.ID
			}
			if IsGivenUp(Identity{NodeID: pair[0], Incarnation: own}, peer) {
				stops = append(stops, fmt.Sprintf("%d for %d %s", pair[0], pair[1], phase))
			}
		}
	}
	return stops
}

func TestEveryContactBetweenTwoIncarnations(t *testing.T) {
	for row, own := range incarnations {
		for column, other := range incarnations {
			relation, description := expectedRelations[row][column], fmt.Sprintf("%d meets %d", own.ID, other.ID)
			require.Equal(t, relation, GetRelation(own, other), description)

			latest, exists := SelectLatest([]Incarnation{own, other})
			expected, isExpected := map[Relation]Incarnation{Same: own, Predecessor: own, Successor: other}[relation]
			require.Equal(t, isExpected, exists, description)
			require.Equal(t, expected, latest, description)

			require.Equal(t, expectedStops[relation], listStops(own, other), description)
		}
	}
}

func TestOnlyARecordedOrDeclaredAddressIsAttached(t *testing.T) {
	for _, test := range []struct {
		address, recorded, movedFrom string
		isDetached                   bool
	}{
		{"a", "a", "", false}, {"a", "a", "a", false}, {"a", "a", "b", false},
		{"b", "a", "", true}, {"b", "a", "a", false}, {"b", "a", "b", true}, {"b", "a", "c", true},
		{"b", "", "", false}, {"b", "", "a", false},
	} {
		require.Equal(t, test.isDetached, IsDetached(test.address, test.recorded, test.movedFrom), "%+v", test)
	}
}

// newPhases returns node id in each phase that a command on the nodes 1 and 2, without 3, can leave it in.
func newPhases(id transport.NodeID) map[string]Identity {
	survivors, lost := nodeIDs{1, 2}, nodeIDs{3}
	recovery := Incarnation{ID: 11, Predecessors: []uint64{10}, Survivors: survivors, LostNodes: lost}
	concurrent := Incarnation{ID: 13, Predecessors: []uint64{10}, Survivors: survivors, LostNodes: lost}
	fork := Incarnation{ID: 14, Survivors: survivors, LostNodes: lost}
	phases := map[string]Identity{
		"member":     {Incarnation: initial, MetadataIncarnationID: 10},
		"recovering": {Incarnation: recovery, MetadataIncarnationID: 10, IsConfirmed: true},
		"rebooted":   {Incarnation: recovery, MetadataIncarnationID: 10},
		"concurrent": {Incarnation: concurrent, MetadataIncarnationID: 10, IsConfirmed: true},
		"recovered":  {Incarnation: recovery, MetadataIncarnationID: 11, IsConfirmed: true},
		"detached":   {Incarnation: Incarnation{ID: 30 + uint64(id)}, MetadataIncarnationID: 10, IsDetached: true},
		"forking":    {Incarnation: fork, MetadataIncarnationID: 10, IsConfirmed: true},
		"forked":     {Incarnation: fork, MetadataIncarnationID: 14, IsConfirmed: true},
	}
	for name, phase := range phases {
		phase.NodeID, phase.PeerAddress = id, fmt.Sprint("n", uint64(id))
		phases[name] = phase
	}
	return phases
}

func TestEveryCommandOnTwoSurvivors(t *testing.T) {
	const randomID = 99
	// A key has the command, and the phases of its coordinator and the other survivor. All others are refused.
	expectedPlans := map[string]string{
		"recover member member":         "99 [10]",
		"recover member recovering":     "11 [10]",
		"recover member rebooted":       "99 [10 11]",
		"recover member concurrent":     "13 [10]",
		"recover recovering recovering": "11 [10]",
		"recover recovering rebooted":   "99 [10 11]",
		"recover recovering concurrent": "99 [10 11 13]",
		"recover recovering recovered":  "99 [10 11]",
		"recover rebooted rebooted":     "99 [10 11]",
		"recover rebooted concurrent":   "99 [10 11 13]",
		"recover rebooted recovered":    "99 [10 11]",
		"recover concurrent concurrent": "13 [10]",
		"recover recovered recovered":   "99 [10 11]",
		"recover forked forked":         "99 [14]",
		"fork detached detached":        "99 []",
		"fork detached forking":         "14 []",
		"fork forking forking":          "14 []",
	}
	for key, plan := range expectedPlans {
		words := strings.Fields(key)
		expectedPlans[words[0]+" "+words[2]+" "+words[1]] = plan
	}
	// The fork has finished, and one survivor has yet to receive its metadata.
	expectedPlans["recover forked forking"], expectedPlans["fork forking forked"] = "99 [14]", "99 []"

	actualPlans := map[string]string{}
	for _, command := range []Command{Recover, Fork} {
		for ownName, own := range newPhases(1) {
			for peerName, peer := range newPhases(2) {
				if !command.Accepts(own) || !command.Includes(own, peer) {
					continue
				}
				require.Empty(t, ListGivenUp([]Identity{peer, own}))
				planned := command.PlanTransition([]Identity{peer, own}, nodeIDs{3}, randomID)
				require.Equal(t, nodeIDs{1, 2}, planned.Survivors)
				require.Equal(t, nodeIDs{3}, planned.LostNodes)
				require.Equal(t, map[transport.NodeID]string{1: "n1", 2: "n2"}, planned.PeerAddresses)
				require.Equal(t, command == Fork, planned.IsFork())
				actualPlans[fmt.Sprint(command, " ", ownName, " ", peerName)] = fmt.Sprint(planned.ID, planned.Predecessors)
			}
		}
	}
	require.Equal(t, expectedPlans, actualPlans)
}

func TestRepeatedCommandWithOtherSurvivors(t *testing.T) {
	entered := newPhases(1)["recovering"]
	planned := Recover.PlanTransition([]Identity{entered}, nodeIDs{3, 2}, 99)
	expected := Incarnation{ID: 99, Predecessors: []uint64{10, 11}, Survivors: nodeIDs{1}, LostNodes: nodeIDs{2, 3}}
	require.Equal(t, expected, planned.Incarnation, "node 2 may have entered incarnation 11")
	require.Equal(t, nodeIDs{3}, ListGivenUp([]Identity{entered, newPhases(2)["member"], newPhases(3)["member"]}))
}
