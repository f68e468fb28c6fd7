package replication

// Capacity says how much of a node's or a gateway's resources its clients use.
type Capacity struct {
	// ConnectionCount counts client connections, except standby ones. A gateway's connection to a node counts once.
	ConnectionCount    int64 `field:"1" json:"connection_count"`
	MaxConnectionCount int64 `field:"2" json:"max_connection_count"`
	// Millicores is the process's recent CPU use, and MaxMillicores its GOMAXPROCS, in thousandths of a core.
	Millicores    int64 `field:"3" json:"millicores"`
	MaxMillicores int64 `field:"4" json:"max_millicores"`
}
