package discovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestResolveSeedOmitsTheOnlyAddressOfAnIPVersion(t *testing.T) {
	d := &Discoverer{config: Config{LookupHost: func(context.Context, string) ([]string, error) {
		return []string{"2001:db8::1", "192.0.2.1", "2001:db8::2"}, nil
	}}}
	addresses, err := d.resolveSeed(t.Context(), "headless:7")
	require.NoError(t, err)
	require.Equal(t, []string{"[2001:db8::1]:7", "[2001:db8::2]:7"}, addresses)
}

func TestSilentSeedMatchesAMembersResolvedHostName(t *testing.T) {
	d := &Discoverer{lifetime: t.Context()}
	d.config.LookupHost = func(_ context.Context, name string) ([]string, error) {
		return map[string][]string{"n1": {"192.0.2.1"}, "n1.example": {"192.0.2.1"}, "n2": {"192.0.2.2"}}[name], nil
	}
	state := &metadata.State{Nodes: []metadata.Node{{PeerAddress: "n1.example:1"}}}
	for seed, expected := range map[string]bool{"n1:1": true, "192.0.2.1:1": true, "n1:2": false, "n2:1": false} {
		require.Equal(t, expected, d.isMemberAddress(t.Context(), state, seed), seed)
	}
}
