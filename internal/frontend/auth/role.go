// Package auth decides which bearer token may call which RPC.
package auth

// Role is a level of access. Each role includes the lower ones.
type Role int

// The roles, in ascending order.
const (
	// Anonymous needs no token.
	Anonymous Role = iota
	Read
	Write
	Admin
)

func (r Role) String() string {
	return [...]string{Anonymous: "anonymous", Read: "read", Write: "write", Admin: "admin"}[r]
}

var requiredRoles = map[string]Role{
	"Get": Read, "Read": Read, "Query": Read, "Count": Read, "Facets": Read, "Search": Read, "Suggest": Read,
	"GetPurge": Read, "GetUpdate": Read, "Status": Read, "GetRoutes": Read, "ReadChanges": Read,

	"Put": Write, "Patch": Write, "Delete": Write, "Write": Write,
	"CreatePurge": Write, "CancelPurge": Write, "CreateUpdate": Write, "CancelUpdate": Write,

	"Verify": Admin, "Init": Admin, "Decommission": Admin, "Recover": Admin, "Fork": Admin, "Resume": Admin,
	"ReadBackup": Admin, "BeginRestore": Admin, "RestoreRecords": Admin, "FinishRestore": Admin, "AbortRestore": Admin,
	"AddEmbedding": Admin, "DropEmbedding": Admin,
	"AddIndex": Admin, "DropIndex": Admin, "SetExpiry": Admin, "ClearExpiry": Admin, "FinalizeUpgrade": Admin,
	"SetText": Admin,
}

// GetRequiredRole returns the lowest role that may call an RPC of the public
// service, such as "Put". An RPC that is not in the table needs Admin.
func GetRequiredRole(rpcName string) Role {
	if role, exists := requiredRoles[rpcName]; exists {
		return role
	}
	return Admin
}
