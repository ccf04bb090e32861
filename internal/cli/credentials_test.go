package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenLeavesMachineOnlyEncrypted(t *testing.T) {
	t.Setenv(tokenVariable, "0123456789abcdef")
	const remote = "db1.invalid:7401"
	flags := clientFlags{Endpoints: []string{remote}}
	_, err := flags.connect() // It opens no connection yet.
	require.ErrorContains(t, err, remote)
	require.Contains(t, getConnectionHint(err), "--insecure")
	for _, flags.credentialFlags = range []credentialFlags{{TLS: true}, {Insecure: true}} {
		connection, err := flags.connect()
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
}
