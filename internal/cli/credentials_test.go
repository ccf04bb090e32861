package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/client"
)

func TestTokenLeavesMachineOnlyEncrypted(t *testing.T) {
	t.Setenv(tokenVariable, "0123456789abcdef")
	remote := []string{"127.0.0.1:7401", "db1.example.com:7401"}
	require.ErrorContains(t, (&credentialFlags{}).addCredentials(&client.Config{Endpoints: remote}), "db1.example.com:7401 unencrypted")
	require.NoError(t, (&credentialFlags{TLS: true}).addCredentials(&client.Config{Endpoints: remote}))
	require.NoError(t, (&credentialFlags{Insecure: true}).addCredentials(&client.Config{Endpoints: remote}))
	require.NoError(t, (&credentialFlags{}).addCredentials(&client.Config{Endpoints: []string{"localhost:7401", "[::1]:7401"}}))
}
