package mutation

// spaceMutations each switch off one rule for the space that a node has not freed.
var spaceMutations = []mutation{
	{"compacted history in memory", "store/pressure/pressure.go", "excess := u.HeldBytes +",
		"excess := u.DatabaseBytes +", "the memory overflows"},
	{"room for the next base", "store/pressure/pressure.go", "requiredBytes := baseBytes + u.UnsavedBytes",
		"requiredBytes := u.UnsavedBytes", "the disk overflows"},
	{"disk of a put", "store/pressure/pressure.go", "RoomBytes: slack / diskPerPutByte", "RoomBytes: u.FreeDiskBytes",
		"the disk overflows"},
	{"freeing under pressure", "store/pressure/pressure.go", "Level: max(verdict.Level, disk.Level)", "Level: Normal",
		"the puts starve"},
}
