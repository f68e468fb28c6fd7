// Package wire calls kv.Service and replication.Endpoint in either protocol version. Package wireserver serves them.
// Transport failures have kv.CodeUnavailable; a peer of the other version gives kv.CodeIncompatible.
//
// docs/formats.md has the bytes, and package mux the frame types, the methods and their limits.
//
// # Every connection
//
// Until Accept arrives, the client sends only Ping. After Close, the client closes the connection, or the server does
// after 5 s. A sender writes priority messages of any size first, then other messages of one frame, then four
// fragments, and repeats. Messages that are ready together share a write. A call holds slots of its method until the
// server ends it, and a caller waits for slots until its context ends. A client refuses an oversized request itself,
// and keeps the connection.
//
// Our v1 client marks its connection with HTTP/2 setting 0xf0c1, and the server then handles the stream directly. Any
// other gRPC client or proxy gets the same service through the server of stock clients.
//
// # Replication connections
//
// The client dials on demand, and its calls wait up to 1 s for an attempt. One slower attempt continues beside the new
// ones, so a link with a round trip of many seconds still connects. It pings every 500 ms, and drops a connection that
// has been idle for 2 s.
//
// # Sessions
//
//   - An active session gets a heartbeat after the interval in its kv.Flow without a reply or an update, and an idle
//     one after the interval in its kv.Hello. Heartbeats stop while a request for progress is unanswered, so they
//     cannot hide a store that has hung.
//   - Every update with events has progress. After 3 s without one, progress joins the next reply or heartbeat.
//   - A changed notice is sent at once if the client must act on it. Otherwise it waits at most 3 s, or 5 s on an idle
//     session, as does a new topology.
//   - An active client answers each notice with a report, and otherwise reports only after 9 s without an answered
//     request. It counts as unresponsive after 21.5 s without either, or if a notice is unanswered for 1.5 s.
//   - Priority ends at the socket. So that a renewal does not wait behind a buffered upload, a client with a lease
//     sends a Marker after each 16 KiB, and bounds the Markers in flight.
//
// # Multiplexed connections
//
// A gateway starts a session with an Open that has a new session id. There is no Accept, so requests can follow at
// once. The gateway ends it with an empty Close, or the server decides; the server's Close follows the session's last
// update.
//
// Each session has its own Hello, identity, watches, slots, windows and memory account, so one that stalls blocks no
// other. The sessions share the pings, the send queue and the progress timer, and a waiting one has no goroutine. A
// refusal, an exceeded limit or an undecodable payload ends only its session. An invalid frame ends the connection.
//
// With TLS, only the role gateway may open such a connection, or set Hello.Identity, which must name a client of its
// site. That role may call Do and Renew, and no replication method.
//
// # Connections to a gateway
//
// With TLS, only the role client may connect. The gateway ends or refuses a session with kv.CodeUnavailable if its
// topology lacks the node or the node is unresponsive, with kv.CodeIncompatible if the node speaks the other protocol
// or is of v0.2.0, and with kv.CodePermissionDenied if the Hello has an identity.
//
// Accept holds a mux.GatewayState, and changes of it travel with the next frame. The connection's frames are the
// heartbeats of all its sessions. A standby connection gets a heartbeat only every 30 s and counts as no client until
// its first session; a gateway refuses it above three quarters of its connection limit.
//
// The gateway answers Ping and Marker itself, and no request except with an error, so only a node acknowledges a
// renewal. It changes a message's session id and passes it on undecoded. So that it can queue requests by kind, a
// client marks a write with 0x40 in Do's method, and a monotonic read with 0x80. A node sends Offer for a reply or an
// update of over 32 KiB, and holds it until the gateway has reserved memory and sends Grant.
package wire
