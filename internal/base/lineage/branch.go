package lineage

// BranchTermGap is the least step of a Raft term after a recovery, or after a start on copies without epochs.
// No election reaches it. The step has a random part, so the term differs between all histories that continue one state.
const BranchTermGap = 1 << 32
